//! Waits for admission or a backend, and decides whether that time counts against `statement_timeout`.
//!
//! A batch can fail in such a queue only together with the rest of its pipeline (`refusal`).
//!
//! **Invariant.** `statement_timeout` ends the wait of a pipeline only once the gateway has read to the end of its input. A longer
//! pipeline stays in the queue, and its statement gets the whole timeout when it starts, as in PostgreSQL. The same condition applies
//! to the error for backends that idle sessions hold.

use std::pin::pin;

use futures::FutureExt;
use tokio::io::AsyncReadExt;
use tokio::time::Instant;
use waterline_ipc::dispatch::{BatchKind, INPUT_PAUSE};
use waterline_ipc::get_monotonic_ns;

use super::attempt::Execution;
use super::batch::Batch;
use super::signals::{Deadline, Interruption};
use super::{PooledSession, READ_BYTES};
use crate::frontend::wire::iter_messages;

/// Beyond this much unprocessed input, the socket's flow control stops the client.
const MAX_READ_AHEAD_BYTES: usize = 1024 * 1024;

impl PooledSession {
    pub(super) async fn wait_for_capacity<T>(
        &mut self,
        execution: &mut Execution,
        queue_deadline: Option<Deadline>,
        wait: impl Future<Output = T>,
    ) -> Result<T, Interruption> {
        let mut early_deadline = self.statement_deadline;
        let mut exhaustion = pin!(self.scheduler.held_backends.wait_for_exhaustion().fuse());
        let (mut wait, mut is_input_closed) = (pin!(wait), false);
        let value = loop {
            let is_input_full = self.input.len() >= MAX_READ_AHEAD_BYTES;
            let can_time_out = !(is_input_full && self.has_pipelined_input(&execution.batch));
            let deadline = queue_deadline.into_iter().chain(early_deadline.filter(|_| can_time_out)).min();
            let should_read = early_deadline.is_some() && !is_input_full && !is_input_closed;
            self.input.reserve(if should_read { READ_BYTES } else { 0 });
            tokio::select! {
                biased;
                value = &mut wait => break value,
                () = &mut exhaustion => early_deadline = early_deadline.into_iter().chain(Deadline::for_exhaustion()).min(),
                result = self.client.stream.read_buf(&mut self.input), if should_read => match result {
                    Ok(1..) => early_deadline.iter_mut().for_each(|each| each.postpone_to(Instant::now() + INPUT_PAUSE)),
                    // The next read ends the session, after the batches that have arrived.
                    Ok(0) | Err(_) => is_input_closed = true,
                },
                interruption = self.signals.wait_for_interruption(deadline) => return Err(interruption),
            }
        };
        if self.statement_deadline.is_some() && !execution.has_run && self.has_pipelined_input(&execution.batch) {
            self.start_statement_timer(&execution.batch);
            execution.arrival_time_ns = get_monotonic_ns();
        }
        Ok(value)
    }

    /// Returns whether the input continues after the end of `batch`.
    fn has_pipelined_input(&self, batch: &Batch) -> bool {
        if batch.kind != BatchKind::Streamed {
            return !self.input.is_empty();
        }
        iter_messages(&self.input).skip_while(|message| message.tag != b'S').nth(1).is_some()
    }
}
