//! Takes another node's locks in an order that does not deadlock with the transactions here.

use std::cell::RefCell;
use std::cmp::Reverse;

use pgrx::pg_sys;

use super::HeldLock;
use crate::pg::local::BackendLocal;

const MAX_CONTENDED_COUNT: usize = 64;

/// The relations at which this session's requests have stopped, the latest first. A transaction that held one may have been
/// waiting for an earlier lock of the request, so a restarted statement takes it before those.
static CONTENDED_RELATIONS: BackendLocal<RefCell<Vec<u32>>> = BackendLocal::new(RefCell::new(Vec::new()));

fn find_index(oids: &[u32], oid: u32) -> usize {
    oids.iter().position(|&each| each == oid).unwrap_or(usize::MAX)
}

/// The order is that of a query: tables, partitions, indexes. Tables that the statement names come first, in the order
/// `named_relations`. The strongest mode on an object comes first, because an upgrade would deadlock with that of a holder.
pub unsafe fn acquire_locks(mut locks: Vec<HeldLock>, named_relations: &[u32], is_restart: bool) {
    if !is_restart {
        CONTENDED_RELATIONS.take();
    }
    locks.sort_by_cached_key(|lock| {
        let rank = lock.get_relation_oid().map(|oid| {
            let kind = pg_sys::get_rel_relkind(oid.into()) as u8;
            let is_index = matches!(kind, pg_sys::RELKIND_INDEX | pg_sys::RELKIND_PARTITIONED_INDEX);
            let contention_index = find_index(&CONTENDED_RELATIONS.borrow(), oid);
            (contention_index, is_index, find_index(named_relations, oid), pg_sys::get_rel_relispartition(oid.into()))
        });
        (rank, lock.fields, Reverse(lock.mode))
    });
    for lock in locks {
        // An error leaves the relation in the list.
        let previous_oids = CONTENDED_RELATIONS.take();
        let oids = lock.get_relation_oid().into_iter().chain(previous_oids.iter().copied());
        CONTENDED_RELATIONS.replace(oids.take(MAX_CONTENDED_COUNT).collect());
        lock.acquire();
        CONTENDED_RELATIONS.replace(previous_oids);
    }
}
