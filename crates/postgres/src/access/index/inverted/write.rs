//! Writes and deletes the entries of a row. The row's lock protects them, so writers of one token never wait for each other.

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

    /// Writes the entries of a row that has none.
    pub unsafe fn insert_entries(
        &self,
        (index_relation, index): (Relation, &IndexLayout),
        row_key: &[u8],
        values: Datums,
        command: CommandId,
    ) {
        let tokens = self.extract_tokens(index_relation, values);
        transaction::with(|transaction| index.write_tokens(transaction, row_key, &tokens, Replaced::Nothing, command));
    }

    /// Deletes the entries of the locked row in `slot`.
    pub unsafe fn delete_entries(
        &self,
        index: &IndexLayout,
        slot: *mut TupleTableSlot,
        row_key: &[u8],
        command: CommandId,
    ) {
        let tokens: Vec<Token> = if index.has_reverse_entries {
            let list = index.take_reverse_entry(row_key, command).unwrap_or_default();
            let mut input = &list[..];
            std::iter::from_fn(|| Some(Token(varint::read_bytes(&mut input)?.to_vec()))).collect()
        } else {
            let index_relation = relation::open_relation(index.oid);
            let tokens = Evaluator::with(index_relation.as_ptr(), |evaluator| {
                evaluator.with_values(slot, |values| self.extract_tokens(index_relation.as_ptr(), values))
            });
            tokens.into_iter().flatten().map(|(token, _)| token).collect()
        };
        transaction::with(|transaction| {
            let mut keys = tokens.iter().map(|token| token.build_entry_key(row_key));
            keys.try_for_each(|key| transaction.write(index.id, key, Replaced::Unknown, None, command))
        });
    }
}

impl IndexLayout {
    /// Writes the entries for the `tokens` of a locked row, and its reverse entry.
    pub fn write_tokens(
        &self,
        transaction: &mut StorageTransaction,
        row_key: &[u8],
        tokens: &[(Token, Vec<u8>)],
        replaced: Replaced,
        command: CommandId,
    ) -> Result<()> {
        if self.has_reverse_entries
            && let Some(list) = TokenLayout::encode_token_list(tokens)
        {
            self.write_reverse_entry(transaction, row_key, &list, Replaced::Nothing, command)?;
        }
        tokens.iter().try_for_each(|(token, row)| {
            transaction.write(self.id, &token.build_entry_key(row_key)[..], replaced, Some(row), command)
        })
    }
}
