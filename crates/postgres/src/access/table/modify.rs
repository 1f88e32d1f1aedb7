//! INSERT, UPDATE and DELETE.

use std::cell::{Cell, RefCell};
use std::ffi::c_int;

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::{
    self, BulkInsertStateData, ItemPointer, LockTupleMode, Relation, TM_FailureData, TM_Result, TU_UpdateIndexes,
    TupleTableSlot,
};
use smallvec::SmallVec;
use waterline_transaction::{CommandId, LockMode, RowRef};
use waterline_types::{KeyBuilder, Replaced, RowReader};

use super::foreign_keys::{RowEvent, find_changed_references, record_event};
use super::lock::{self, Outcome};
use super::moves::{self, Destination};
use super::{fetch, increments, is_new_storage, row_id};
use crate::access::index::{self, IndexKind, IndexLayout};
use crate::access::published::get_published_table;
use crate::access::relation::{self, TableLayout};
use crate::access::sequence;
use crate::access::slot::{self, Xmax};
use crate::pg::ffi::{self, Datums};
use crate::pg::local::BackendLocal;
use crate::transaction::handle::{self, Handle};
use crate::transaction::{self, snapshot};

const MAX_RETAINED_ROW_BYTES: usize = 64 * 1024;

static ROW_BUFFER: BackendLocal<RefCell<Vec<u8>>> = BackendLocal::new(RefCell::new(Vec::new()));
/// Holds the values that were expanded from TOAST while one row is encoded.
static ENCODING_CONTEXT: BackendLocal<Cell<pg_sys::MemoryContext>> = BackendLocal::new(Cell::new(std::ptr::null_mut()));

/// Spares the inserts of a session that never deletes a look-up.
static HAS_DELETED_ROWS: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

pub fn may_have_deleted_rows() -> bool {
    HAS_DELETED_ROWS.get()
}

pub fn record_deletion() {
    HAS_DELETED_ROWS.set(true);
}

/// The columns whose stored values differ between two versions of a row.
pub struct ChangedColumns(SmallVec<[bool; 32]>);

impl ChangedColumns {
    pub unsafe fn compare(table: Relation, old_row: &[u8], new_row: &[u8]) -> Self {
        let compare_rows = |old_row, new_row| {
            RowReader::new(old_row).zip(RowReader::new(new_row)).map(|(old, new)| old != new).collect()
        };
        let changes = Self(compare_rows(old_row, new_row));
        if changes.0.len() >= (*(*table).rd_att).natts as usize {
            return changes;
        }
        let codec = &relation::get_layout(table).codec;
        let [old_row, new_row] = [old_row, new_row].map(|row| codec.append_missing_values(row, (*table).rd_att));
        Self(compare_rows(&old_row, &new_row))
    }

    pub fn affects_unique_index(&self, layout: &TableLayout) -> bool {
        layout.secondary_indexes.iter().any(|index| index.kind == IndexKind::Unique && self.affects_index(index))
    }

    pub fn contains_any(&self, positions: &[usize]) -> bool {
        positions.iter().any(|&position| self.0.get(position) != Some(&false))
    }

    fn affects_index(&self, index: &IndexLayout) -> bool {
        index.referenced_columns.as_ref().is_none_or(|positions| self.contains_any(positions))
    }
}

/// Calls `visit` with the key of the row in `slot`, if the table has a primary key, and with the row.
#[inline]
unsafe fn with_encoded_row<T>(
    layout: &TableLayout,
    slot: *mut TupleTableSlot,
    visit: impl FnOnce(Option<&[u8]>, &[u8]) -> T,
) -> T {
    let datums = Datums::from_slot(slot);
    if ENCODING_CONTEXT.get().is_null() {
        ENCODING_CONTEXT.set(ffi::create_context(pg_sys::TopMemoryContext, c"Waterline row encoding"));
    }
    let switch = ffi::ContextSwitch::new(ENCODING_CONTEXT.get());
    let mut buffer = ROW_BUFFER.take();
    layout.codec.encode(datums, &mut buffer);
    let key = layout.primary_key.as_ref().map(|index| index.encode_row(datums).values);
    drop(switch);
    if !(*ENCODING_CONTEXT.get()).isReset {
        pg_sys::MemoryContextReset(ENCODING_CONTEXT.get());
    }
    let result = visit(key.as_ref().map(KeyBuilder::as_bytes), &buffer);
    buffer.clear();
    buffer.shrink_to(MAX_RETAINED_ROW_BYTES);
    ROW_BUFFER.replace(buffer);
    result
}

