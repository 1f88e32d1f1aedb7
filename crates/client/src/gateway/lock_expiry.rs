//! Ends the tentative locks of a backend that stalls, because PostgreSQL has no hook in a wait or a computation.
//!
//! **Invariant.** The backend marks a lock and then reads the expiry flag. The gateway sets that flag and then reads the
//! marks. So the gateway keeps each lock that the backend relies on.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use waterline_protocol::page::LockTarget;
use waterline_types::ErrorKind;

use super::stream::Endpoint;
use crate::request::{MAX_TENTATIVE_LOCK_COUNT, NUMBERS_PER_LOCK_REQUEST, Request};
use crate::{Channel, WaitPolicy};

/// Exceeds the age at which a running backend confirms its locks itself.
const EXPIRY_TIMEOUT: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MARKS_PER_WORD: usize = u64::BITS as usize;
pub(super) const LOCK_MARK_WORDS: usize = 1 + MAX_TENTATIVE_LOCK_COUNT / MARKS_PER_WORD;

/// The expiry flag, and then one bit for each tentative lock that a call has asked for.
#[derive(Clone, Copy)]
pub(super) struct LockMarks<'a>(pub &'a [AtomicU64]);

impl LockMarks<'_> {
    /// See `Storage::use_tentative_lock`.
    pub fn use_lock(self, index: usize, is_kept: bool) -> bool {
        if is_kept {
            self.0[1 + index / MARKS_PER_WORD].fetch_or(1 << (index % MARKS_PER_WORD), Ordering::SeqCst);
        }
        self.0[0].load(Ordering::SeqCst) == 0
    }

    /// Returns the locks that have no mark.
    fn expire_locks(self, locks: &[LockTarget]) -> Vec<LockTarget> {
        self.0[0].store(1, Ordering::SeqCst);
        let is_marked = |index: usize| {
            self.0[1 + index / MARKS_PER_WORD].load(Ordering::SeqCst) & (1 << (index % MARKS_PER_WORD)) != 0
        };
        locks.iter().enumerate().filter(|&(index, _)| !is_marked(index)).map(|(_, lock)| lock.clone()).collect()
    }

    /// The backend must be waiting for a reply.
    fn clear_marks(self, lock_count: usize) {
        self.0[..1 + lock_count.div_ceil(MARKS_PER_WORD)].iter().for_each(|word| word.store(0, Ordering::SeqCst));
    }
}

/// What a request does to the tentative locks.
pub(super) enum LockChange {
    Addition { first_index: usize, request_number: u32, locks: Vec<LockTarget> },
    Confirmation,
    Release,
}

struct Timer {
    first_request_number: u32,
    last_request_number: u32,
    deadline: Instant,
    _task: Option<AbortOnDropHandle<()>>,
}

#[derive(Default)]
pub(super) struct LockExpiry {
    /// By index. A timer reads the marks under this mutex, and keeps every lock once the list is empty.
    locks: Arc<Mutex<Vec<LockTarget>>>,
    /// Bounds the indexes of the marks that are set.
    marked_lock_count: usize,
    timer: Option<Timer>,
}

impl LockExpiry {
    #[inline]
    pub fn get_change(&self, request: &Request) -> Option<LockChange> {
        match (request, &self.timer) {
            (Request::Lock(request), _) => {
                let WaitPolicy::Tentative { first_index } = request.wait_policy else { return None };
                let locks = request.targets.clone();
                Some(LockChange::Addition { first_index, request_number: request.request_number, locks })
            }
            (Request::ConfirmLocks { .. } | Request::Rollback, Some(_)) => Some(LockChange::Confirmation),
            (Request::Release(numbers), Some(timer)) => {
                numbers.contains(&timer.first_request_number).then_some(LockChange::Release)
            }
            _ => None,
        }
    }

    /// Must run between the request and its reply.
    pub fn apply_change(&mut self, change: LockChange, is_success: bool, channel: &Channel, endpoint: &Arc<Endpoint>) {
        match change {
            LockChange::Addition { first_index, request_number, locks } => {
                if first_index == 0 {
                    self.end_timer();
                    endpoint.mailbox.get_lock_marks().clear_marks(self.marked_lock_count);
                }
                self.marked_lock_count = first_index + locks.len();
                self.locks.lock().extend(locks);
                let timer = self.timer.get_or_insert_with(|| Timer {
                    first_request_number: request_number,
                    last_request_number: 0,
                    deadline: Instant::now() + EXPIRY_TIMEOUT,
                    _task: None,
                });
                timer.last_request_number = request_number + NUMBERS_PER_LOCK_REQUEST - 1;
                self.start_timer(channel, endpoint);
            }
            _ if is_success => self.end_timer(),
            LockChange::Confirmation => {}
            // The backend has forgotten these locks, and may take the same keys again.
            LockChange::Release => {
                self.locks.lock().clear();
                self.start_timer(channel, endpoint);
            }
        }
    }

    fn end_timer(&mut self) {
        self.timer = None;
        std::mem::take(&mut self.locks).lock().clear();
    }

    fn start_timer(&mut self, channel: &Channel, endpoint: &Arc<Endpoint>) {
        let (Some(timer), Some(confirmer)) = (&mut self.timer, channel.create_lock_confirmer()) else { return };
        let (deadline, last_request_number) = (timer.deadline, timer.last_request_number);
        let (locks, endpoint) = (self.locks.clone(), endpoint.clone());
        timer._task = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            sleep_until(deadline).await;
            let unused_locks = endpoint.mailbox.get_lock_marks().expire_locks(&locks.lock());
            while (confirmer.confirm_locks(last_request_number, &unused_locks).await)
                .is_err_and(|error| matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Overloaded))
            {
                sleep(RETRY_INTERVAL).await;
            }
        })));
    }
}
