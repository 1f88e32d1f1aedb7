//! The share of a process's memory for large records that the log has not confirmed.
//!
//! A transaction reserves a record's bytes before it sends the record. A reservation expires unless a submission takes
//! it, and a submission waits only for the log. So no wait for a reservation depends on a lock or on a client.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;
use waterline_columnar::ENCODED_ROW_COPY_COUNT;
use waterline_protocol::{ClusterConfig, NodeConfig, Role};
use waterline_types::{Result, error};

use super::Channel;
use super::background::MAX_UNCONFIRMED_INTENTS;
use crate::request::Reply;

const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_CAPACITY_BYTES: u64 = 8 << 20;
/// A node with a smaller budget may exceed it anyway.
const MIN_KEPT_BUDGET_BYTES: u64 = 512 << 20;
/// The memory of a node without any data.
const IDLE_NODE_BYTES: u64 = 64 << 20;
/// How many copies of a row exist at once on a node that passes it on or stores it.
const FORWARDED_ROW_COPY_COUNT: u64 = 5;

/// A permit stands for one KiB.
pub(crate) struct WriteLimits {
    permits: Arc<Semaphore>,
    /// The log cannot be truncated until a transaction with intents ends, and it delays the first records of others. So
    /// first records take at most half of `permits`, and only one at a time queues for them.
    first_record_permits: Arc<Semaphore>,
    first_record_queue: tokio::sync::Mutex<()>,
    max_record_kib: u64,
    config: ClusterConfig,
}

pub(super) struct WritePermit {
    _permits: [Option<OwnedSemaphorePermit>; 2],
}

pub(super) struct WriteReservation {
    permit: Weak<WritePermit>,
    /// Owns the permit.
    _expiry_task: AbortOnDropHandle<()>,
}

impl WriteLimits {
    pub fn new(config: &ClusterConfig, capacity_bytes: u64) -> Self {
        let capacity_kib = capacity_bytes.max(MIN_CAPACITY_BYTES) >> 10;
        Self {
            permits: Arc::new(Semaphore::new(capacity_kib as usize)),
            first_record_permits: Arc::new(Semaphore::new(capacity_kib as usize / 2)),
            first_record_queue: tokio::sync::Mutex::default(),
            max_record_kib: capacity_kib / 2,
            config: config.clone(),
        }
    }

    /// A committed row that exhausted a node's memory would do so again after each restart.
    pub(super) fn check_row_size(&self, byte_count: u64) -> Result<Reply> {
        let compute_limit = |node: &NodeConfig| {
            let copy_count = match node.role {
                Role::Transcoder | Role::Compactor => ENCODED_ROW_COPY_COUNT as u64,
                Role::Log | Role::Pageserver | Role::Compute => FORWARDED_ROW_COPY_COUNT,
                _ => return None,
            };
            let free_bytes = node.memory_budget.as_u64().max(MIN_KEPT_BUDGET_BYTES) - IDLE_NODE_BYTES;
            Some((free_bytes / copy_count, node.name.clone()))
        };
        match self.config.with_current(|config| config.nodes.iter().filter_map(compute_limit).min()) {
            Some((limit, name)) if byte_count > limit => Err(error!(
                LimitExceeded,
                "row of {byte_count} bytes exceeds the limit of {limit}, which follows from the memory_budget of {name}"
            )),
            _ => Ok(Reply::Done),
        }
    }

    async fn acquire_permit(&self, byte_count: u64, is_first_record: bool) -> WritePermit {
        let size_kib = byte_count.div_ceil(1024).min(self.max_record_kib) as u32;
        let (mut first_record_permit, mut _queue_guard) = (None, None);
        if is_first_record {
            _queue_guard = Some(self.first_record_queue.lock().await);
            first_record_permit = self.first_record_permits.clone().acquire_many_owned(size_kib).await.ok();
        }
        WritePermit { _permits: [first_record_permit, self.permits.clone().acquire_many_owned(size_kib).await.ok()] }
    }
}

impl Channel {
    /// Waits until the process has room for the transaction's next record. Fails in an outage of the log.
    pub(super) async fn reserve_write_memory(&mut self, byte_count: u64) -> Result<Reply> {
        self.write_reservation = None;
        let mut is_first_record = true;
        if let Some(transaction) = &mut self.open_transaction {
            // The records after a delayed first one would take the room of transactions that the log admits.
            let max_count = if transaction.intent_count == 1 { 0 } else { MAX_UNCONFIRMED_INTENTS - 1 };
            transaction.background.wait_for_intents(max_count).await?;
            is_first_record = transaction.intent_count == 0;
        }
        let permit = tokio::select! {
            biased;
            permit = self.client.0.write_limits.acquire_permit(byte_count, is_first_record) => Arc::new(permit),
            error = self.client.detect_log_outage() => return Err(error),
        };
        self.write_reservation = Some(WriteReservation {
            permit: Arc::downgrade(&permit),
            _expiry_task: AbortOnDropHandle::new(self.client.0.runtime.spawn(async move {
                tokio::time::sleep(RESERVATION_TIMEOUT).await;
                drop(permit);
            })),
        });
        Ok(Reply::Done)
    }

    /// The caller holds the result until the log has answered.
    pub(super) fn take_write_permit(&mut self) -> Option<Arc<WritePermit>> {
        self.write_reservation.take()?.permit.upgrade()
    }
}
