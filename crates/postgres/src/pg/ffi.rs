//! PostgreSQL's inline functions and macros, which the generated bindings lack.

use std::ffi::CStr;

use pgrx::pg_sys::{self, Datum};

pub const VARLENA_HEADER_BYTES: usize = 4;

/// `TupleDescAttr`, for all attributes.
pub unsafe fn get_attributes<'a>(descriptor: pg_sys::TupleDesc) -> &'a [pg_sys::FormData_pg_attribute] {
    let count = (*descriptor).natts as usize;
    std::slice::from_raw_parts((*descriptor).compact_attrs.as_ptr().add(count).cast(), count)
}

unsafe fn get_cells<'a>(list: *const pg_sys::List) -> &'a [pg_sys::ListCell] {
    if list.is_null() { &[] } else { std::slice::from_raw_parts((*list).elements, (*list).length as usize) }
}

pub unsafe fn iter_pointers<T>(list: *const pg_sys::List) -> impl Iterator<Item = *mut T> {
    get_cells(list).iter().map(|cell| cell.ptr_value.cast())
}

pub unsafe fn iter_oids(list: *const pg_sys::List) -> impl Iterator<Item = pg_sys::Oid> {
    get_cells(list).iter().map(|cell| cell.oid_value)
}

pub unsafe fn iter_integers(list: *const pg_sys::List) -> impl Iterator<Item = i32> {
    get_cells(list).iter().map(|cell| cell.int_value)
}

pub unsafe fn iter_members(set: *const pg_sys::Bitmapset) -> impl Iterator<Item = i32> {
    let get_next = move |member| Some(pg_sys::bms_next_member(set, member)).filter(|&next| next >= 0);
    std::iter::successors(get_next(-1), move |&member| get_next(member))
}

/// Iterates over the attribute numbers in a set that `pull_varattnos` built.
pub unsafe fn iter_attribute_numbers(set: *const pg_sys::Bitmapset) -> impl Iterator<Item = i32> {
    iter_members(set).map(|member| member + pg_sys::FirstLowInvalidHeapAttributeNumber)
}

pub unsafe fn get_triggers<'a>(relation: pg_sys::Relation) -> &'a [pg_sys::Trigger] {
    (*relation).trigdesc.as_ref().map_or(&[], |all| std::slice::from_raw_parts(all.triggers, all.numtriggers as usize))
}

/// `pgstat_count_heap_scan` and `pgstat_count_index_scan`.
#[inline]
pub unsafe fn count_scan(relation: pg_sys::Relation) {
    if (*relation).pgstat_info.is_null() && (*relation).pgstat_enabled {
        pg_sys::pgstat_assoc_relation(relation);
    }
    if let Some(statistics) = (*relation).pgstat_info.as_mut() {
        statistics.counts.numscans += 1;
    }
}

pub unsafe fn get_relation_name<'a>(relation: pg_sys::Relation) -> &'a CStr {
    CStr::from_ptr((*(*relation).rd_rel).relname.data.as_ptr())
}

/// Returns the payload of a variable-length value. A compressed or external value is first expanded into the current
/// memory context.
#[inline]
pub unsafe fn get_varlena_bytes<'a>(datum: Datum) -> &'a [u8] {
    const EXTERNAL_HEADER: u8 = 0x01;
    const COMPRESSED_FLAGS: u8 = 0x02;
    let mut pointer = datum.cast_mut_ptr::<u8>();
    if *pointer == EXTERNAL_HEADER || *pointer & 0x03 == COMPRESSED_FLAGS {
        pointer = pg_sys::pg_detoast_datum_packed(pointer.cast()).cast();
    }
    if *pointer & 0x01 == 1 {
        std::slice::from_raw_parts(pointer.add(1), usize::from(*pointer >> 1) - 1)
    } else {
        let length = (pointer.cast::<u32>().read_unaligned() >> 2) as usize;
        std::slice::from_raw_parts(pointer.add(VARLENA_HEADER_BYTES), length - VARLENA_HEADER_BYTES)
    }
}

pub unsafe fn get_fixed_bytes<'a>(datum: Datum, length: usize) -> &'a [u8] {
    std::slice::from_raw_parts(datum.cast_mut_ptr::<u8>(), length)
}

/// Calls `visit` with the array's header and its elements, of which `None` is null.
pub unsafe fn with_array_elements<T>(
    datum: Datum,
    visit: impl FnOnce(*mut pg_sys::ArrayType, &mut dyn Iterator<Item = Option<Datum>>) -> T,
) -> T {
    let array = pg_sys::pg_detoast_datum(datum.cast_mut_ptr()).cast::<pg_sys::ArrayType>();
    let iterator = pg_sys::array_create_iterator(array, 0, std::ptr::null_mut());
    let mut elements = std::iter::from_fn(|| {
        let (mut value, mut is_null) = (Datum::null(), false);
        pg_sys::array_iterate(iterator, &mut value, &mut is_null).then_some((!is_null).then_some(value))
    });
    let result = visit(array, &mut elements);
    pg_sys::array_free_iterator(iterator);
    result
}

