//! Creates, acquires and drops replication slots. See `waterline_types::replication_slot`.
//!
//! Invariant: every transaction that commits above a new slot's position has recorded all its changes of the tables that were
//! published before the slot's creation began. `wait_for_writers` enforces it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pgrx::pg_sys;
use waterline_ipc::block_on;
use waterline_transaction::Storage as _;
use waterline_transaction::request::{FeedRequest, Reply, Request};
use waterline_types::replication_slot::{ReplicationSlot, SlotChange, SlotOwner, SlotPosition};
use waterline_types::{ControlState, Error, ErrorKind, Record, Result, error};

use super::consumer;
use crate::access::published::list_published_tables;
use crate::ddl::locks::HeldLock;
use crate::ddl::peers;
use crate::pg::error::{OrRaise, Report, raise_error, raise_unsupported};
use crate::pg::local::BackendLocal;
use crate::transaction;
use crate::transaction::barrier::{SideEffect, prepare_side_effect};
use crate::transaction::catalog::progress;
use crate::transaction::catalog::store::{self, Storage};

pub const PLUGIN_NAME: &str = "pgoutput";
/// The gateway releases the slot of a closed connection in the background, so the next connection waits this long for it.
pub const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// The log leader invalidates a slot shortly after the truncation of its records.
const INVALIDATION_TIMEOUT: Duration = Duration::from_secs(3);
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// On an earlier node, the database's barrier waits for nothing.
const DATABASE_BARRIER_VERSION: u32 = 5;

/// The session's temporary slots, while no command uses them.
static TEMPORARY_SLOTS: BackendLocal<RefCell<BTreeMap<String, OwnedSlot>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

/// A slot that this backend has acquired. Dropping the value closes `storage`, which releases the slot.
pub struct OwnedSlot {
    storage: Storage,
    name: String,
    owner: SlotOwner,
    state: ReplicationSlot,
}

pub unsafe fn check_privilege() {
    if !pg_sys::has_rolreplication(pg_sys::GetUserId()) {
        Report::new("42501", "permission denied to use replication slots")
            .with_detail("Only roles with the REPLICATION attribute may use replication slots.")
            .raise();
    }
}

pub fn refuse_two_phase() -> ! {
    raise_unsupported("two-phase decoding", "Omit the option two_phase. There are no prepared transactions.")
}

fn check_name(name: &str) {
    let is_valid_byte = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_';
    if !(1..pg_sys::NAMEDATALEN as usize).contains(&name.len()) || !name.bytes().all(is_valid_byte) {
        Report::new("42602", format!("replication slot name \"{name}\" is invalid"))
            .with_hint("A name has 1 to 63 lower case letters, digits and underscores.")
            .raise();
    }
}

/// Waits for the open transactions that have written or altered a table of this database, on all nodes, without blocking
/// others. A table that is published at their commit may have been unpublished or uncommitted when they wrote it.
unsafe fn wait_for_writers() {
    let control = store::run_separately(store::fetch_current_control_state);
    progress::wait_for_schema(control.schema_lsn);
    let mut barriers = vec![HeldLock::for_database_barrier()];
    if control.version.0 < DATABASE_BARRIER_VERSION {
        let build_barrier = |oid: u32| HeldLock::for_barrier(oid.into()).with_mode(pg_sys::ShareLock);
        barriers.extend(list_published_tables().into_iter().map(build_barrier));
    }
    barriers.iter().for_each(|barrier| barrier.acquire());
    transaction::wait_for_deferred_commits();
    if peers::acquire_locks(&barriers) && peers::has_node_outside(&peers::list_locking_nodes()) {
        let invalidation = peers::build_invalidation();
        store::run_separately(|storage| {
            storage.add_catalog_change(invalidation);
            store::commit(storage)
        });
    }
}

/// Runs `operation`, which completes a change that cannot be rolled back. A cancellation would report that the change had no
/// effect, so one that arrives meanwhile is discarded.
pub unsafe fn run_uncancelable<T>(operation: impl FnOnce() -> T) -> T {
    pg_sys::QueryCancelHoldoffCount += 1;
    let result = operation();
    pg_sys::QueryCancelPending = 0;
    pg_sys::QueryCancelHoldoffCount -= 1;
    result
}

