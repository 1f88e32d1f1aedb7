//! The client's session in the log, and the slots that its transactions run in.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use waterline_protocol::LogClient;
use waterline_protocol::log::{GetControlState, HEARTBEAT_INTERVAL, ReadPosition, SessionHeartbeat};
use waterline_protocol::log_client::BackupHeartbeat;
use waterline_types::process_name::get_node_name;
use waterline_types::{ErrorKind, Record, Result, SessionId, TransactionId, error};

use super::{LockRegistry, MarkRegistry, Router};

const OUTCOME_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) struct Session {
    log: Arc<LogClient>,
    backup_heartbeat: BackupHeartbeat<SessionHeartbeat>,
    name: String,
    id: AtomicU64,
    /// The newest session that is known to be fenced, or 0.
    fenced_id: AtomicU64,
    /// A session, and the last position at which `confirm_session` has found out whether it is open.
    confirmation: Mutex<(SessionId, ReadPosition)>,
    /// Held while a fenced session is replaced.
    replacement_lock: tokio::sync::Mutex<()>,
    slots: Mutex<SlotPool>,
    pub lock_registry: LockRegistry,
    pub mark_registry: MarkRegistry,
}

#[derive(Default)]
struct SlotPool {
    /// By slot index.
    users: Vec<Option<SlotUser>>,
    free_slots: Vec<Slot>,
}

/// An open transaction.
struct SlotUser {
    sequence: u64,
    /// The process that runs it.
    pid: i32,
    has_submitted_commit: bool,
    are_waits_exposed: bool,
    /// Counts the changes of `are_waits_exposed`.
    exposure_number: u64,
    /// The transaction whose locks must last until this one is decided.
    required_holder: Option<TransactionId>,
}

/// A slot may start a transaction only when its last one is decided or was never submitted.
pub(crate) struct Slot {
    index: u32,
    last_sequence: u64,
}

impl Session {
    pub async fn open(
        log: Arc<LogClient>,
        name: &str,
        lock_registry: LockRegistry,
        mark_registry: MarkRegistry,
    ) -> Result<Self> {
        let backup_heartbeat = BackupHeartbeat::spawn_thread(&log)?;
        let session = Self {
            log,
            backup_heartbeat,
            name: name.into(),
            id: AtomicU64::new(0),
            fenced_id: AtomicU64::new(0),
            confirmation: Mutex::default(),
            replacement_lock: Default::default(),
            slots: Mutex::default(),
            lock_registry,
            mark_registry,
        };
        session.register().await?;
        Ok(session)
    }

    async fn register(&self) -> Result<()> {
        let response = self.log.submit(Record::OpenSession { client_name: self.name.clone() }).await?;
        // The leader awaits no report from a new session, so its first lock must already be marked.
        self.mark_registry.synchronize(SessionId(response.lsn.0)).await?;
        self.id.store(response.lsn.0, Ordering::Relaxed);
        Ok(())
    }

    pub fn get_id(&self) -> SessionId {
        SessionId(self.id.load(Ordering::Relaxed))
    }

    /// Returns false if `id` was fenced at or below any read position that this client has received.
    pub fn is_open(&self, id: SessionId) -> bool {
        id == self.get_id() && id.0 > self.fenced_id.load(Ordering::Relaxed)
    }

    /// Returns whether `is_open` reflects `position`.
    pub fn is_confirmed(&self, position: &ReadPosition) -> bool {
        let (id, confirmed_position) = *self.confirmation.lock();
        (id, confirmed_position.open_sessions) == (self.get_id(), position.open_sessions)
    }

    /// Must precede each use of a read position. Asks the log only if some session has begun or ended.
    pub async fn confirm_session(&self, position: &ReadPosition) -> Result<()> {
        let id = self.get_id();
        if position.lsn.0 < id.0 || self.is_confirmed(position) {
            return Ok(());
        }
        match self.log.call_leader(&SessionHeartbeat(id)).await {
            Err(error) if error.kind == ErrorKind::SessionFenced => {
                _ = self.fenced_id.fetch_max(id.0, Ordering::Relaxed)
            }
            result => _ = result?,
        }
        *self.confirmation.lock() = (id, *position);
        Ok(())
    }

    pub fn acquire_slot(&self, pid: i32) -> Slot {
        let mut pool = self.slots.lock();
        let slot = pool.free_slots.pop().unwrap_or_else(|| {
            pool.users.push(None);
            Slot { index: pool.users.len() as u32 - 1, last_sequence: 0 }
        });
        pool.users[slot.index as usize] = Some(SlotUser {
            sequence: slot.last_sequence + 1,
            pid,
            has_submitted_commit: false,
            are_waits_exposed: false,
            exposure_number: 0,
            required_holder: None,
        });
        slot
    }

    pub fn release_slot(&self, slot: Slot) {
        let id = self.get_last_transaction(&slot);
        self.lock_registry.end_transaction(id);
        self.mark_registry.end_transaction(id);
        let mut pool = self.slots.lock();
        pool.users[slot.index as usize] = None;
        pool.free_slots.push(slot);
    }

