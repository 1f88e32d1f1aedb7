//! Keeps secondary indexes in step with their table. An index holds exactly the entries of the live rows.

use std::cell::RefCell;

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, IndexUniqueCheck, ItemPointerData, Oid, Relation};
use waterline_transaction::{CommandId, LockMode, Origin, ScanOptions, Snapshot};
use waterline_types::{KeyRange, Replaced, TableId, error};

use super::layout::{IndexEntry, IndexKey, IndexKind, IndexLayout};
use super::{conflicts, violation};
use crate::access::relation::{self, TableLayout};
use crate::access::scan::{KeySet, RowReader};
use crate::access::table::{lock_key, lock_key_if_free};
use crate::access::{sequence, slot};
use crate::pg::error::raise_error;
use crate::pg::ffi::Datums;
use crate::pg::local::BackendLocal;
use crate::transaction::handle::{self, Handle};
use crate::transaction::{self, snapshot};

/// The last updated row, and the indexes that already have its entry. PostgreSQL inserts into all indexes or none.
static SKIPPED_INSERTIONS: BackendLocal<RefCell<(u64, Vec<Oid>)>> = BackendLocal::new(RefCell::new((0, Vec::new())));

pub fn skip_insertions(identifier: ItemPointerData, indexes: impl Iterator<Item = Oid>) {
    *SKIPPED_INSERTIONS.borrow_mut() = (handle::get_position(identifier), indexes.collect());
}

fn is_skipped(identifier: ItemPointerData, index: Oid) -> bool {
    let (position, indexes) = &*SKIPPED_INSERTIONS.borrow();
    *position == handle::get_position(identifier) && indexes.contains(&index)
}

/// Deletes the entries of the locked `row` from `indexes`.
pub unsafe fn delete_entries<'a>(
    table: Relation,
    layout: &TableLayout,
    indexes: impl Iterator<Item = &'a IndexLayout>,
    row: &Handle,
    command: CommandId,
) {
    let mut indexes = indexes.peekable();
    if indexes.peek().is_none() {
        return;
    }
    slot::with_slot(table, |slot| {
        slot::store_row(slot, &layout.codec, row.as_row(), handle::get_placeholder(0));
        for index in indexes {
            if let Some(tokens) = &index.tokens {
                tokens.replace_entries(index, (slot, None), &row.key, command);
            } else if let Some(key) = find_old_key(index, slot, &row.key, command) {
                delete_entry(index, &key, &row.key, command);
            }
        }
    });
}

/// Changes the entries of the locked `old_row` in an inverted `index` to those of its next version, which is in `new_slot`
/// and has the same key. Returns false if the caller must delete and insert the entries instead.
pub unsafe fn try_update_entries(
    table: Relation,
    index: &IndexLayout,
    old_row: &Handle,
    new_slot: *mut pg_sys::TupleTableSlot,
    command: CommandId,
) -> bool {
    let Some(tokens) = index.tokens.as_ref().filter(|_| index.is_complete) else { return false };
    slot::with_slot(table, |old_slot| {
        slot::store_row(old_slot, &relation::get_layout(table).codec, old_row.as_row(), handle::get_placeholder(0));
        tokens.replace_entries(index, (old_slot, Some(new_slot)), &old_row.key, command);
    });
    true
}

/// Returns the key of the entry of the locked row in `slot`, if it has one, and deletes its reverse entry.
unsafe fn find_old_key(
    index: &IndexLayout,
    slot: *mut pg_sys::TupleTableSlot,
    row_key: &[u8],
    command: CommandId,
) -> Option<IndexKey> {
    if !index.has_reverse_entries {
        return index.compute_key(slot);
    }
    if let Some(entry_key) = index.take_reverse_entry(row_key, command) {
        return Some(index.decode_entry_key(&entry_key));
    }
    if index.is_complete && index.has_marker() {
        return None;
    }
    // An index of format version 1 has entries without reverse entries.
    match index.compute_key(slot) {
        Some(key) if index.has_entry(&index.build_entry(&key, row_key).key.to_vec().into(), row_key) => {
            return Some(key);
        }
        None if !index.has_nondeterministic_predicate => {}
        _ if index.is_complete => index.check_marker(),
        _ => {}
    }
    None
}

unsafe fn delete_entry(index: &IndexLayout, key: &IndexKey, row_key: &[u8], command: CommandId) {
    let IndexEntry { key: entry_key, row: entry_row } = index.build_entry(key, row_key);
    let entry_key = &entry_key[..];
    let mode = LockMode::InsertOrDelete;
    if key.is_constrained
        && index.is_complete
        && let Some(lsn) = transaction::with(|transaction| transaction.get_locked_lsn(index.id, entry_key, mode))
    {
        return transaction::with(|transaction| {
            transaction.write(index.id, entry_key, Replaced::Version(lsn), None, command)
        });
    }
    let locked_entry = key.is_constrained.then(|| lock_key(index.id, &Bytes::copy_from_slice(entry_key), mode, false));
    transaction::with(|transaction| match (index.kind, locked_entry) {
        (IndexKind::Unique, Some(entry))
            if !index.is_complete && entry.as_ref().is_none_or(|entry| entry.row != entry_row) =>
        {
            Ok(())
        }
        (IndexKind::Unique, Some(entry)) => {
            let entry = entry.ok_or_else(|| error!(Corrupt, "index {} lacks the entry {entry_key:?}", index.id))?;
            transaction.update(index.id, entry_key, entry.origin, None, command)
        }
        _ => transaction.write(index.id, entry_key, Replaced::Unknown, None, command),
    });
}

