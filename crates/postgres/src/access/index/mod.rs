//! The index access methods of stored tables, which run under the names `btree`, `gin` and `hash`.
//!
//! Each handler is replaced by one whose entry points first bind the index to its real routine: ours if its table
//! is stored, and otherwise PostgreSQL's. Binding overwrites the relation's private copy of the routine, so later calls
//! cost nothing extra.

mod bounds;
mod build;
mod conflicts;
pub mod inverted;
mod layout;
mod online;
mod point_scan;
mod projection;
mod reverse_entries;
mod scan;
mod storage_check;
mod verification;
mod violation;
mod write;

use std::cell::OnceCell;
use std::ffi::{CStr, c_int, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, IndexAmRoutine, IndexBulkDeleteResult, IndexVacuumInfo, Relation};

pub use self::build::{has_outdated_entries, rebuild_older_indexes};
pub use self::conflicts::{end_conflict_search, is_abandoned};
pub use self::layout::{IndexKind, IndexLayout, KeyColumn, describe_columns};
pub use self::online::{has_interrupted_build, resume_job, skip_validation, writer_exclusion};
pub use self::point_scan::{install_point_scan, is_point_scan};
pub use self::projection::KeyProjection;
pub use self::scan::{FetchDescriptor, fetch_row, get_slot_scan};
pub use self::storage_check::check_index_storage;
pub use self::verification::verify_index;
pub use self::violation::{find_relation_oid, insert_unique_key, raise_deferred_violation};
pub use self::write::{delete_entries, skip_insertions, try_update_entries};
use crate::access::relation;
use crate::pg::builtin::{self, BuiltinFunction};
use crate::pg::error::OrRaise;
use crate::pg::local::BackendLocal;

/// The OID and the C symbol of each replaced handler, and its replacement.
const HANDLERS: [(u32, &CStr, BuiltinFunction); 3] = [
    (pg_sys::F_BTHANDLER, c"bthandler", create_routine::<0>),
    (pg_sys::F_GINHANDLER, c"ginhandler", create_routine::<1>),
    (pg_sys::F_HASHHANDLER, c"hashhandler", create_routine::<2>),
];

/// PostgreSQL's own handler, and the routine that it returns.
type OriginalMethod = (OnceCell<BuiltinFunction>, OnceCell<IndexAmRoutine>);

/// In the order of `HANDLERS`.
static ORIGINAL_METHODS: BackendLocal<[OriginalMethod; HANDLERS.len()]> =
    BackendLocal::new([const { (OnceCell::new(), OnceCell::new()) }; HANDLERS.len()]);

pub fn install_hooks() {
    for ((oid, name, replacement), (handler, _)) in HANDLERS.into_iter().zip(ORIGINAL_METHODS.iter()) {
        handler.get_or_init(|| builtin::replace_function(oid, name, replacement).or_raise());
    }
}

/// Owns nothing that needs dropping, so an error may jump over it.
unsafe extern "C-unwind" fn create_routine<const METHOD: usize>(call: pg_sys::FunctionCallInfo) -> Datum {
    let (handler, original) = &ORIGINAL_METHODS[METHOD];
    let routine =
        handler.get().expect("the handler is saved when it is replaced")(call).cast_mut_ptr::<IndexAmRoutine>();
    let original = *original.get_or_init(|| *routine);
    *routine = IndexAmRoutine {
        ambuild: Some(dispatch_build::<METHOD>),
        aminsert: Some(dispatch_insert::<METHOD>),
        ambulkdelete: Some(dispatch_bulk_delete::<METHOD>),
        amvacuumcleanup: Some(dispatch_cleanup::<METHOD>),
        amgettreeheight: original.amgettreeheight.and(Some(dispatch_tree_height::<METHOD>)),
        ambeginscan: Some(dispatch_begin_scan::<METHOD>),
        ..original
    };
    routine.into()
}

