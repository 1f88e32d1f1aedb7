//! A library's direct access to relations: their pages, their locks and their cache entries.

use std::ffi::CStr;

use pgrx::pg_sys::{self, LOCKTAG, LockTagType, Relation};
use waterline_transaction::WaitPolicy;

use super::refuse_call;
use crate::access::relation::is_stored;
use crate::access::sequence;
use crate::ddl::locks::fence;
use crate::ddl::{self, invalidations};
use crate::pg::symbols::{Call, intercept_function};
use crate::transaction::barrier::{SideEffect, prepare_side_effect};

/// The functions that use a relation's local file, each with the index of that argument. A stored relation's file is empty, and a
/// shared sequence's is a copy.
const FILE_FUNCTIONS: [(&CStr, usize); 20] = [
    (c"CatalogTupleInsert", 0),
    (c"CatalogTupleInsertWithInfo", 0),
    (c"CatalogTupleUpdate", 0),
    (c"CatalogTupleUpdateWithInfo", 0),
    (c"CatalogTuplesMultiInsertWithInfo", 0),
    (c"ReadBuffer", 0),
    (c"ReadBufferExtended", 0),
    (c"RelationGetNumberOfBlocksInFork", 0),
    (c"RelationTruncate", 0),
    (c"heap_beginscan", 0),
    (c"heap_delete", 0),
    (c"heap_fetch", 0),
    (c"heap_insert", 0),
    (c"heap_lock_tuple", 0),
    (c"heap_multi_insert", 0),
    (c"heap_truncate_one_rel", 0),
    (c"heap_update", 0),
    (c"read_stream_begin_relation", 2),
    (c"simple_heap_insert", 0),
    (c"simple_heap_update", 0),
];

/// The functions that lock a relation or another object, each with the index of its lock mode.
const LOCKING_FUNCTIONS: [(&CStr, usize); 21] = [
    (c"ConditionalLockDatabaseObject", 3),
    (c"ConditionalLockRelation", 1),
    (c"ConditionalLockRelationOid", 1),
    (c"ConditionalLockSharedObject", 3),
    (c"LockDatabaseObject", 3),
    (c"LockRelation", 1),
    (c"LockRelationId", 1),
    (c"LockRelationOid", 1),
    (c"LockSharedObject", 3),
    (c"RangeVarGetRelidExtended", 1),
    (c"find_all_inheritors", 1),
    (c"index_open", 1),
    (c"relation_open", 1),
    (c"relation_openrv", 1),
    (c"relation_openrv_extended", 1),
    (c"table_open", 1),
    (c"table_openrv", 1),
    (c"table_openrv_extended", 1),
    (c"try_index_open", 1),
    (c"try_relation_open", 1),
    (c"try_table_open", 1),
];

pub unsafe fn intercept_functions() {
    for (name, relation_index) in FILE_FUNCTIONS {
        intercept_function(name, move |call| {
            check_local_file(call, call.get_pointer(relation_index));
            call.run_original()
        });
    }
    // The table access method removes the row's index entries itself, so its deletion is all that these two do.
    for name in [c"simple_heap_delete", c"CatalogTupleDelete"] {
        intercept_function(name, |call| {
            if !is_stored(call.get_pointer(0)) {
                return call.run_original();
            }
            prepare_side_effect(SideEffect::Permanent);
            pg_sys::simple_table_tuple_delete(call.get_pointer(0), call.get_pointer(1), std::ptr::null_mut());
            0
        });
    }
    for (name, mode_index) in LOCKING_FUNCTIONS {
        let is_conditional = name.to_bytes().starts_with(b"Conditional");
        intercept_function(name, move |call| acquire_lock(call, call.get_integer(mode_index), is_conditional));
    }
    intercept_function(c"LockRelationIdForSession", |call| {
        if call.get_integer(1) >= pg_sys::ShareUpdateExclusiveLock {
            refuse_call(call, " with a lock mode of DDL", "Lock the relation in each transaction.");
        }
        call.run_original()
    });
    for name in [
        c"CacheInvalidateRelcache",
        c"CacheInvalidateRelcacheAll",
        c"CacheInvalidateRelcacheByRelid",
        c"CacheInvalidateRelcacheByTuple",
    ] {
        intercept_function(name, |call| {
            invalidations::request_publication();
            call.run_original()
        });
    }
}

unsafe fn check_local_file(call: &Call, relation: Relation) {
    if is_stored(relation) || sequence::is_shared(relation) {
        let name = crate::pg::ffi::get_relation_name(relation);
        let hint = "The relation has no pages on a compute node. Use SPI or the table access method.";
        refuse_call(call, &format!(" on the relation {name:?}"), hint);
    }
}

/// For `LockAcquire` and `LockAcquireExtended`.
pub unsafe fn acquire_tagged_lock(call: &Call) -> usize {
    let tag_type = u32::from((*call.get_pointer::<LOCKTAG>(0)).locktag_type);
    match tag_type {
        LockTagType::LOCKTAG_RELATION | LockTagType::LOCKTAG_OBJECT => {
            acquire_lock(call, call.get_integer(1), call.get_boolean(3))
        }
        _ => call.run_original(),
    }
}

/// Extends a lock in a mode of DDL to all nodes, as LOCK TABLE does. If one refuses a conditional lock, that is an error.
unsafe fn acquire_lock(call: &Call, mode: u32, is_conditional: bool) -> usize {
    // Another node's session holds its locks on behalf of a transaction that requests them from every node itself.
    if mode < pg_sys::ShareUpdateExclusiveLock || ddl::is_peer_session() {
        return call.run_original();
    }
    prepare_side_effect(SideEffect::Permanent);
    let result = call.run_original();
    fence::acquire_cluster_locks_with(if is_conditional { WaitPolicy::NoWait } else { fence::get_wait_policy() });
    result
}
