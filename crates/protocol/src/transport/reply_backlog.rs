//! Flow control for large replies that a process receives faster than it passes them on.
//!
//! While their sum exceeds the limit, a paced connection reads no further frame after a large one. Its server then holds the
//! replies back. The pause has a timeout, so no consumer can block the connection.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

/// A smaller reply is neither counted nor followed by a pause.
const MIN_COUNTED_BYTES: usize = 256 << 10;
/// A paced connection reads at least this fast, so that the replies to its probes arrive before their timeout.
const MIN_BYTES_PER_MILLISECOND: usize = 64 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

static BACKLOG_BYTES: AtomicUsize = AtomicUsize::new(0);
static MAX_BACKLOG_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

pub fn set_reply_backlog_limit(max_bytes: usize) {
    MAX_BACKLOG_BYTES.store(max_bytes, Ordering::Relaxed);
}

/// Counts a reply in the process's backlog until it is dropped.
pub struct BacklogGuard(usize);

impl BacklogGuard {
    #[inline]
    pub fn count_reply(byte_count: usize) -> Option<Self> {
        (byte_count >= MIN_COUNTED_BYTES).then(|| {
            BACKLOG_BYTES.fetch_add(byte_count, Ordering::Relaxed);
            Self(byte_count)
        })
    }
}

impl Drop for BacklogGuard {
    fn drop(&mut self) {
        BACKLOG_BYTES.fetch_sub(self.0, Ordering::Relaxed);
    }
}

struct CountedFrame {
    frame: Bytes,
    _guard: BacklogGuard,
}

impl AsRef<[u8]> for CountedFrame {
    fn as_ref(&self) -> &[u8] {
        &self.frame
    }
}

/// Passes `frame` to `deliver_frame`, counts it until it is dropped, and pauses if the backlog exceeds its limit.
pub(super) async fn deliver_paced_frame(frame: Bytes, deliver_frame: impl FnOnce(Bytes)) {
    let Some(guard) = BacklogGuard::count_reply(frame.len()) else { return deliver_frame(frame) };
    let deadline = Instant::now() + Duration::from_millis((frame.len() / MIN_BYTES_PER_MILLISECOND) as u64);
    deliver_frame(Bytes::from_owner(CountedFrame { frame, _guard: guard }));
    while BACKLOG_BYTES.load(Ordering::Relaxed) > MAX_BACKLOG_BYTES.load(Ordering::Relaxed) && Instant::now() < deadline
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
