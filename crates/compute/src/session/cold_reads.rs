//! Decides whether a backend's slow request for rows may wait with that backend. See `cold_waits`.

use std::hash::{BuildHasher, Hasher};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use waterline_client::request::{Reply, Request};
use waterline_types::{Result, TableId, error};

use super::PooledSession;
use super::attempt::Execution;
use super::batch::Batch;
use super::exchange::Exchange;
use super::signals::{Deadline, Interruption};
use super::state::PortableState;
use crate::cold_waits::{SLOW_REQUEST_DURATION, Turn};

/// Each repeats the batch's earlier work. A batch that needs more counts as one that cannot be repeated.
const MAX_RELEASE_COUNT: u8 = 8;
const MAX_KEY_COUNT: usize = 256;
const BLOCKING_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ColdReads {
    /// The rows to read before the next attempt.
    keys: Vec<(TableId, Bytes)>,
    release_count: u8,
    turn: Option<Turn>,
}

impl ColdReads {
    pub fn is_waiting(&self) -> bool {
        !self.keys.is_empty()
    }
}

fn hash_statements(batch: &Batch, state: &PortableState) -> u64 {
    let mut hasher = foldhash::quality::FixedState::default().build_hasher();
    let calls = batch.iter_calls(|name| state.get_statement_text(name));
    calls.for_each(|call| call.iter_template_parts().for_each(|part| hasher.write(part)));
    hasher.finish()
}

/// Returns the rows of `request`, if its attempt can be discarded while it waits. In a block a lock would outlast the attempt.
fn iter_repeatable_keys(request: &Request, is_in_block: bool) -> Option<impl Iterator<Item = (TableId, &Bytes)>> {
    let (read, locks) = match request {
        Request::Read { table, keys, is_speculative: true, .. } => (Some((*table, keys)), None),
        Request::LockInSpeculation(_, locks) if !is_in_block => (None, Some(locks)),
        Request::Lock(locks) if locks.is_speculative && !is_in_block => (None, Some(locks)),
        _ => return None,
    };
    let read_keys = read.into_iter().flat_map(|(table, keys)| keys.iter().map(move |key| (table, key)));
    let locked_keys = locks.into_iter().flat_map(|locks| {
        let targets = locks.targets.iter().map(|target| (target.table, &target.key));
        targets.chain(locks.checks.iter().map(|(table, key)| (*table, key)))
    });
    Some(read_keys.chain(locked_keys))
}

impl Exchange<'_> {
    /// Returns the reply for the backend.
    pub(super) async fn execute_request(&mut self, request: Request) -> Result<Reply> {
        let can_block = match request {
            Request::Lock(_) | Request::LockInSpeculation(..) => true,
            Request::Read { .. }
            | Request::GetPositionAndRead(_)
            | Request::OpenScans { .. }
            | Request::ContinueScan(_) => false,
            _ => return self.backend.link.execute_request(self.channel, request).await,
        };
        let (scheduler, pid, start_time) = (self.scheduler, self.backend.key.pid, Instant::now());
        let waits = &scheduler.cold_waits;
        let (keys, statement_hash) = {
            let keys = iter_repeatable_keys(&request, self.state.is_in_transaction)
                .filter(|_| self.execution.cold_reads.release_count < MAX_RELEASE_COUNT);
            match keys {
                _ if !waits.is_active() => (Vec::new(), None),
                Some(keys) => (keys.take(MAX_KEY_COUNT).map(|(table, key)| (table, key.clone())).collect(), None),
                None => (Vec::new(), Some(hash_statements(&self.execution.batch, self.state))),
            }
        };
        let mut guard = None;
        let wait_for_release = async {
            sleep(SLOW_REQUEST_DURATION).await;
            // A wait for a lock must not count, because its holder may be waiting for a turn.
            while !can_block || !scheduler.gateway.client.is_process_blocked(pid, start_time).await {
                if guard.is_none() && !keys.is_empty() && waits.should_release_backend() {
                    return;
                }
                guard.get_or_insert_with(|| waits.register_wait(statement_hash));
                sleep(BLOCKING_POLL_INTERVAL).await;
            }
            guard = None;
            std::future::pending().await
        };
        let reply = tokio::select! {
            biased;
            reply = self.execute_row_request(request) => Some(reply),
            () = wait_for_release => None,
        };
        let Some(reply) = reply else {
            metrics::counter!("waterline_compute_released_cold_waits_total").increment(1);
            self.execution.release_row_queue();
            self.execution.cold_reads.keys = keys;
            self.execution.cold_reads.release_count += 1;
            return Err(error!(SerializationFailure, "the batch will wait for a cold read without a backend"));
        };
        match &reply {
            Ok(Reply::PositionAndRead(_, read)) if guard.is_some() || read.is_err() => waits.record_result(read),
            _ if guard.is_some() || reply.is_err() => waits.record_result(&reply),
            _ => {}
        }
        reply
    }
}

impl PooledSession {
    /// Returns whether the next attempt must call [`Self::wait_for_cold_reads`].
    pub(super) fn may_wait_for_cold_reads(&self, execution: &Execution) -> bool {
        execution.cold_reads.is_waiting() || self.scheduler.cold_waits.is_active() && self.backend.is_none()
    }

    /// Reads the rows that the last attempt waited for, which page servers then cache, or else waits for the batch's turn.
    pub(super) async fn wait_for_cold_reads(
        &mut self,
        execution: &mut Execution,
        deadline: Option<Deadline>,
    ) -> Result<(), Interruption> {
        let (waits, client) = (&self.scheduler.cold_waits, &self.scheduler.gateway.client);
        let reads = &mut execution.cold_reads;
        reads.turn = None;
        if reads.is_waiting() {
            let _guard = waits.register_queued_batch();
            let read_rows = async {
                let lsn = client.fetch_read_position().await?.lsn;
                let read_table = async |rows: &[(TableId, Bytes)]| {
                    let keys: Vec<_> = rows.iter().map(|(_, key)| key.clone()).collect();
                    client.read_leading_rows(rows[0].0, &keys, lsn).await.map(drop)
                };
                try_join_all(reads.keys.chunk_by(|left, right| left.0 == right.0).map(read_table).collect::<Vec<_>>())
                    .await
            };
            let result = self.wait_in_queue(deadline, read_rows).await?;
            waits.record_result(&result);
            // The next attempt reports the error, if it still needs the rows.
            reads.release_count = if result.is_ok() { reads.release_count } else { MAX_RELEASE_COUNT };
            reads.keys.clear();
        } else if waits.needs_turn(hash_statements(&execution.batch, &self.state)) {
            reads.turn = Some(self.wait_in_queue(deadline, waits.wait_for_turn()).await?);
        }
        Ok(())
    }
}
