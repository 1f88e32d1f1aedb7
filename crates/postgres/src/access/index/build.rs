//! Builds indexes. The entries are ordinary writes of the transaction, to storage that it has just created.

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Relation};
use waterline_ipc::block_on;
use waterline_transaction::{CommandId, RowRef, Snapshot};
use waterline_types::{ErrorKind, Replaced, TableId};

use super::layout::{Evaluator, IndexKind, IndexLayout};
use super::{violation, write};
use crate::access::scan::RowReader;
use crate::access::{relation, slot, table};
use crate::pg::ffi::{self, Datums};
use crate::transaction::{self, handle, snapshot};

/// Returns the command whose successors see the built rows and entries.
unsafe fn get_build_command() -> CommandId {
    pg_sys::GetCurrentCommandId(true)
}

#[pg_guard]
pub unsafe extern "C-unwind" fn build_index(
    table: Relation,
    index: Relation,
    info: *mut pg_sys::IndexInfo,
) -> *mut pg_sys::IndexBuildResult {
    snapshot::check_writable();
    let result = ffi::allocate_zeroed::<pg_sys::IndexBuildResult>();
    let layout = IndexLayout::new(index);
    // A negative count leaves the statistics as they are.
    ((*result).heap_tuples, (*result).index_tuples) = (-1.0, -1.0);
    if (*info).ii_Concurrent {
        super::online::build_concurrently(table, index);
        return result;
    }
    table::declare_new_storage(layout.id);
    // VACUUM FULL checks no uniqueness, and leaves a unique index whose concurrent build failed unused.
    let stays_unused = layout.kind == IndexKind::Unique && !(*info).ii_Unique && !(*(*index).rd_index).indisready;
    if stays_unused || layout.kind == IndexKind::RowKey && crate::ddl::is_running_reindex() {
        return result;
    }
    let snapshot = snapshot::resolve_for_scan(table, std::ptr::null_mut());
    let (row_count, entry_count) = match layout.kind {
        IndexKind::RowKey => rekey_table(table, index, &layout, snapshot),
        _ => {
            // In new storage, the table's own position decides.
            if !table::is_new_storage(relation::get_storage_id(table)) {
                table::record_build(relation::get_storage_id(table), layout.id, snapshot.lsn);
            }
            write_entries(table, index, &layout, snapshot)
        }
    };
    ((*result).heap_tuples, (*result).index_tuples) = (row_count as f64, entry_count as f64);
    result
}

/// Calls `visit` for each row in `source` that `index` covers. Returns the counts of all rows and of visited rows.
/// If `columns` is set, the others may be null.
pub unsafe fn visit_rows(
    table: Relation,
    index: Relation,
    source: (TableId, Snapshot),
    columns: Option<Vec<u16>>,
    mut visit: impl FnMut(RowRef<'_>, Datums),
) -> (u64, u64) {
    let codec = relation::get_layout(table).codec.project(columns.as_deref());
    let mut source = RowReader::for_columns(source.0, source.1, columns);
    let (mut row_count, mut visit_count) = (0, 0);
    slot::with_slot(table, |slot| {
        Evaluator::with(index, |evaluator| {
            while let Some((_, row)) = source.next_row() {
                slot::store_row(slot, &codec, row, handle::get_placeholder(row_count));
                row_count += 1;
                visit_count += u64::from(evaluator.with_values(slot, |values| visit(row, values)).is_some());
            }
        });
    });
    (row_count, visit_count)
}

unsafe fn insert_distinct(
    index: Relation,
    values: Datums,
    target: TableId,
    (key, row): (&[u8], &[u8]),
    command: CommandId,
) {
    match transaction::try_with(|transaction| block_on(transaction.insert(target, key, row, command))) {
        Ok(()) => {}
        Err(error) if error.kind == ErrorKind::UniqueViolation => violation::raise_duplicate_in_build(index, values),
        Err(error) => transaction::raise_storage_error(error),
    }
}

unsafe fn write_entries(table: Relation, index: Relation, layout: &IndexLayout, snapshot: Snapshot) -> (u64, u64) {
    let command = get_build_command();
    transaction::with(|transaction| layout.write_marker(transaction, command));
    let columns = layout.list_referenced_columns();
    visit_rows(table, index, (relation::get_storage_id(table), snapshot), columns, |row, values| {
        if let Some(tokens) = &layout.tokens {
            return tokens.insert_entries((index, layout), row.key, values, command);
        }
        let key = layout.encode_values(values);
        let entry = layout.build_entry(&key, row.key);
        transaction::with(|transaction| {
            layout.write_reverse_entry(transaction, row.key, &entry.key, Replaced::Nothing, command)
        });
        if layout.kind == IndexKind::Unique && key.is_constrained {
            return insert_distinct(index, values, layout.id, (&entry.key, &entry.row), command);
        }
        write::write_unconstrained_entry(layout, &entry, command);
        if key.is_constrained && write::has_duplicates(layout, &key, snapshot) {
            violation::raise_duplicate_in_build(index, values);
        }
    })
}

/// Moves the rows to new storage that is keyed by `index`, and rebuilds the indexes that refer to their old keys.
unsafe fn rekey_table(table: Relation, index: Relation, layout: &IndexLayout, snapshot: Snapshot) -> (u64, u64) {
    let old_id = relation::get_storage_id(table);
    if table::is_new_storage(old_id) && RowReader::for_table(old_id, snapshot).next_row().is_none() {
        return (0, 0);
    }
    // Some callers have only locked out writers.
    pg_sys::LockRelationOid((*table).rd_id, pg_sys::AccessExclusiveLock as pg_sys::LOCKMODE);
    let new_id = table::renew_storage(table);
    table::record_build(old_id, new_id, snapshot.lsn);
    let command = get_build_command();
    let mut relocation = table::Relocation::new(table, old_id, new_id);
    let counts = visit_rows(table, index, (old_id, snapshot), None, |row, values| {
        let mut key = layout.encode_values(values);
        if !key.is_constrained {
            // A null is no duplicate. PostgreSQL reports it when it checks the NOT NULL constraint.
            key.values.push_encoded(row.key);
        }
        insert_distinct(index, values, new_id, (key.values.as_bytes(), row.row), command);
        relocation.record_row(row, (key.values.as_bytes(), row.row), command);
    });
    relocation.finish(|row| row.row.to_vec());
    rebuild_older_indexes(table);
    counts
}

/// Returns whether `index` has entries from before `table` got its current storage, which refer to the rows' old keys.
pub unsafe fn has_outdated_entries(table: Relation, index: Relation) -> bool {
    let definition = &*(*index).rd_index;
    !(definition.indisprimary && definition.indimmediate)
        && table::is_newer_storage(relation::get_storage_id(table), relation::get_storage_id(index))
}

/// Rebuilds the indexes of `table` that have outdated entries.
pub unsafe fn rebuild_older_indexes(table: Relation) {
    let layout = relation::get_layout(table);
    for index in &layout.secondary_indexes {
        let index = relation::open_relation(index.oid);
        if has_outdated_entries(table, index.as_ptr()) && !pg_sys::ReindexIsProcessingIndex(index.oid()) {
            table::declare_new_storage(table::renew_storage(index.as_ptr()));
            let snapshot = snapshot::resolve_for_scan(table, std::ptr::null_mut());
            write_entries(table, index.as_ptr(), &IndexLayout::new(index.as_ptr()), snapshot);
        }
    }
}
