//! Distinguishes a saturated store from one that is down.
//!
//! **Invariant.** A wait outlasts its timeout only while the store keeps answering other requests, and ends after
//! [`MAX_SATURATED_WAIT`] in any case. So an outage still becomes an error within the timeout.

use std::pin::Pin;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

/// A store that has answered nothing for this long is not considered saturated.
pub(super) const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// A store that is only slow answers within a request's timeout, also if it gets one request at a time.
const MAX_ANSWER_INTERVAL: Duration = super::DEFAULT_LIMITS.read_timeout;
pub(super) const MAX_SATURATED_WAIT: Duration = Duration::from_secs(60);

/// Returns `None` once `timeout` has elapsed and `count_answers` has not changed for [`MAX_ANSWER_INTERVAL`].
pub(crate) async fn wait_while_store_answers<T>(
    timeout: Duration,
    count_answers: impl Fn() -> u64,
    mut future: Pin<&mut impl Future<Output = T>>,
) -> Option<T> {
    let start_time = Instant::now();
    let (mut check_time, mut previous_count) = (start_time + timeout.saturating_sub(MAX_ANSWER_INTERVAL), None);
    loop {
        if let Ok(output) = timeout_at(check_time, &mut future).await {
            return Some(output);
        }
        let answer_count = count_answers();
        if previous_count.replace(answer_count) == Some(answer_count)
            || check_time >= start_time + MAX_SATURATED_WAIT.max(timeout)
        {
            return None;
        }
        check_time = Instant::now() + MAX_ANSWER_INTERVAL;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;

    use tokio::sync::Notify;

    use super::*;

    #[tokio::test]
    async fn wait_outlasts_its_timeout_only_while_answers_arrive() {
        let (first_reply, second_reply) = (Notify::new(), Notify::new());
        let answer_count = Cell::new(0);
        // The second check is at the timeout, and the reply follows it.
        let count_answers = || {
            if answer_count.replace(answer_count.get() + 1) == 1 {
                first_reply.notify_one();
            }
            answer_count.get()
        };
        let (first_wait, second_wait) = (pin!(first_reply.notified()), pin!(second_reply.notified()));
        let results = tokio::join!(
            wait_while_store_answers(PROGRESS_INTERVAL, count_answers, first_wait),
            wait_while_store_answers(PROGRESS_INTERVAL, || 0, second_wait),
        );
        assert_eq!(results, (Some(()), None));
    }
}
