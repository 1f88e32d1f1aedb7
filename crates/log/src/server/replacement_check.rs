//! Delays the requests that a fence refuses, while a restore may have replaced the cluster without this process
//! noticing, because it did not run.
//!
//! It uses the system clock, since the monotonic one stops while a machine is suspended.

use std::time::{Duration, Instant, SystemTime};

use waterline_protocol::node::ReplacementMarker;

/// A longer interval between two steps of the driver is a pause.
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(1);
/// The time for which a restore waits after it has written its marker.
const MAX_OBSERVATION_AGE: Duration = Duration::from_secs(3);
/// Requests continue after this long without an answer, as they do in any outage of the object store.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct ReplacementCheck {
    step_time: SystemTime,
    /// When the process first knew a leader, or its last pause ended. The check needs a leader for the cluster's id.
    resume_time: Instant,
    has_known_leader: bool,
    is_delaying_requests: bool,
}

fn get_distance(first: SystemTime, second: SystemTime) -> Duration {
    first.duration_since(second).unwrap_or_else(|error| error.duration())
}

impl ReplacementCheck {
    pub fn new(now: Instant) -> Self {
        Self {
            step_time: SystemTime::UNIX_EPOCH,
            resume_time: now,
            has_known_leader: false,
            is_delaying_requests: false,
        }
    }

    pub fn record_step(
        &mut self,
        now: Instant,
        system_time: SystemTime,
        marker: Option<ReplacementMarker>,
        has_leader: bool,
    ) {
        if get_distance(std::mem::replace(&mut self.step_time, system_time), system_time) > MAX_STEP_INTERVAL
            || !self.has_known_leader
        {
            self.resume_time = now;
        }
        self.has_known_leader |= has_leader;
        self.is_delaying_requests = marker.is_some_and(|marker| match marker {
            ReplacementMarker::Present => true,
            ReplacementMarker::AbsentAt(time) => {
                now - self.resume_time < CHECK_TIMEOUT && get_distance(time, system_time) >= MAX_OBSERVATION_AGE
            }
        });
    }

    pub fn is_delaying_requests(&self) -> bool {
        self.is_delaying_requests
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_delays_commits_until_an_observation_or_the_timeout() {
        let start_time = Instant::now();
        let mut check = ReplacementCheck::new(start_time);
        let get_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let mut is_delaying = |seconds, observation_seconds| {
            let marker = Some(ReplacementMarker::AbsentAt(get_time(observation_seconds)));
            check.record_step(start_time + Duration::from_secs(seconds), get_time(seconds), marker, seconds >= 100);
            check.is_delaying_requests()
        };
        assert!((90..=100).all(|seconds| is_delaying(seconds, 0)));
        assert!((101..103).all(|seconds| !is_delaying(seconds, 100)));
        // Until the timeout, an observation counts only while it is recent.
        assert!((103..105).all(|seconds| is_delaying(seconds, 100)));
        assert!((105..200).all(|seconds| !is_delaying(seconds, 100)));
        assert!((300..305).all(|seconds| is_delaying(seconds, 100)));
        assert!(!is_delaying(305, 100));
        assert!(is_delaying(400, 100) && !is_delaying(401, 400));
        check.record_step(start_time + Duration::from_secs(410), get_time(402), Some(ReplacementMarker::Present), true);
        assert!(check.is_delaying_requests(), "a marker that is present has no timeout");
    }
}
