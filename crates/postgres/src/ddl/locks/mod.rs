//! The heavyweight locks of DDL, which other nodes take too.
//!
//! DML takes only local locks, as on a primary with hot standbys: the modes that DML uses conflict only with those of
//! DDL, and DDL takes its locks on every node.

pub mod advisory;
pub mod builtin_relations;
pub mod catalog_readers;
pub mod dependencies;
pub mod fence;
pub mod missed;
pub mod order;
pub mod releaser;
pub mod wait_chains;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use pgrx::pg_sys::{self, LockTagType};
use serde::{Deserialize, Serialize};

use crate::ddl::peers;
use crate::ddl::publish::local_objects::is_local_object;
use crate::pg::local::BackendLocal;
use crate::transaction::block_locks::{self, OpenBlock, PROXY_PID};
use crate::transaction::catalog::{FIRST_USER_OID, NAMESPACE};
use crate::transaction::write_marks;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HeldLock {
    tag_type: u8,
    fields: (u32, u32, u32, u16),
    pub mode: u32,
    /// Acquiring it only waits for the transactions that hold a conflicting lock at that moment.
    is_barrier: bool,
}

/// Held by the one local transaction that is committing or applying a history entry.
pub const APPLY_LOCK: HeldLock = HeldLock::for_local_purpose(0, 0);

/// The objects that the current transaction has created, which no other node can lock.
static CREATED_OIDS: BackendLocal<RefCell<BTreeSet<u32>>> = BackendLocal::new(RefCell::new(BTreeSet::new()));

static BARRIER_HOLDERS: BackendLocal<RefCell<BTreeMap<HeldLock, Vec<pg_sys::VirtualTransactionId>>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));
static BARRIER_BLOCKS: BackendLocal<RefCell<BTreeMap<HeldLock, Vec<OpenBlock>>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

/// Counts the advisory and table locks that this backend has extended to the cluster.
static CLUSTER_LOCK_COUNT: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));

fn count_cluster_lock() {
    CLUSTER_LOCK_COUNT.set(CLUSTER_LOCK_COUNT.get() + 1);
}

/// Returns a number that grows with each advisory lock and each table lock of DDL, or 0 if none is held.
#[inline]
pub fn get_cluster_lock_count() -> u64 {
    if advisory::holds_lock() || peers::holds_lock() { CLUSTER_LOCK_COUNT.get() } else { 0 }
}

pub fn record_created_object(oid: u32) {
    CREATED_OIDS.borrow_mut().insert(oid);
}

pub fn is_created_object(oid: u32) -> bool {
    CREATED_OIDS.borrow().contains(&oid)
}

pub fn end_transaction() {
    CREATED_OIDS.borrow_mut().clear();
    builtin_relations::clear_explicit_locks();
    BARRIER_HOLDERS.borrow_mut().clear();
    BARRIER_BLOCKS.borrow_mut().clear();
}

/// Makes the top-level transaction the current resource owner until it is dropped. Unwinding closes relations, which needs
/// the previous owner.
pub struct TopOwnerScope(pg_sys::ResourceOwner);

impl TopOwnerScope {
    pub unsafe fn enter() -> Self {
        Self((&raw mut pg_sys::CurrentResourceOwner).replace(pg_sys::TopTransactionResourceOwner))
    }
}

impl Drop for TopOwnerScope {
    fn drop(&mut self) {
        // SAFETY: the previous owner outlives the scope that replaced it.
        unsafe { pg_sys::CurrentResourceOwner = self.0 };
    }
}

impl HeldLock {
    /// Returns an exclusive lock that no PostgreSQL object uses.
    pub const fn for_local_purpose(purpose: u32, id: u32) -> Self {
        Self {
            tag_type: LockTagType::LOCKTAG_USERLOCK as u8,
            fields: (0, purpose, id, 0),
            mode: pg_sys::ExclusiveLock,
            is_barrier: false,
        }
    }

    unsafe fn for_relation(oid: pg_sys::Oid, mode: u32) -> Self {
        let fields = (pg_sys::MyDatabaseId.into(), oid.into(), 0, 0);
        Self { tag_type: LockTagType::LOCKTAG_RELATION as u8, fields, mode, is_barrier: false }
    }

