//! One pooled PostgreSQL process.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use waterline_client::gateway::BackendLink;
use waterline_ipc::dispatch::{Instruction, Settings};
use waterline_types::Result;

use super::Reserve;
use super::queue::OwnedQueue;
use super::slots::Slot;
use crate::frontend::BackendKey;
use crate::frontend::wire::FLUSH_MESSAGE;

/// Dropping it ends the process.
pub struct Backend {
    pub socket: UnixStream,
    pub link: BackendLink,
    pub queue: OwnedQueue,
    pub key: BackendKey,
    pub(super) slot: Slot,
    /// See `PoolManager::acquire_reserve_backend`.
    pub reserve: Option<Reserve>,
    pub activity: Arc<Activity>,
    pub settings: Arc<Settings>,
    /// Its pool's, if it did not start with the same defaults.
    pub pending_login_state: Option<Bytes>,
    /// The number of the session whose batch it ran last.
    pub session_number: i32,
    /// The Parse message of its unnamed statement, which is empty if it is not known.
    pub unnamed_statement: Option<Bytes>,
    /// It has not completed its last batch.
    pub is_running: bool,
    /// A signal, or the end of its socket, may still be on its way, and must not reach another session.
    pub was_signaled: bool,
}

/// Tells the pool's manager whether a backend is likely to be using a core.
#[derive(Default)]
pub struct Activity {
    /// Odd while the backend executes. It does not while it waits for the gateway.
    step_count: AtomicU64,
}

impl Activity {
    pub fn set_executing(&self, is_executing: bool) {
        let count = self.step_count.load(Ordering::Relaxed);
        self.step_count.store((count | 1) + 1 + u64::from(is_executing), Ordering::Relaxed);
    }

    /// Returns a number that identifies the step that the backend is executing, if any.
    pub(super) fn get_executing_step(&self) -> Option<u64> {
        Some(self.step_count.load(Ordering::Relaxed)).filter(|count| count % 2 == 1)
    }
}

impl Backend {
    pub async fn send_instruction(&mut self, instruction: &Instruction) -> Result<()> {
        self.activity.set_executing(true);
        if self.link.claim_backend() {
            self.socket.write_all(FLUSH_MESSAGE).await?;
        }
        self.link.send_message(instruction).await
    }
}