/// Makes a memory context current until it is dropped.
pub struct ContextSwitch(pg_sys::MemoryContext);

impl ContextSwitch {
    pub unsafe fn new(context: pg_sys::MemoryContext) -> Self {
        Self(pg_sys::MemoryContextSwitchTo(context))
    }
}

impl Drop for ContextSwitch {
    fn drop(&mut self) {
        // SAFETY: the previous context outlives the scope that left it.
        unsafe { pg_sys::MemoryContextSwitchTo(self.0) };
    }
}

pub unsafe fn create_context(parent: pg_sys::MemoryContext, name: &'static CStr) -> pg_sys::MemoryContext {
    pg_sys::AllocSetContextCreateInternal(
        parent,
        name.as_ptr(),
        pg_sys::ALLOCSET_DEFAULT_MINSIZE as usize,
        pg_sys::ALLOCSET_DEFAULT_INITSIZE as usize,
        pg_sys::ALLOCSET_DEFAULT_MAXSIZE as usize,
    )
}

/// Runs `function` in a memory context that is deleted afterwards. After an error its parent deletes it.
pub unsafe fn with_temporary_context<T>(function: impl FnOnce() -> T) -> T {
    let context = create_context(pg_sys::CurrentMemoryContext, c"Waterline temporary");
    let switch = ContextSwitch::new(context);
    let result = function();
    drop(switch);
    pg_sys::MemoryContextDelete(context);
    result
}

/// `ExecQual` on the row in `slot`, after resetting the context's per-tuple memory. A null `filter` passes every row.
pub unsafe fn evaluate_filter(
    filter: *mut pg_sys::ExprState,
    context: *mut pg_sys::ExprContext,
    slot: *mut pg_sys::TupleTableSlot,
) -> bool {
    pg_sys::MemoryContextReset((*context).ecxt_per_tuple_memory);
    (*context).ecxt_scantuple = slot;
    let _switch = ContextSwitch::new((*context).ecxt_per_tuple_memory);
    let evaluate = filter.as_ref().and_then(|filter| filter.evalfunc);
    evaluate.is_none_or(|evaluate| call_guarded!(evaluate(filter, context, &mut false)).value() != 0)
}

/// Allocates a zeroed `T` in the current memory context.
pub unsafe fn allocate_zeroed<T>() -> *mut T {
    pg_sys::palloc0(size_of::<T>()).cast()
}

/// Copies `items` to the current memory context, which the result must not outlive.
pub unsafe fn copy_slice<'a, T: Copy>(items: &[T]) -> &'a [T] {
    let copy = pg_sys::palloc(size_of_val(items)).cast::<T>();
    copy.copy_from_nonoverlapping(items.as_ptr(), items.len());
    std::slice::from_raw_parts(copy, items.len())
}

/// The values of a tuple or an index entry, by position.
#[derive(Clone, Copy)]
pub struct Datums {
    pub values: *const Datum,
    pub null_flags: *const bool,
}

impl Datums {
    /// `slot_getallattrs`.
    #[inline]
    pub unsafe fn from_slot(slot: *mut pg_sys::TupleTableSlot) -> Self {
        let count = (*(*slot).tts_tupleDescriptor).natts;
        if i32::from((*slot).tts_nvalid) < count {
            pg_sys::slot_getsomeattrs_int(slot, count);
        }
        Self { values: (*slot).tts_values, null_flags: (*slot).tts_isnull }
    }

    #[inline]
    pub unsafe fn get(self, position: usize) -> Option<Datum> {
        (!*self.null_flags.add(position)).then(|| *self.values.add(position))
    }
}

/// Calls a function of PostgreSQL's or of another extension through a pointer, converting its errors to panics.
macro_rules! call_guarded {
    ($call:expr) => {
        pgrx::pg_sys::ffi::pg_guard_ffi_boundary(|| $call)
    };
}
pub(crate) use call_guarded;

/// Maps `count` zeroed values for the life of the process. The children of the postmaster share its mappings.
pub unsafe fn map_shared_zeroed<T>(count: usize) -> *mut T {
    let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_ANONYMOUS);
    let address = libc::mmap(std::ptr::null_mut(), count * size_of::<T>(), protection, flags, -1, 0);
    assert_ne!(address, libc::MAP_FAILED, "cannot map shared memory: {}", std::io::Error::last_os_error());
    address.cast()
}