/// Gives the version that was written from `slot` its identifier. It must be the transaction's last write.
unsafe fn identify_written_row(
    table: Relation,
    layout: &TableLayout,
    (key, row): (&[u8], &[u8]),
    command: CommandId,
    slot: *mut TupleTableSlot,
) {
    let mut row =
        RowRef { key, origin: transaction::with(|transaction| Ok(transaction.get_last_origin(command))), row };
    // Only triggers and SQL that uses `ctid` read the row back. Index insertion needs just the key.
    let is_read_back =
        !(*table).trigdesc.is_null() || handle::are_identifiers_exposed() || (*(*table).rd_rel).relispartition;
    if !is_read_back {
        row.row = &[];
    }
    let needs_handle = is_read_back || !layout.secondary_indexes.is_empty();
    (*slot).tts_tid = if needs_handle { handle::create_handle(layout.id, row) } else { handle::get_placeholder(0) };
    (*slot).tts_tableOid = (*table).rd_id;
    if let Some(slot) = slot::as_row_slot(slot) {
        (slot.is_own_write, slot.xmax) = (true, Xmax::Zero);
    }
}

#[inline]
unsafe fn insert_keyed_row(layout: &TableLayout, key: &[u8], row: &[u8], command: CommandId, is_generated: bool) {
    if HAS_DELETED_ROWS.get() && lock::has_own_write_since(layout.id, key, 0) && !is_new_storage(layout.id) {
        moves::record_reinsertion(layout.id, key, command);
    }
    transaction::with(|transaction| {
        transaction.declare_index_insert(layout.id, layout.id, command);
        Ok(())
    });
    index::insert_unique_key(layout.id, key, row, command, is_generated);
}

#[inline]
unsafe fn has_generated_key(table: Relation, layout: &TableLayout, slot: *mut TupleTableSlot) -> bool {
    let get_value = |_, position| Datums::from_slot(slot).get(position);
    layout.primary_key.as_ref().is_some_and(|index| sequence::is_generated_key(table, layout, index, get_value))
}

/// Inserts a row into a table that has no primary key, and returns the key that it got.
pub unsafe fn insert_unkeyed_row(layout: &TableLayout, row: &[u8], command: CommandId) -> Bytes {
    snapshot::check_writable();
    let key = row_id::generate_key();
    transaction::with(|transaction| transaction.write(layout.id, &key[..], Replaced::Nothing, Some(row), command));
    key
}

unsafe fn insert_slots(table: Relation, slots: &[*mut TupleTableSlot], command: CommandId) {
    let layout = relation::get_layout(table);
    snapshot::check_writable();
    crate::ddl::check_relation_lock(table, pg_sys::RowExclusiveLock);
    let published = get_published_table(table, &layout);
    for &slot in slots {
        with_encoded_row(&layout, slot, |key, row| {
            let generated_key;
            let key = if let Some(key) = key {
                insert_keyed_row(&layout, key, row, command, has_generated_key(table, &layout, slot));
                key
            } else {
                generated_key = insert_unkeyed_row(&layout, row, command);
                &generated_key
            };
            identify_written_row(table, &layout, (key, row), command, slot);
            record_event(table, RowEvent::Insert(command));
            published.iter().for_each(|published| published.record_insert(layout.id, key, row));
        });
    }
    pg_sys::pgstat_count_heap_insert(table, slots.len() as i64);
}