    /// Returns the lock that `AcquireDeletionLock` takes on an object of the current database.
    pub unsafe fn for_deletion(catalog: u32, oid: u32) -> Self {
        let lock = Self::for_relation(oid.into(), pg_sys::AccessExclusiveLock);
        if catalog == pg_sys::RelationRelationId.to_u32() {
            return lock;
        }
        Self { tag_type: LockTagType::LOCKTAG_OBJECT as u8, fields: (lock.fields.0, catalog, oid, 0), ..lock }
    }

    /// Returns a lock that waits for the current users of `table`, and blocks nobody.
    pub unsafe fn for_barrier(table: pg_sys::Oid) -> Self {
        Self { is_barrier: true, ..Self::for_relation(table, pg_sys::AccessExclusiveLock) }
    }

    /// Returns a lock that waits for the current writers of every table of this database, and blocks nobody. It skips a holder
    /// that has written no row and changes no catalog.
    pub unsafe fn for_database_barrier() -> Self {
        Self::for_barrier(pg_sys::Oid::INVALID).with_mode(pg_sys::ShareLock)
    }

    fn is_database_barrier(self) -> bool {
        self.is_barrier && self.get_relation_oid() == Some(pg_sys::Oid::INVALID.into())
    }

    pub fn with_mode(self, mode: u32) -> Self {
        Self { mode, ..self }
    }

    pub fn excludes_writers(&self) -> bool {
        self.mode >= pg_sys::ShareLock && !self.is_barrier
    }

    pub fn get_relation_oid(&self) -> Option<u32> {
        (u32::from(self.tag_type) == LockTagType::LOCKTAG_RELATION).then_some(self.fields.1)
    }

    pub fn to_tag(self) -> pg_sys::LOCKTAG {
        pg_sys::LOCKTAG {
            locktag_field1: self.fields.0,
            locktag_field2: self.fields.1,
            locktag_field3: self.fields.2,
            locktag_field4: self.fields.3,
            locktag_type: self.tag_type,
            locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as u8,
        }
    }

    /// Takes the lock until the transaction ends.
    pub unsafe fn acquire(self) {
        if self.is_barrier {
            return self.wait_for_holders();
        }
        pg_sys::LockAcquire(&self.to_tag(), self.mode as i32, false, false);
    }

    pub unsafe fn is_held(self) -> bool {
        !self.is_barrier && pg_sys::LockHeldByMe(&self.to_tag(), self.mode as i32, false)
    }

    /// Returns the tags whose holders a barrier waits for. Only this node knows its transactions' uncommitted relations.
    unsafe fn list_barrier_tags(self) -> Vec<pg_sys::LOCKTAG> {
        if !self.is_database_barrier() {
            return vec![self.to_tag()];
        }
        let tags = list_lock_instances().into_iter().map(|instance| instance.locktag);
        let tags = tags.filter(|tag| (tag.locktag_type, tag.locktag_field1) == (self.tag_type, self.fields.0));
        let mut oids = BTreeSet::from_iter(tags.map(|tag| tag.locktag_field2));
        // A reader of a sequence holds ROW EXCLUSIVE on it too, and the change feed has no sequences.
        oids.retain(|&oid| pg_sys::get_rel_relkind(oid.into()) as u8 != pg_sys::RELKIND_SEQUENCE);
        oids.into_iter().map(|oid| pg_sys::LOCKTAG { locktag_field2: oid, ..self.to_tag() }).collect()
    }

    /// A repeated call waits for the same transactions, so newer ones cannot starve it.
    unsafe fn wait_for_holders(self) {
        let list_holders = |tag: pg_sys::LOCKTAG| {
            let mut holders = list_conflicting_transactions(&tag, self.mode);
            if self.is_database_barrier() {
                let ddl_holders = list_ddl_transactions(&tag);
                holders.retain(|&holder| write_marks::has_mark(holder) || ddl_holders.contains(&holder.procNumber));
            }
            holders
        };
        let holders = BARRIER_HOLDERS.borrow().get(&self).cloned();
        let holders = holders.unwrap_or_else(|| self.list_barrier_tags().into_iter().flat_map(list_holders).collect());
        BARRIER_HOLDERS.borrow_mut().insert(self, holders.clone());
        holders.into_iter().for_each(|holder| _ = pg_sys::VirtualXactLock(holder, true));
        self.wait_for_detached_blocks();
    }

