//! The client's session in the log, and the slots that its transactions run in.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use waterline_protocol::LogClient;
use waterline_protocol::log::{HEARTBEAT_INTERVAL, SessionHeartbeat};
use waterline_protocol::log_client::BackupHeartbeat;
use waterline_types::{ErrorKind, Record, Result, SessionId, TransactionId};

use super::Router;

pub(crate) struct Session {
    log: Arc<LogClient>,
    backup_heartbeat: BackupHeartbeat<SessionHeartbeat>,
    name: String,
    id: AtomicU64,
    slots: Mutex<SlotPool>,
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
}

/// A slot may start a transaction only when its last one is decided or was never submitted.
pub(crate) struct Slot {
    index: u32,
    last_sequence: u64,
}

impl Session {
    pub async fn open(log: Arc<LogClient>, name: &str) -> Result<Self> {
        let backup_heartbeat = BackupHeartbeat::spawn_thread(&log)?;
        let session = Self { log, backup_heartbeat, name: name.into(), id: AtomicU64::new(0), slots: Mutex::default() };
        session.register().await?;
        Ok(session)
    }

    async fn register(&self) -> Result<()> {
        let receipt = self.log.submit(Record::OpenSession { client_name: self.name.clone() }).await?;
        self.id.store(receipt.lsn.0, Ordering::Relaxed);
        Ok(())
    }

    pub fn get_id(&self) -> SessionId {
        SessionId(self.id.load(Ordering::Relaxed))
    }

    pub fn acquire_slot(&self, pid: i32) -> Slot {
        let mut pool = self.slots.lock();
        let slot = pool.free_slots.pop().unwrap_or_else(|| {
            pool.users.push(None);
            Slot { index: pool.users.len() as u32 - 1, last_sequence: 0 }
        });
        pool.users[slot.index as usize] = Some(SlotUser { sequence: slot.last_sequence + 1, pid });
        slot
    }

    pub fn release_slot(&self, slot: Slot) {
        let mut pool = self.slots.lock();
        pool.users[slot.index as usize] = None;
        pool.free_slots.push(slot);
    }

    /// Once the slot's transaction has left a process, a wait of that process for it is no deadlock.
    pub fn set_slot_process(&self, slot: &Slot, pid: i32) {
        if let Some(user) = &mut self.slots.lock().users[slot.index as usize] {
            user.pid = pid;
        }
    }

    /// Returns each open transaction with the process that runs it.
    pub fn list_transactions(&self) -> Vec<(TransactionId, i32)> {
        let (session, pool) = (self.get_id(), self.slots.lock());
        let users = (0..).zip(&pool.users).filter_map(|(slot, user)| Some((slot, user.as_ref()?)));
        users.map(|(slot, &SlotUser { sequence, pid })| (TransactionId { session, slot, sequence }, pid)).collect()
    }

    pub fn begin_transaction(&self, slot: &mut Slot) -> TransactionId {
        slot.last_sequence += 1;
        TransactionId { session: self.get_id(), slot: slot.index, sequence: slot.last_sequence }
    }

    /// Keeps the session open, and opens a new one after a fence. Transactions of the old session then fail.
    pub async fn send_heartbeats(self: Arc<Self>, router: Arc<Router>) {
        loop {
            let heartbeat = SessionHeartbeat(self.get_id());
            self.backup_heartbeat.record_heartbeat(heartbeat);
            let result = match self.log.call_leader(&heartbeat).await {
                Ok(position) => router.advance_to(&position).await,
                Err(error) if error.kind == ErrorKind::SessionFenced => {
                    tracing::warn!(%error, "opening a new session");
                    self.register().await
                }
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                tracing::warn!(%error, "session heartbeat failed");
            }
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }
}
