//! Answers BEGIN without a backend. The block gets one with its first statement, and keeps the time of its BEGIN.
//!
//! The gateway parses no SQL. It repeats the reply that a backend gave this session for the same bytes.

use std::sync::LazyLock;

use bytes::Bytes;
use metrics::Counter;
use waterline_client::gateway::dispatch::{BatchKind, Completion, DeferredBegin};

use super::PooledSession;
use super::batch::Batch;
use crate::frontend::wire::iter_messages;

const MAX_BATCH_BYTES: usize = 256;
/// A client may prepare BEGIN under several names.
const MAX_KNOWN_COUNT: usize = 8;

static DEFERRED_BEGINS: LazyLock<Counter> =
    LazyLock::new(|| metrics::counter!("waterline_compute_deferred_begins_total"));

/// A batch whose only effects are to begin a block and to replace the unnamed statement.
pub struct KnownBegin {
    input: Box<[u8]>,
    output: Bytes,
}

fn is_lone_begin(batch: &Batch, completion: &Completion) -> bool {
    let reply_tags = || iter_messages(&completion.output).map(|message| message.tag);
    completion.has_plain_begin
        && completion.is_in_transaction
        && batch.kind != BatchKind::Streamed
        && batch.input.len() <= MAX_BATCH_BYTES
        && !batch.needs_unnamed
        && batch.names.iter().all(|(_, may_change)| !may_change)
        // A named portal would outlast the batch.
        && iter_messages(&batch.input).all(|message| message.tag != b'B' || message.body.starts_with(b"\0"))
        // The replies to Query or Execute and to Sync, after any to Parse, Bind and Describe.
        && [&b"CZ"[..], b"2CZ", b"2nCZ", b"12CZ", b"12nCZ"].iter().any(|tags| reply_tags().eq(tags.iter().copied()))
}

impl PooledSession {
    /// Must run for each valid completion.
    pub(super) fn learn_begin(&mut self, batch: &Batch, completion: &Completion) {
        if completion.can_defer_begin && is_lone_begin(batch, completion) {
            self.known_begins.retain(|known_begin| *known_begin.input != batch.input);
            self.known_begins.truncate(MAX_KNOWN_COUNT - 1);
            self.known_begins
                .insert(0, KnownBegin { input: batch.input[..].into(), output: completion.output.clone() });
        } else if !completion.can_defer_begin || !completion.statements.is_empty() {
            self.known_begins.clear();
        }
    }

    /// Returns the reply if `batch` needs no backend.
    pub(super) fn try_defer_begin(&mut self, batch: &Batch, start_time: i64) -> Option<Bytes> {
        let known_begin = self.known_begins.iter().find(|known_begin| *known_begin.input == batch.input)?;
        if self.state.needs_backend(None) {
            return None;
        }
        DEFERRED_BEGINS.increment(1);
        if let Some(statement) = self.state.get_next_unnamed_statement(batch, &[]) {
            self.state.unnamed_statement = statement;
        }
        self.state.is_in_transaction = true;
        self.state.deferred_begin = Some(DeferredBegin { start_time, is_aborted: false });
        Some(known_begin.output.clone())
    }
}