    /// Completes a barrier's wait for the transactions of backends, which end when their blocks detach.
    pub unsafe fn wait_for_detached_blocks(self) {
        if self.is_barrier {
            let list_tag_blocks = |tag| block_locks::list_conflicting_blocks(&tag, self.mode as i32);
            let is_awaited = |block: &OpenBlock| !self.is_database_barrier() || block.slot.has_writes();
            let list_blocks =
                || self.list_barrier_tags().into_iter().flat_map(list_tag_blocks).filter(is_awaited).collect();
            let blocks = BARRIER_BLOCKS.borrow_mut().entry(self).or_insert_with(list_blocks).clone();
            blocks.into_iter().for_each(|block| block.wait_for_end());
        }
    }

    pub unsafe fn release(self) {
        if self.is_barrier {
            BARRIER_HOLDERS.borrow_mut().remove(&self);
            BARRIER_BLOCKS.borrow_mut().remove(&self);
            return;
        }
        pg_sys::LockRelease(&self.to_tag(), self.mode as i32, false);
    }

    pub unsafe fn is_visible_to_peers(&self) -> bool {
        let oid = self.get_relation_oid().unwrap_or(self.fields.2);
        let is_temporary_relation = || {
            let namespace = pg_sys::get_rel_namespace(oid.into());
            namespace.to_u32() == pg_sys::PG_TOAST_NAMESPACE || pg_sys::isAnyTempNamespace(namespace)
        };
        match self.get_relation_oid() {
            _ if is_local_object(oid) || is_created_object(oid) => false,
            // A node with a fixed catalog has no peers.
            _ if super::fixed_catalog::get_catalog_lsn().is_some() => false,
            Some(_) if oid < FIRST_USER_OID => builtin_relations::binds_other_nodes(self, oid),
            Some(_) => !is_temporary_relation(),
            None => self.fields.1 != NAMESPACE || !pg_sys::isAnyTempNamespace(oid.into()),
        }
    }
}

unsafe fn list_conflicting_transactions(tag: &pg_sys::LOCKTAG, mode: u32) -> Vec<pg_sys::VirtualTransactionId> {
    let mut holder_count = 0;
    let array = pg_sys::GetLockConflicts(tag, mode as i32, &mut holder_count);
    let holders = std::slice::from_raw_parts(array, holder_count as usize).to_vec();
    pg_sys::pfree(array.cast());
    holders
}

/// Returns the numbers of the processes that hold `tag` in a mode of DDL, except those that have only locked it so far.
unsafe fn list_ddl_transactions(tag: &pg_sys::LOCKTAG) -> Vec<pg_sys::ProcNumber> {
    let list_holders = |tag, mode| list_conflicting_transactions(tag, mode).into_iter().map(|holder| holder.procNumber);
    // A process that applies a history entry has `APPLY_LOCK` before its first change, and TRUNCATE reads the publications under
    // ACCESS EXCLUSIVE before it gets a transaction id.
    let apply_tag = APPLY_LOCK.to_tag();
    let pending_writers: Vec<_> =
        list_holders(&apply_tag, APPLY_LOCK.mode).chain(list_holders(tag, pg_sys::AccessShareLock)).collect();
    let has_transaction_id = |number: pg_sys::ProcNumber| {
        (&raw const (*(*pg_sys::ProcGlobal).allProcs.add(number as usize)).xid).read_volatile()
            != pg_sys::InvalidTransactionId
    };
    let holders = list_holders(tag, pg_sys::ShareUpdateExclusiveLock);
    holders.filter(|&number| has_transaction_id(number) || pending_writers.contains(&number)).collect()
}

unsafe fn list_dml_locks() -> Vec<HeldLock> {
    list_held_locks(pg_sys::AccessShareLock..=pg_sys::RowExclusiveLock)
}