/// The log may still commit a record whose submission has timed out.
fn convert_submission_error(error: Error) -> Error {
    match error.is_retryable() {
        true => error!(OutcomeUnknown, "the outcome of the replication slot's change is unknown: {error}"),
        false => error,
    }
}

impl OwnedSlot {
    unsafe fn connect(name: &str) -> Self {
        check_privilege();
        prepare_side_effect(SideEffect::Unrepeatable);
        let pid = crate::session::get_client().map_or(pg_sys::MyProcPid, |client| client.session_number);
        let mut storage = consumer::connect_storage();
        let reply = block_on(storage.get_storage_mut().execute(Request::Feed(FeedRequest::CreateOwner { pid })));
        let Reply::SlotOwner(owner) = reply.or_raise() else { unreachable!("the gateway replies with an owner") };
        Self { storage, name: name.to_owned(), owner, state: ReplicationSlot::default() }
    }

    /// Replaces the slot by the result of `edit`, which must return its own result unchanged.
    unsafe fn update_slot(
        &mut self,
        mut edit: impl FnMut(Option<ReplicationSlot>, &ControlState) -> Option<ReplicationSlot>,
    ) {
        loop {
            let control = store::fetch_current_control_state(&mut self.storage).or_raise();
            // This ends the lease of the read position.
            block_on(self.storage.rollback()).or_raise();
            let current_slot = control.replication_slots.by_name.get(&self.name).copied();
            let (slot, expected_version) = (edit(current_slot, &control), control.replication_slots.version);
            self.state = slot.unwrap_or_default();
            if slot == current_slot {
                return;
            }
            let change = SlotChange::Put { name: self.name.clone(), slot, expected_version };
            pgrx::check_for_interrupts!();
            // The gateway undoes a mere change of the owner after an error.
            let result = match slot.is_some() == current_slot.is_some() {
                true => self.submit_change(change),
                false => run_uncancelable(|| self.submit_change(change)).map_err(convert_submission_error),
            };
            match result {
                Err(error) if error.kind == ErrorKind::SerializationFailure => {}
                result => return result.or_raise(),
            }
        }
    }

    fn submit_change(&mut self, change: SlotChange) -> Result<()> {
        block_on(self.storage.submit_record(Record::ChangeSlot(change))).map(drop)
    }

    pub unsafe fn create_slot(name: &str, plugin: &str, is_temporary: bool) -> Self {
        let mut slot = Self::connect(name);
        check_name(name);
        if plugin != PLUGIN_NAME {
            raise_unsupported(format_args!("the output plugin \"{plugin}\""), "Use pgoutput.");
        }
        wait_for_writers();
        let (owner, database_oid) = (Some(slot.owner), pg_sys::MyDatabaseId.into());
        slot.update_slot(|current_slot, control| match current_slot {
            Some(current_slot) if current_slot.owner == owner => Some(current_slot),
            Some(_) => Report::new("42710", format!("replication slot \"{name}\" already exists")).raise(),
            None => {
                progress::wait_for_schema(control.schema_lsn);
                let position = SlotPosition { confirmed_lsn: control.lsn, restart_lsn: control.get_restart_lsn() };
                Some(ReplicationSlot { database_oid, position, owner, is_temporary, is_invalidated: false })
            }
        });
        slot
    }

    unsafe fn acquire_slot(name: &str, waits_for_owner: bool) -> Self {
        check_privilege();
        prepare_side_effect(SideEffect::Unrepeatable);
        let temporary_slot = TEMPORARY_SLOTS.borrow_mut().remove(name);
        let mut slot = temporary_slot.unwrap_or_else(|| Self::connect(name));
        let (owner, deadline) = (Some(slot.owner), Instant::now() + RELEASE_TIMEOUT);
        loop {
            slot.update_slot(|current, _| current.map(|each| ReplicationSlot { owner: each.owner.or(owner), ..each }));
            match slot.state.owner {
                None => Report::new("42704", format!("replication slot \"{name}\" does not exist")).raise(),
                Some(current_owner) if current_owner == slot.owner => return slot,
                Some(SlotOwner { pid, .. }) if !waits_for_owner && Instant::now() >= deadline => {
                    Report::new("55006", format!("replication slot \"{name}\" is active for PID {pid}")).raise()
                }
                Some(_) => crate::ddl::wait_for_latch(POLL_INTERVAL),
            }
        }
    }

