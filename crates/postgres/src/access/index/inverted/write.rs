//! Writes and deletes the entries of a row. The row's lock protects them, so writers of one token never wait for each other.

use std::collections::BTreeSet;

use pgrx::pg_sys::{Relation, TupleTableSlot};
use waterline_transaction::CommandId;
use waterline_types::{Replaced, Result, varint};

use super::tokens::{Token, TokenLayout};
use crate::access::index::layout::{Evaluator, IndexLayout};
use crate::access::relation;
use crate::pg::ffi::Datums;
use crate::transaction::{self, StorageTransaction};

impl TokenLayout {
    /// Returns what the reverse entry of a row with `tokens` holds. A row without tokens has none.
    pub fn encode_token_list(tokens: &[(Token, Vec<u8>)]) -> Option<Vec<u8>> {
        let mut list = Vec::new();
        tokens.iter().for_each(|(token, _)| varint::write_bytes(&mut list, &token.0));
        (!list.is_empty()).then_some(list)
    }

    pub fn decode_token_list(mut list: &[u8]) -> impl Iterator<Item = Token> {
        std::iter::from_fn(move || Some(Token(varint::read_bytes(&mut list)?.to_vec())))
    }

    /// Writes the entries of a row that has none.
    pub unsafe fn insert_entries(
        &self,
        (index_relation, index): (Relation, &IndexLayout),
        row_key: &[u8],
        values: Datums,
        command: CommandId,
    ) {
        let tokens = self.extract_tokens(index_relation, values);
        transaction::with(|transaction| index.write_tokens(transaction, (row_key, &tokens), |_| true, command));
    }

    /// Deletes the entries of the locked row in `old_slot`. With `new_slot`, which holds its next version under the same key,
    /// replaces them by those of that version instead. Tokens that both versions have are not written.
    pub unsafe fn replace_entries(
        &self,
        index: &IndexLayout,
        (old_slot, new_slot): (*mut TupleTableSlot, Option<*mut TupleTableSlot>),
        row_key: &[u8],
        command: CommandId,
    ) {
        let index_relation = relation::open_relation(index.oid);
        let slots = [Some(old_slot).filter(|_| !index.has_reverse_entries), new_slot];
        let [computed_tokens, new_tokens] = Evaluator::with(index_relation.as_ptr(), |evaluator| {
            let extract_tokens = |values| self.extract_tokens(index_relation.as_ptr(), values);
            slots.map(|slot| slot.and_then(|slot| evaluator.with_values(slot, extract_tokens)).unwrap_or_default())
        });
        let mut old_tokens: BTreeSet<_> = computed_tokens.into_iter().map(|(token, _)| token).collect();
        if index.has_reverse_entries {
            let list = index.take_reverse_entry(row_key, command).unwrap_or_default();
            old_tokens.extend(Self::decode_token_list(&list));
        }
        transaction::with(|transaction| {
            let is_missing = |token: &Token| !old_tokens.remove(token);
            index.write_tokens(transaction, (row_key, &new_tokens), is_missing, command)?;
            let mut keys = old_tokens.iter().map(|token| token.build_entry_key(row_key));
            keys.try_for_each(|key| transaction.write(index.id, key, Replaced::Unknown, None, command))
        });
    }
}

impl IndexLayout {
    /// Writes the reverse entry of a locked row, and the entries of those of its `tokens` that satisfy `is_missing`.
    fn write_tokens(
        &self,
        transaction: &mut StorageTransaction,
        (row_key, tokens): (&[u8], &[(Token, Vec<u8>)]),
        mut is_missing: impl FnMut(&Token) -> bool,
        command: CommandId,
    ) -> Result<()> {
        if self.has_reverse_entries
            && let Some(list) = TokenLayout::encode_token_list(tokens)
        {
            self.write_reverse_entry(transaction, row_key, &list, Replaced::Nothing, command)?;
        }
        tokens.iter().filter(|(token, _)| is_missing(token)).try_for_each(|(token, row)| {
            transaction.write(self.id, &token.build_entry_key(row_key)[..], Replaced::Nothing, Some(row), command)
        })
    }
}