#[pg_guard]
unsafe extern "C-unwind" fn bind_routine(index: Relation, method: usize) -> *const IndexAmRoutine {
    let original = *ORIGINAL_METHODS[method].1.get().expect("an index has been through the handler");
    let is_inverted = inverted::is_inverted_method((*(*index).rd_rel).relam);
    let routine = if relation::is_stored(index) {
        IndexAmRoutine {
            ambuild: Some(build::build_index),
            aminsert: Some(write::insert_tuple),
            ambulkdelete: Some(skip_bulk_delete),
            amvacuumcleanup: Some(skip_cleanup),
            amgettreeheight: Some(get_tree_height),
            amcanreturn: None,
            ambeginscan: Some(scan::begin_scan),
            amrescan: Some(scan::restart_scan),
            amgettuple: if is_inverted { None } else { Some(scan::advance_scan) },
            amendscan: Some(scan::end_scan),
            amgetbitmap: Some(if is_inverted { inverted::add_bitmap_branch } else { scan::add_bitmap_branch }),
            ammarkpos: None,
            amrestrpos: None,
            amcanparallel: false,
            amcanbuildparallel: false,
            // Predicate locks would be local to this node. Storage validates SERIALIZABLE reads instead.
            ampredlocks: true,
            ..original
        }
    } else {
        original
    };
    *(*index).rd_indam = routine;
    (*index).rd_indam
}

/// Defines an entry point that binds `$index` and calls the bound `$field`. It owns nothing that needs dropping, so
/// an error may jump over it.
macro_rules! define_dispatcher {
    ($name:ident => $field:ident($($argument:ident: $type:ty),*) -> $output:ty, $index:expr) => {
        unsafe extern "C-unwind" fn $name<const METHOD: usize>($($argument: $type),*) -> $output {
            (*bind_routine($index, METHOD)).$field.expect("both routines define this entry point")($($argument),*)
        }
    };
}

define_dispatcher!(
    dispatch_build => ambuild(table: Relation, index: Relation, info: *mut pg_sys::IndexInfo)
        -> *mut pg_sys::IndexBuildResult,
    index
);
define_dispatcher!(
    dispatch_insert => aminsert(
        index: Relation, values: *mut Datum, null_flags: *mut bool, identifier: pg_sys::ItemPointer, table: Relation,
        check: pg_sys::IndexUniqueCheck::Type, is_unchanged: bool, info: *mut pg_sys::IndexInfo
    ) -> bool,
    index
);
define_dispatcher!(
    dispatch_bulk_delete => ambulkdelete(
        info: *mut IndexVacuumInfo, result: *mut IndexBulkDeleteResult, callback: pg_sys::IndexBulkDeleteCallback,
        callback_state: *mut c_void
    ) -> *mut IndexBulkDeleteResult,
    (*info).index
);
define_dispatcher!(
    dispatch_cleanup => amvacuumcleanup(info: *mut IndexVacuumInfo, result: *mut IndexBulkDeleteResult)
        -> *mut IndexBulkDeleteResult,
    (*info).index
);
define_dispatcher!(dispatch_tree_height => amgettreeheight(index: Relation) -> c_int, index);
define_dispatcher!(
    dispatch_begin_scan => ambeginscan(index: Relation, key_count: c_int, order_by_count: c_int) -> pg_sys::IndexScanDesc,
    index
);

/// Entries are deleted together with their rows, so VACUUM has nothing to remove.
unsafe extern "C-unwind" fn skip_bulk_delete(
    _info: *mut IndexVacuumInfo,
    result: *mut IndexBulkDeleteResult,
    _callback: pg_sys::IndexBulkDeleteCallback,
    _callback_state: *mut c_void,
) -> *mut IndexBulkDeleteResult {
    result
}

unsafe extern "C-unwind" fn skip_cleanup(
    _info: *mut IndexVacuumInfo,
    result: *mut IndexBulkDeleteResult,
) -> *mut IndexBulkDeleteResult {
    result
}

unsafe extern "C-unwind" fn get_tree_height(_index: Relation) -> c_int {
    0
}