    pub unsafe fn acquire_for_decoding(name: &str) -> Self {
        let slot = Self::acquire_slot(name, false);
        if slot.state.database_oid != pg_sys::MyDatabaseId.to_u32() {
            Report::new("55000", format!("replication slot \"{name}\" was not created in this database")).raise();
        }
        if slot.state.is_invalidated {
            slot.raise_invalidated();
        }
        slot
    }

    pub unsafe fn drop_slot(name: &str, waits_for_owner: bool) {
        let mut slot = Self::acquire_slot(name, waits_for_owner);
        let owner = Some(slot.owner);
        slot.update_slot(|current_slot, _| current_slot.filter(|each| each.owner != owner));
    }

    /// A temporary slot stays with the session.
    pub fn release_slot(mut self) {
        if self.state.is_temporary {
            crate::session::pool::pin_backend();
            TEMPORARY_SLOTS.borrow_mut().insert(self.name.clone(), self);
        } else {
            // After an error the gateway releases it.
            let _ = self.submit_change(SlotChange::Release(self.owner));
        }
    }

    pub fn get_position(&self) -> SlotPosition {
        self.state.position
    }

    fn try_advance_position(&mut self, position: SlotPosition) -> Result<()> {
        self.try_execute_request(FeedRequest::Advance { name: self.name.clone(), position })?;
        self.state.position = position;
        Ok(())
    }

    pub fn advance_position(&mut self, position: SlotPosition) {
        let result = self.try_advance_position(position).map_err(convert_submission_error);
        result.unwrap_or_else(|error| self.raise_feed_error(error));
    }

    /// Advances and releases the slot for a call that is about to return the changes through `position`. Raises no error,
    /// because that would discard the changes although the slot may advance.
    pub unsafe fn consume_changes(mut self, position: SlotPosition) {
        run_uncancelable(|| {
            let Err(error) = self.try_advance_position(position) else { return self.release_slot() };
            pgrx::warning!("replication slot \"{}\" may deliver these changes again: {error}", self.name);
            // The gateway releases any other slot after it has repeated the advance.
            if self.state.is_temporary {
                self.release_slot();
            }
        });
    }

    fn try_execute_request(&mut self, request: FeedRequest) -> Result<Reply> {
        block_on(self.storage.get_storage_mut().execute(Request::Feed(request)))
    }

    pub unsafe fn execute_request(&mut self, request: FeedRequest) -> Reply {
        self.try_execute_request(request).unwrap_or_else(|error| {
            if error.kind == ErrorKind::LogTruncated && !self.wait_for_invalidation() {
                raise_error(error!(
                    Unavailable,
                    "no reachable log node has the changes of replication slot \"{}\"", self.name
                ));
            }
            self.raise_feed_error(error)
        })
    }

    /// Returns false if the slot stays valid, because a log node that has not answered may have its records.
    unsafe fn wait_for_invalidation(&mut self) -> bool {
        let deadline = Instant::now() + INVALIDATION_TIMEOUT;
        loop {
            self.update_slot(|current_slot, _| current_slot);
            if self.state.is_invalidated || Instant::now() >= deadline {
                return self.state.is_invalidated;
            }
            crate::ddl::wait_for_latch(POLL_INTERVAL);
        }
    }

    fn raise_feed_error(&self, error: Error) -> ! {
        if error.kind == ErrorKind::LogTruncated { self.raise_invalidated() } else { raise_error(error) }
    }

    fn raise_invalidated(&self) -> ! {
        Report::new("55000", format!("can no longer access replication slot \"{}\"", self.name))
            .with_detail(
                "The log no longer has its changes. A slot retains up to a quarter of a log node's disk_budget.",
            )
            .with_hint("Drop the slot, create another one, and copy the tables again.")
            .raise()
    }
}