#[pg_guard]
pub unsafe extern "C-unwind" fn insert_row(
    table: Relation,
    slot: *mut TupleTableSlot,
    command: CommandId,
    _options: c_int,
    _bulk_state: *mut BulkInsertStateData,
) {
    insert_slots(table, &[slot], command);
}

#[pg_guard]
pub unsafe extern "C-unwind" fn insert_rows(
    table: Relation,
    slots: *mut *mut TupleTableSlot,
    slot_count: c_int,
    command: CommandId,
    _options: c_int,
    _bulk_state: *mut BulkInsertStateData,
) {
    // COPY itself does not check for a cancel request between its last row and the end of its input.
    pgrx::check_for_interrupts!();
    insert_slots(table, std::slice::from_raw_parts(slots, slot_count as usize), command);
}

/// The search for a conflict has locked the absent keys, so the insertion cannot lose a race.
#[pg_guard]
pub unsafe extern "C-unwind" fn insert_row_speculatively(
    table: Relation,
    slot: *mut TupleTableSlot,
    command: CommandId,
    _options: c_int,
    _bulk_state: *mut BulkInsertStateData,
    _token: u32,
) {
    if index::end_conflict_search(table, slot) {
        insert_slots(table, &[slot], command);
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn complete_speculation(
    _table: Relation,
    slot: *mut TupleTableSlot,
    _token: u32,
    has_succeeded: bool,
) {
    assert_ne!(has_succeeded, index::is_abandoned((*slot).tts_tid), "exactly the abandoned insertions are repeated");
}

/// `crosscheck` is the transaction's snapshot when a foreign key action runs at the newest position. It must not
/// change a row that the transaction cannot see.
unsafe fn lock_for_write(
    layout: &TableLayout,
    row: &Handle,
    mode: LockMode,
    command: CommandId,
    crosscheck: pg_sys::Snapshot,
) -> Outcome {
    match lock::lock_version(layout, row, mode, true, command) {
        Outcome::Current if !crosscheck.is_null() && !fetch::is_visible(row, crosscheck) => {
            Outcome::Updated(row.clone())
        }
        outcome => outcome,
    }
}

fn replace_version(old: &Handle, new_row: Option<&[u8]>, command: CommandId) {
    transaction::with(|transaction| transaction.update(old.table, &old.key[..], old.origin, new_row, command));
}

#[pg_guard]
#[allow(clippy::too_many_arguments)]
pub unsafe extern "C-unwind" fn delete_row(
    table: Relation,
    identifier: ItemPointer,
    command: CommandId,
    _snapshot: pg_sys::Snapshot,
    crosscheck: pg_sys::Snapshot,
    _is_waiting: bool,
    failure: *mut TM_FailureData,
    is_changing_partition: bool,
) -> TM_Result::Type {
    let (layout, old) = (relation::get_layout(table), handle::get_handle(*identifier));
    let outcome = lock_for_write(&layout, &old, LockMode::InsertOrDelete, command, crosscheck);
    if !matches!(outcome, Outcome::Current) {
        return outcome.report(*identifier, failure);
    }
    index::delete_entries(table, &layout, layout.secondary_indexes.iter().map(|index| &**index), &old, command);
    replace_version(&old, None, command);
    record_event(table, RowEvent::KeyChange);
    moves::record_removal(
        &old,
        if is_changing_partition { Destination::OtherPartition } else { Destination::Deleted },
        command,
    );
    record_deletion();
    get_published_table(table, &layout).inspect(|published| published.record_delete(&old.row));
    pg_sys::pgstat_count_heap_delete(table);
    TM_Result::TM_Ok
}

#[pg_guard]
#[allow(clippy::too_many_arguments)]
pub unsafe extern "C-unwind" fn update_row(
    table: Relation,
    identifier: ItemPointer,
    slot: *mut TupleTableSlot,
    command: CommandId,
    _snapshot: pg_sys::Snapshot,
    crosscheck: pg_sys::Snapshot,
    _is_waiting: bool,
    failure: *mut TM_FailureData,
    lock_mode: *mut LockTupleMode::Type,
    index_updates: *mut TU_UpdateIndexes::Type,
) -> TM_Result::Type {
    let old_identifier = *identifier;
    let (layout, old) = (relation::get_layout(table), handle::get_handle(old_identifier));
    let (new_key, row) = with_encoded_row(&layout, slot, |key, row| {
        (key.filter(|&key| key != old.key).map(Bytes::copy_from_slice), Bytes::copy_from_slice(row))
    });
    let changes = ChangedColumns::compare(table, &old.row, &row);
    let is_key_update = changes.contains_any(&layout.key_columns);
    *lock_mode = if is_key_update { LockTupleMode::LockTupleExclusive } else { LockTupleMode::LockTupleNoKeyExclusive };
    *index_updates = TU_UpdateIndexes::TU_None;
    let changes_index = new_key.is_some() || layout.secondary_indexes.iter().any(|index| changes.affects_index(index));
    let published = get_published_table(table, &layout);
    let can_increment =
        !changes_index && !is_key_update && !published.as_ref().is_some_and(|each| each.needs_whole_old_row());
    if can_increment && increments::try_increment(old_identifier, &old, &row, command) {
        identify_written_row(table, &layout, (&old.key, &row), command, slot);
        published.inspect(|published| published.record_update(layout.id, &old.key, &old.row, &row));
        pg_sys::pgstat_count_heap_update(table, true, false);
        return TM_Result::TM_Ok;
    }
    let xmax = if lock::was_locked_explicitly(old_identifier) { Xmax::OwnLock } else { Xmax::Unknown };
    let mode = if new_key.is_some() { LockMode::InsertOrDelete } else { lock::convert_mode(*lock_mode) };
    let outcome = lock_for_write(&layout, &old, mode, command, crosscheck);
    if !matches!(outcome, Outcome::Current) {
        return outcome.report(old_identifier, failure);
    }

    let (outdated_indexes, current_indexes): (SmallVec<[_; 4]>, SmallVec<[_; 4]>) =
        layout.secondary_indexes.iter().map(|index| &**index).partition(|index| {
            new_key.is_some()
                || changes.affects_index(index) && !index::try_update_entries(table, index, &old, slot, command)
        });
    index::delete_entries(table, &layout, outdated_indexes.iter().copied(), &old, command);
    let mut original_key = None;
    if let Some(new_key) = &new_key {
        replace_version(&old, None, command);
        original_key = moves::record_removal(&old, Destination::Key(new_key.clone()), command);
        insert_keyed_row(&layout, new_key, &row, command, has_generated_key(table, &layout, slot));
    } else {
        replace_version(&old, Some(&row), command);
    }
    identify_written_row(table, &layout, (new_key.as_ref().unwrap_or(&old.key), &row), command, slot);
    let references = find_changed_references(table, &layout, &changes);
    record_event(table, if is_key_update { RowEvent::KeyChange } else { RowEvent::Update(command, references) });
    if let Some(key) = original_key {
        moves::annotate_last_write(&key, command);
    }
    // The table may have been published during the wait for the lock.
    if let Some(published) = get_published_table(table, &layout) {
        published.record_update(layout.id, new_key.as_ref().unwrap_or(&old.key), &old.row, &row);
    }
    if let Some(slot) = slot::as_row_slot(slot) {
        slot.xmax = xmax;
    }
    if !outdated_indexes.is_empty() {
        index::skip_insertions((*slot).tts_tid, current_indexes.iter().map(|index| index.oid));
        *index_updates = TU_UpdateIndexes::TU_All;
    }
    pg_sys::pgstat_count_heap_update(table, !changes_index, false);
    TM_Result::TM_Ok
}
