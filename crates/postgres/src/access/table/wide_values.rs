//! Keeps the wide values of ANALYZE's sample out of memory, as TOAST does for a heap.
//!
//! Each is replaced by a TOAST pointer whose relation is the stored table itself. ANALYZE reads only the size of most.
//! For the others, PostgreSQL asks the table's access method, which reads the row again.

use std::cell::RefCell;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, ItemPointerData, Oid, Relation, TupleTableSlot};
use waterline_ipc::block_on;
use waterline_transaction::{RowRef, Snapshot};
use waterline_types::{TableId, error};

use crate::access::{relation, slot};
use crate::pg::ffi::{self, Datums, VARLENA_HEADER_BYTES};
use crate::pg::local::BackendLocal;
use crate::transaction::{self, handle};

/// A smaller row keeps all its values.
const MIN_ROW_BYTES: usize = 4096;
/// `WIDTH_THRESHOLD` in `analyze.c`. Statistics contain no wider value, so they never contain a pointer.
const MAX_INLINE_BYTES: usize = 1024;

/// `varattrib_1b_e` with a `varatt_external`, of a value that is not compressed.
#[repr(C, packed)]
pub struct ToastPointer {
    header: [u8; 2],
    size_with_header: u32,
    size: u32,
    value_id: u32,
    relation: Oid,
}

#[derive(Clone, Copy)]
struct WideValue {
    /// A handle with only the row's key.
    identifier: ItemPointerData,
    position: u16,
    snapshot: Snapshot,
}

/// By value id.
static VALUES: BackendLocal<RefCell<Vec<WideValue>>> = BackendLocal::new(RefCell::new(Vec::new()));

pub fn clear_wide_values() {
    VALUES.take();
}

/// `slot` has `row`, as read at `snapshot`. It refers to the returned pointers until it is cleared.
pub unsafe fn replace_wide_values(
    table: (Oid, TableId),
    row: RowRef<'_>,
    snapshot: Snapshot,
    slot: *mut TupleTableSlot,
) -> Vec<ToastPointer> {
    if row.row.len() < MIN_ROW_BYTES {
        return Vec::new();
    }
    let identifier = handle::create_unique_handle(table.1, RowRef { row: &[], ..row });
    let attributes = ffi::get_attributes((*slot).tts_tupleDescriptor).iter().enumerate();
    let sizes = attributes.filter(|(_, attribute)| attribute.attlen == -1).filter_map(|(position, _)| {
        Some((position, ffi::get_varlena_bytes(Datums::from_slot(slot).get(position)?).len()))
    });
    let create_pointer = |(position, size): (usize, usize)| {
        let mut values = VALUES.borrow_mut();
        let pointer = ToastPointer {
            header: [1, pg_sys::vartag_external::VARTAG_ONDISK as u8],
            size_with_header: (VARLENA_HEADER_BYTES + size) as u32,
            size: size as u32,
            value_id: u32::try_from(values.len()).expect("a transaction samples fewer than 2^32 wide values"),
            relation: table.0,
        };
        values.push(WideValue { identifier, position: position as u16, snapshot });
        (position, pointer)
    };
    let (positions, pointers): (Vec<_>, Vec<_>) =
        sizes.filter(|&(_, size)| size > MAX_INLINE_BYTES).map(create_pointer).unzip();
    for (position, pointer) in positions.into_iter().zip(&pointers) {
        *(*slot).tts_values.add(position) = std::ptr::from_ref(pointer).into();
    }
    pointers
}

#[pg_guard]
pub unsafe extern "C-unwind" fn fetch_value_slice(
    table: Relation,
    value_id: Oid,
    _size: i32,
    offset: i32,
    length: i32,
    result: *mut pg_sys::varlena,
) {
    let WideValue { identifier, position, snapshot } = VALUES.borrow()[value_id.to_u32() as usize];
    let handle = handle::get_handle(identifier);
    let version = transaction::with(|transaction| {
        block_on(transaction.get_sampled_row(handle.table, &handle.key, snapshot))?
            .ok_or_else(|| error!(Internal, "the sampled row {:?} is absent at LSN {}", handle.key, snapshot.lsn))
    });
    let codec = relation::get_layout(table).codec.project(Some(&[position]));
    slot::with_slot(table, |slot| {
        slot::store_row(slot, &codec, RowRef { row: &version.row, ..handle.as_row() }, identifier);
        let value = Datums::from_slot(slot).get(position.into()).expect("a wide value is not null");
        let bytes = &ffi::get_varlena_bytes(value)[offset as usize..][..length as usize];
        result.cast::<u8>().add(VARLENA_HEADER_BYTES).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
    });
}
