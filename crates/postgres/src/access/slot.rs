//! The tuple slot of stored tables: a virtual slot that owns its decoded values and knows its row version.

use std::cell::Cell;
use std::ffi::c_int;
use std::mem::MaybeUninit;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, ItemPointerData, TupleTableSlot};
use waterline_transaction::{LockMode, Origin, RowRef};
use waterline_types::ColumnMask;

use crate::access::executor;
use crate::pg::codec::{RowCodec, ValueMemory};
use crate::pg::error::raise_unsupported;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;

/// What the executor will do with the rows that a scan stores in a slot. The default assumes nothing.
#[derive(Clone, Copy, Default)]
pub struct ScanHints {
    /// Null outside a query.
    pub node: *mut pg_sys::ScanState,
    /// The nested loop whose inner side the scan is, the node that runs its correlated subplan, or null.
    pub join: *mut pg_sys::PlanState,
    /// The executor does not come back to the rows.
    pub skips_handles: bool,
    /// The plan node, if only the columns that it refers to are needed.
    pub read_only_node: *mut pg_sys::Scan,
    /// The columns that a point read must return as they are in the snapshot, or `None` for the exact version.
    pub read_columns: Option<ColumnMask>,
    pub can_reverse: bool,
    /// Other statements can run between the scan's rows.
    pub is_in_cursor: bool,
    pub expected_row_count: Option<u32>,
    /// The lock that the executor is certain to take on the row that a scan for one key finds, if it may read that
    /// row's newest version.
    pub lock_mode: Option<LockMode>,
    /// That lock does not exclude changes to the needed columns, so the row is read at a snapshot taken after the grant.
    pub reads_after_lock: bool,
    /// The UPDATE that the scan is the input of, if it may run as an increment, or null.
    pub update: *mut crate::access::table::KeyedUpdate,
    /// How the executor locks every row that passes the node's filter, if it does.
    pub locking: Option<crate::access::scan::RowLocking>,
}

/// The system column `xmax`. It is not stored, so it is known only for a version that the statement has just written.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Xmax {
    /// The value of a new slot, which PostgreSQL fills with zeros.
    Unknown = 0,
    Zero,
    /// The version inherits the lock that ON CONFLICT DO UPDATE took on its predecessor.
    OwnLock,
}

pub fn raise_unknown_xmax() -> ! {
    raise_unsupported(
        "reading xmax, except that of the new row in the RETURNING list of an INSERT,",
        "To find locked rows, use FOR UPDATE SKIP LOCKED.",
    )
}

pub fn raise_unknown_version_column() -> ! {
    raise_unsupported("reading xmin, cmin or cmax", "For optimistic locking, keep a version column.")
}

#[repr(C)]
pub struct RowSlot {
    base: pg_sys::VirtualTupleTableSlot,
    buffer: *mut u8,
    buffer_capacity: usize,
    /// Holds the values that input functions built. Created on first use.
    value_context: pg_sys::MemoryContext,
    pub is_own_write: bool,
    pub xmax: Xmax,
    /// See `permit_xmin_read`.
    is_xmin_readable: bool,
    pub hints: ScanHints,
}

static OPERATIONS: BackendLocal<Cell<MaybeUninit<pg_sys::TupleTableSlotOps>>> =
    BackendLocal::new(Cell::new(MaybeUninit::uninit()));

pub unsafe fn initialize_operations() {
    OPERATIONS.set(MaybeUninit::new(pg_sys::TupleTableSlotOps {
        base_slot_size: size_of::<RowSlot>(),
        init: Some(initialize_slot),
        release: Some(release_slot),
        getsysattr: Some(get_system_attribute),
        is_current_xact_tuple: Some(is_own_write),
        copyslot: Some(copy_slot),
        copy_heap_tuple: Some(copy_heap_tuple),
        ..pg_sys::TTSOpsVirtual
    }));
}

pub fn get_operations() -> *const pg_sys::TupleTableSlotOps {
    OPERATIONS.as_ptr().cast()
}

#[inline]
pub unsafe fn as_row_slot<'a>(slot: *mut TupleTableSlot) -> Option<&'a mut RowSlot> {
    (!slot.is_null() && (*slot).tts_ops == get_operations()).then(|| &mut *slot.cast())
}

#[inline]
pub unsafe fn clear_slot(slot: *mut TupleTableSlot) {
    // Clearing only frees memory, which raises no error.
    (*(*slot).tts_ops).clear.expect("every slot can be cleared")(slot);
}