    /// Once the slot's transaction has left a process, a wait of that process for it is no deadlock.
    pub fn set_slot_process(&self, slot: &Slot, pid: i32) {
        self.update_slot_user(slot, |user| user.pid = pid);
    }

    fn update_slot_user(&self, slot: &Slot, update: impl FnOnce(&mut SlotUser)) {
        self.slots.lock().users[slot.index as usize].as_mut().map(update);
    }

    pub fn record_commit_submission(&self, slot: &Slot) {
        self.update_slot_user(slot, |user| user.has_submitted_commit = true);
    }

    /// Sets whether `list_lock_waits` includes the waits of the open transaction `id`. At its start it does not.
    pub fn set_waits_exposed(&self, id: TransactionId, are_exposed: bool) {
        if let Some(user) = &mut self.slots.lock().users[id.slot as usize] {
            user.exposure_number +=
                u64::from(std::mem::replace(&mut user.are_waits_exposed, are_exposed) != are_exposed);
        }
    }

    pub fn set_required_holder(&self, slot: &Slot, holder: TransactionId) {
        self.update_slot_user(slot, |user| user.required_holder = Some(holder));
    }

    pub fn has_dependents(&self, holder: TransactionId) -> bool {
        self.slots.lock().users.iter().flatten().any(|user| user.required_holder == Some(holder))
    }

    /// Waits until the transactions that require the locks of `holder` are decided.
    pub async fn wait_for_dependents(&self, holder: TransactionId) {
        self.wait_for_outcomes(|user| user.required_holder == Some(holder)).await;
    }

    /// Waits until the commits that were submitted before the call are decided.
    pub async fn wait_for_submitted_commits(&self) {
        self.wait_for_outcomes(|user| user.has_submitted_commit).await;
    }

    async fn wait_for_outcomes(&self, is_awaited: impl Fn(&SlotUser) -> bool) {
        let get_sequence = |user: &Option<SlotUser>| Some(user.as_ref().filter(|user| is_awaited(user))?.sequence);
        let sequences: Vec<_> = self.slots.lock().users.iter().map(get_sequence).collect();
        for (index, sequence) in sequences.into_iter().enumerate().filter(|(_, sequence)| sequence.is_some()) {
            while get_sequence(&self.slots.lock().users[index]) == sequence {
                tokio::time::sleep(OUTCOME_POLL_INTERVAL).await;
            }
        }
    }

    /// Returns each open transaction with the process that runs it.
    pub fn list_transactions(&self) -> Vec<(TransactionId, i32)> {
        self.collect_transactions(|id, user| Some((id, user.pid)))
    }

    /// Returns each with a number that stays the same for as long as its waits are exposed without a break.
    pub fn list_exposed_transactions(&self) -> BTreeMap<TransactionId, u64> {
        self.collect_transactions(|id, user| user.are_waits_exposed.then_some((id, user.exposure_number)))
    }

    fn collect_transactions<T, C: FromIterator<T>>(&self, select: impl Fn(TransactionId, &SlotUser) -> Option<T>) -> C {
        let (session, pool) = (self.get_id(), self.slots.lock());
        let users = (0..).zip(&pool.users).filter_map(|(slot, user)| Some((slot, user.as_ref()?)));
        users
            .filter_map(|(slot, user)| select(TransactionId { session, slot, sequence: user.sequence }, user))
            .collect()
    }

    pub fn begin_transaction(&self, slot: &mut Slot) -> TransactionId {
        slot.last_sequence += 1;
        self.get_last_transaction(slot)
    }

    fn get_last_transaction(&self, slot: &Slot) -> TransactionId {
        TransactionId { session: self.get_id(), slot: slot.index, sequence: slot.last_sequence }
    }

    /// Keeps the session open, or opens a new one after a fence. Transactions of the old session then fail.
    pub async fn renew(&self, router: &Router) -> Result<()> {
        let heartbeat = SessionHeartbeat(self.get_id());
        match self.log.call_leader(&heartbeat).await {
            Ok(position) => router.advance_to(&position).await,
            Err(error) if error.kind == ErrorKind::SessionFenced => {
                let _guard = self.replacement_lock.lock().await;
                if self.get_id() != heartbeat.0 {
                    return Ok(());
                }
                self.check_is_not_replaced().await?;
                tracing::warn!(%error, "opening a new session");
                self.register().await
            }
            Err(error) => Err(error),
        }
    }

    /// Fails while a later process of the same compute node and address has a session. DDL reaches only one process of a name.
    async fn check_is_not_replaced(&self) -> Result<()> {
        if get_node_name(&self.name) == self.name {
            return Ok(());
        }
        let sessions = self.log.call_leader(&GetControlState).await?.sessions;
        if sessions.range(self.get_id()..).any(|(_, session)| session.client_name == self.name) {
            return Err(error!(Unavailable, "a later process runs as {}; stop one of the two", self.name));
        }
        Ok(())
    }

    pub async fn send_heartbeats(self: Arc<Self>, router: Arc<Router>) {
        loop {
            self.backup_heartbeat.record_heartbeat(SessionHeartbeat(self.get_id()));
            if let Err(error) = self.renew(&router).await {
                tracing::warn!(%error, "session heartbeat failed");
            }
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }
}
