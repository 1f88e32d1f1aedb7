//! Runs on each connection's task: turns the submissions that a client wrote together into one block for the driver.

use std::sync::Arc;
use std::time::Instant;

use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use waterline_protocol::log::{LogRequest, SubmitResponse};
use waterline_protocol::marks::Receipt;
use waterline_protocol::transport::Responder;
use waterline_types::{Record, WriteBatch};

use crate::node::{Attempt, Submissions};

/// Further requests are answered with `Unavailable`, and their senders repeat them.
const MAX_QUEUED_REQUEST_COUNT: usize = 65_536;
/// The same for the row data of bulk writes. One record counts for at most half of it.
const MAX_QUEUED_WRITE_KIB: usize = 64 << 10;
const MIN_BULK_WRITE_KIB: usize = 128;
/// A block ends at either limit. Its first record waits for the decoding of its last, and any of them keeps all in memory.
const MAX_BLOCK_RECORD_COUNT: usize = 128;
const MAX_BLOCK_BYTES: usize = 64 << 10;

pub(super) enum SubmitResponder {
    Plain(Responder<SubmitResponse>),
    Conditional(Responder<Receipt>),
}

/// With the arrival time of the submission's block.
pub(super) type SubmitToken = (SubmitResponder, Instant);

#[allow(clippy::large_enum_variant)]
pub(super) enum Input {
    Submissions(Submissions<SubmitToken>),
    /// Requests that add or release marks, which are as frequent as submissions.
    MarkRequests(Vec<LogRequest>),
    /// Any other.
    Request(LogRequest),
}

impl Input {
    pub fn get_request_count(&self) -> usize {
        match self {
            Self::Submissions(submissions) => submissions.get_record_count(),
            Self::MarkRequests(requests) => requests.len(),
            Self::Request(_) => 1,
        }
    }
}

pub(super) struct QueuedInput {
    pub input: Input,
    _request_permits: OwnedSemaphorePermit,
    /// One for each whole KiB of a bulk write.
    _write_permits: Option<OwnedSemaphorePermit>,
}

/// The sending side of the driver's bounded queue.
#[derive(Clone)]
pub(super) struct InputQueue {
    sender: UnboundedSender<QueuedInput>,
    request_permits: Arc<Semaphore>,
    write_permits: Arc<Semaphore>,
}

impl InputQueue {
    pub fn new(sender: UnboundedSender<QueuedInput>) -> Self {
        let [request_permits, write_permits] =
            [MAX_QUEUED_REQUEST_COUNT, MAX_QUEUED_WRITE_KIB].map(|count| Arc::new(Semaphore::new(count)));
        Self { sender, request_permits, write_permits }
    }

    /// Drops `input` if the queue has no room, which replies `Unavailable`.
    fn push_input(&self, input: Input, bulk_write_kib: Option<usize>) {
        let acquire = |permits: &Arc<Semaphore>, count: usize| permits.clone().try_acquire_many_owned(count as u32);
        if let Ok(_request_permits) = acquire(&self.request_permits, input.get_request_count())
            && let Ok(_write_permits) = bulk_write_kib.map(|count| acquire(&self.write_permits, count)).transpose()
        {
            drop(self.sender.send(QueuedInput { input, _request_permits, _write_permits }));
        }
    }
}

/// Keeps the order of one connection's requests, except that a block overtakes the marks that arrived with it.
pub(super) struct Intake {
    queue: InputQueue,
    /// With its arrival time.
    open_block: Option<(Submissions<SubmitToken>, Instant)>,
    mark_requests: Vec<LogRequest>,
}

impl Intake {
    pub fn new(queue: InputQueue) -> Self {
        Self { queue, open_block: None, mark_requests: Vec::new() }
    }

    /// A submission is held until [`Self::flush_block`], another request or a full block.
    pub fn push_request(&mut self, request: LogRequest) {
        match request {
            LogRequest::Submit(submit, responder) => self.push_record(responder, submit.0, Attempt::Repeated),
            LogRequest::SubmitOnce(submit, responder) => self.push_record(responder, submit.0, Attempt::First),
            LogRequest::SubmitConditional(request, responder) => {
                self.push_submission(get_size_kib(&request.commit.writes), |submissions, arrival_time| {
                    submissions.push_conditional((SubmitResponder::Conditional(responder), arrival_time), request);
                });
            }
            LogRequest::MarkRows(..) | LogRequest::ReleaseMarks(..) => {
                self.mark_requests.push(request);
                if self.mark_requests.len() >= MAX_BLOCK_RECORD_COUNT {
                    self.flush_block();
                }
            }
            request => {
                self.flush_block();
                self.queue.push_input(Input::Request(request), None);
            }
        }
    }

    fn push_record(&mut self, responder: Responder<SubmitResponse>, record: Record, attempt: Attempt) {
        self.push_submission(record.get_writes().map_or(0, get_size_kib), |submissions, arrival_time| {
            submissions.push_record((SubmitResponder::Plain(responder), arrival_time), record, attempt);
        });
    }

    fn push_submission(&mut self, size_kib: usize, push: impl FnOnce(&mut Submissions<SubmitToken>, Instant)) {
        if size_kib >= MIN_BULK_WRITE_KIB {
            self.flush_block();
            let mut submissions = Submissions::default();
            push(&mut submissions, Instant::now());
            return self
                .queue
                .push_input(Input::Submissions(submissions), Some(size_kib.min(MAX_QUEUED_WRITE_KIB / 2)));
        }
        let (submissions, arrival_time) =
            self.open_block.get_or_insert_with(|| (Submissions::default(), Instant::now()));
        push(submissions, *arrival_time);
        if submissions.get_record_count() >= MAX_BLOCK_RECORD_COUNT || submissions.get_byte_count() >= MAX_BLOCK_BYTES {
            self.flush_block();
        }
    }

    pub fn flush_block(&mut self) {
        if let Some((submissions, _)) = self.open_block.take() {
            self.queue.push_input(Input::Submissions(submissions), None);
        }
        if !self.mark_requests.is_empty() {
            self.queue.push_input(Input::MarkRequests(std::mem::take(&mut self.mark_requests)), None);
        }
    }
}

fn get_size_kib(writes: &WriteBatch) -> usize {
    writes.as_bytes().len() >> 10
}