pub unsafe fn list_ddl_locks() -> Vec<HeldLock> {
    list_held_locks(pg_sys::ShareUpdateExclusiveLock..=pg_sys::AccessExclusiveLock)
}

/// Returns this backend's relation and object locks in `modes`, ordered by object and then by mode.
pub unsafe fn list_held_locks(modes: RangeInclusive<u32>) -> Vec<HeldLock> {
    let mut locks = Vec::new();
    for instance in list_lock_instances() {
        let tag = instance.locktag;
        let is_object = matches!(tag.locktag_type.into(), LockTagType::LOCKTAG_RELATION | LockTagType::LOCKTAG_OBJECT);
        if instance.pid == pg_sys::MyProcPid && is_object {
            let fields = (tag.locktag_field1, tag.locktag_field2, tag.locktag_field3, tag.locktag_field4);
            let held_modes = modes.clone().filter(|mode| instance.holdMask & (1 << mode) != 0);
            locks.extend(held_modes.map(|mode| HeldLock {
                tag_type: tag.locktag_type,
                fields,
                mode,
                is_barrier: false,
            }));
        }
    }
    locks.sort_unstable();
    locks
}

unsafe fn list_lock_instances() -> Vec<pg_sys::LockInstanceData> {
    let status = pg_sys::GetLockStatusData();
    let instances = std::slice::from_raw_parts((*status).locks, (*status).nelements as usize).to_vec();
    pg_sys::pfree((*status).locks.cast());
    pg_sys::pfree(status.cast());
    instances
}

/// Returns each process of this database that waits for a relation lock in a mode of DDL, with that relation.
unsafe fn list_ddl_waiters() -> Vec<(i32, pg_sys::Oid)> {
    let waits = list_lock_instances().into_iter().filter(|instance| {
        u32::from(instance.locktag.locktag_type) == LockTagType::LOCKTAG_RELATION
            && instance.locktag.locktag_field1 == pg_sys::MyDatabaseId.to_u32()
            && instance.waitLockMode as u32 >= pg_sys::ShareUpdateExclusiveLock
    });
    waits.map(|instance| (instance.pid, instance.locktag.locktag_field2.into())).collect()
}

pub unsafe fn holds_shared_relation_lock() -> bool {
    let locks = list_held_locks(pg_sys::AccessShareLock..=pg_sys::AccessExclusiveLock);
    locks.iter().any(|lock| lock.get_relation_oid().is_some() && lock.is_visible_to_peers())
}

/// Returns the locks that other nodes must hold for the current transaction.
pub unsafe fn list_cluster_locks() -> Vec<HeldLock> {
    let mut locks = list_ddl_locks();
    locks.retain(|lock| lock.is_visible_to_peers());
    locks
}

/// Returns the processes that hold or await a lock ahead of the waiting process `pid`. A detached block has its session's number.
pub unsafe fn get_blocking_pids(pid: i32) -> Vec<i32> {
    block_locks::release_awaited_locks();
    let array = pgrx::direct_function_call_as_datum(
        // SAFETY: `direct_function_call_as_datum` passes a valid call descriptor.
        |call| unsafe { pg_sys::pg_blocking_pids(call) },
        &[Some(pid.into())],
    );
    let array = array.expect("pg_blocking_pids does not return null").cast_mut_ptr::<pg_sys::ArrayType>();
    // The launcher has no database, so it cannot look up the element type as `with_array_elements` does.
    let dimensions = array.add(1).cast::<i32>();
    let mut pids = match (*array).ndim {
        0 => Vec::new(),
        _ => std::slice::from_raw_parts(dimensions.add(2), *dimensions as usize).to_vec(),
    };
    pg_sys::pfree(array.cast());
    if pids.extract_if(.., |pid| *pid == PROXY_PID).count() > 0
        && let Some(waiter) = pg_sys::BackendPidGetProc(pid).as_ref()
        && let Some(lock) = (&raw const waiter.waitLock).read_volatile().as_ref()
    {
        pids.extend(block_locks::list_holder_sessions(&{ lock.tag }, waiter.waitLockMode));
    }
    pids
}