/// Decodes `row` into `slot`, whose descriptor is the one that `codec` was built from.
#[inline]
pub unsafe fn store_row(slot: *mut TupleTableSlot, codec: &RowCodec, row: RowRef<'_>, identifier: ItemPointerData) {
    clear_slot(slot);
    let slot_context = (*slot).tts_mcxt;
    let RowSlot { buffer, buffer_capacity, value_context, is_own_write, xmax, is_xmin_readable, .. } =
        as_row_slot(slot).expect("a stored table is read into its own kind of slot");
    let size = codec.get_decoded_size(row.row);
    if size > *buffer_capacity {
        let new_buffer = pg_sys::MemoryContextAlloc(slot_context, size + size / 4).cast();
        let old_buffer = std::mem::replace(buffer, new_buffer);
        *buffer_capacity = size + size / 4;
        if !old_buffer.is_null() {
            pg_sys::pfree(old_buffer.cast());
        }
    }
    if !value_context.is_null() {
        pg_sys::MemoryContextReset(*value_context);
    }
    (*is_own_write, *xmax, *is_xmin_readable) = (matches!(row.origin, Origin::Own { .. }), Xmax::Unknown, false);
    let mut get_context = || {
        if value_context.is_null() {
            *value_context = ffi::create_context(slot_context, c"Waterline slot values");
        }
        *value_context
    };
    codec.decode(row.row, slot, &mut ValueMemory { next_byte: *buffer, get_context: &mut get_context });
    (*slot).tts_flags &= !(pg_sys::TTS_FLAG_EMPTY as u16);
    (*slot).tts_nvalid = (*(*slot).tts_tupleDescriptor).natts as i16;
    (*slot).tts_tid = identifier;
}

/// Runs `function` with an empty slot for `table`.
pub unsafe fn with_slot<T>(table: pg_sys::Relation, function: impl FnOnce(*mut TupleTableSlot) -> T) -> T {
    let slot = pg_sys::MakeSingleTupleTableSlot((*table).rd_att, get_operations());
    let result = function(slot);
    pg_sys::ExecDropSingleTupleTableSlot(slot);
    result
}

unsafe extern "C-unwind" fn initialize_slot(slot: *mut TupleTableSlot) {
    // Outside queries, only COPY TO, ANALYZE and DDL scan tables, and they do not come back to a row.
    let hints = ScanHints {
        skips_handles: executor::get_statement_kind() == executor::StatementKind::Utility,
        ..ScanHints::default()
    };
    (&raw mut (*slot.cast::<RowSlot>()).hints).write(hints);
}

#[pg_guard]
unsafe extern "C-unwind" fn release_slot(slot: *mut TupleTableSlot) {
    let slot = &mut *slot.cast::<RowSlot>();
    if !slot.buffer.is_null() {
        pg_sys::pfree(slot.buffer.cast());
    }
    if !slot.value_context.is_null() {
        pg_sys::MemoryContextDelete(slot.value_context);
    }
}

/// Allows one read of `xmin`. ON CONFLICT reads it as soon as it finds the row in `slot` invisible, to recognize an own write.
pub unsafe fn permit_xmin_read(slot: *mut TupleTableSlot) {
    as_row_slot(slot).into_iter().for_each(|slot| slot.is_xmin_readable = true);
}

/// The planner's check of system columns does not cover policies and the conditions of triggers.
#[pg_guard]
unsafe extern "C-unwind" fn get_system_attribute(
    slot: *mut TupleTableSlot,
    attribute: c_int,
    is_null: *mut bool,
) -> Datum {
    let slot = &mut *slot.cast::<RowSlot>();
    *is_null = false;
    let transaction_id = match attribute {
        pg_sys::MinTransactionIdAttributeNumber if !std::mem::take(&mut slot.is_xmin_readable) => {
            raise_unknown_version_column()
        }
        pg_sys::MinTransactionIdAttributeNumber if slot.is_own_write => pg_sys::GetCurrentTransactionId(),
        pg_sys::MinTransactionIdAttributeNumber => pg_sys::FrozenTransactionId,
        pg_sys::MaxTransactionIdAttributeNumber => match slot.xmax {
            Xmax::Unknown => raise_unknown_xmax(),
            Xmax::Zero => pg_sys::InvalidTransactionId,
            Xmax::OwnLock => pg_sys::GetCurrentTransactionId(),
        },
        _ => raise_unknown_version_column(),
    };
    transaction_id.into_inner().into()
}

unsafe extern "C-unwind" fn is_own_write(slot: *mut TupleTableSlot) -> bool {
    (*slot.cast::<RowSlot>()).is_own_write
}

// The next two functions own nothing that needs dropping, so an error in the virtual slot's code may jump over them.

unsafe extern "C-unwind" fn copy_slot(destination: *mut TupleTableSlot, source: *mut TupleTableSlot) {
    pg_sys::TTSOpsVirtual.copyslot.expect("virtual slots can be copied")(destination, source);
    let target = &mut *destination.cast::<RowSlot>();
    (target.is_own_write, target.xmax) =
        as_row_slot(source).map_or((false, Xmax::Unknown), |source| (source.is_own_write, source.xmax));
    (*destination).tts_tid = (*source).tts_tid;
}

unsafe extern "C-unwind" fn copy_heap_tuple(slot: *mut TupleTableSlot) -> pg_sys::HeapTuple {
    let tuple = pg_sys::TTSOpsVirtual.copy_heap_tuple.expect("virtual slots can be copied")(slot);
    ((*tuple).t_self, (*tuple).t_tableOid) = ((*slot).tts_tid, (*slot).tts_tableOid);
    tuple
}