pub fn write_unconstrained_entry(index: &IndexLayout, entry: &IndexEntry, command: CommandId) {
    transaction::with(|transaction| {
        transaction.write(index.id, &entry.key[..], Replaced::Nothing, Some(&entry.row), command)
    });
}

fn iter_entry_keys(index: &IndexLayout, key: &IndexKey, snapshot: Snapshot) -> impl Iterator<Item = Bytes> {
    let keys = KeySet::from_ranges([KeyRange::for_prefix(key.values.as_bytes())]);
    let options = ScanOptions { row_count_hint: Some(2), ..ScanOptions::default() };
    let mut entries = RowReader::new(index.id, None, keys, snapshot, options);
    std::iter::from_fn(move || entries.next_row().map(|(entry_key, _)| Bytes::copy_from_slice(entry_key)))
}

/// Returns whether several entries of a `Deferrable` index have the values `key`, at the position `snapshot`.
pub fn has_duplicates(index: &IndexLayout, key: &IndexKey, snapshot: Snapshot) -> bool {
    iter_entry_keys(index, key, snapshot).nth(1).is_some()
}

/// Returns whether several entries of a `Deferrable` index have the values `key`, once their other writers have ended.
unsafe fn has_remaining_duplicates(table: TableId, index: &IndexLayout, key: &IndexKey) -> bool {
    lock_key(index.id, &key.values.to_bytes(), LockMode::Update, false);
    let entry_keys = iter_entry_keys(index, key, Snapshot::at(snapshot::get_current_lsn()));
    let is_remaining = |entry_key: &Bytes| {
        lock_key(table, &index.get_row_key(entry_key, &Bytes::new()), LockMode::WriterProbe, true);
        lock_key(index.id, entry_key, LockMode::Probe, true).is_some()
    };
    entry_keys.filter(is_remaining).nth(1).is_some()
}

fn get_write_command(index: &IndexLayout, origin: Origin) -> CommandId {
    origin.get_command().unwrap_or_else(|| {
        raise_error(error!(Internal, "index {} got an entry for a row that the transaction did not write", index.id))
    })
}

/// Returns false if the entry may be a duplicate, which makes PostgreSQL check it again when the constraint is due,
/// or repeat the search for a conflict if this is an arbiter index.
#[pg_guard]
#[allow(clippy::too_many_arguments)]
pub unsafe extern "C-unwind" fn insert_tuple(
    index_relation: Relation,
    values: *mut Datum,
    null_flags: *mut bool,
    identifier: pg_sys::ItemPointer,
    table: Relation,
    check: IndexUniqueCheck::Type,
    _is_unchanged: bool,
    _info: *mut pg_sys::IndexInfo,
) -> bool {
    if conflicts::is_abandoned(*identifier) {
        return false;
    }
    let definition = &*(*index_relation).rd_index;
    let is_recheck = check == IndexUniqueCheck::UNIQUE_CHECK_EXISTING;
    if definition.indisprimary && definition.indimmediate
        || !is_recheck && is_skipped(*identifier, definition.indexrelid)
    {
        return true;
    }
    let layout = relation::get_layout(table);
    // DROP INDEX CONCURRENTLY withdraws an index while statements have it open.
    let Some(index) = layout.find_index(definition.indexrelid) else { return true };
    let values = Datums { values, null_flags };
    if let Some(tokens) = &index.tokens {
        let row = handle::get_handle(*identifier);
        tokens.insert_entries((index_relation, index), &row.key, values, get_write_command(index, row.origin));
        return true;
    }
    let key = index.encode_values(values);
    let is_deferred = index.kind == IndexKind::Deferrable && key.is_constrained;
    if is_recheck {
        if is_deferred && has_remaining_duplicates(layout.id, index, &key) {
            violation::raise_duplicate(index_relation, violation::describe_values(index_relation, values));
        }
        return true;
    }
    let (origin, entry) = handle::visit_handle(*identifier, |_, row| (row.origin, index.build_entry(&key, row.key)));
    let command = get_write_command(index, origin);
    if index.has_reverse_entries {
        let row_key = handle::get_handle(*identifier).key;
        transaction::with(|transaction| {
            index.write_reverse_entry(transaction, &row_key, &entry.key, Replaced::Nothing, command)
        });
    }
    if index.kind == IndexKind::Unique && key.is_constrained {
        if index.has_reverse_entries {
            violation::save_description(index.id, &entry.key, violation::describe_values(index_relation, values));
        }
        transaction::with_active(|transaction| transaction.declare_index_insert(index.id, layout.id, command));
        let is_generated =
            sequence::is_generated_key(table, &layout, index, |column_index, _| values.get(column_index));
        violation::insert_unique_key(index.id, &entry.key, &entry.row, command, is_generated);
    } else {
        write_unconstrained_entry(index, &entry, command);
    }
    // Another writer of the values is waited for only when the constraint is due.
    !is_deferred
        || lock_key_if_free(index.id, &key.values.to_bytes(), LockMode::Update)
            && !has_duplicates(index, &key, Snapshot::at(snapshot::get_current_lsn()))
}
