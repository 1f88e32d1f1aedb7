//! The requests that wait for replay to reach a position.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use waterline_protocol::page::PageRequest;
use waterline_types::Lsn;

/// After this, or if the queue is full, a request fails with `Unavailable` and its client tries the other replica.
const TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REQUEST_COUNT: usize = 65_536;

#[derive(Default)]
pub struct DeferredRequests {
    /// By required position and arrival number, with their deadlines.
    requests: BTreeMap<(Lsn, u64), (Instant, PageRequest)>,
    last_arrival_number: u64,
}

impl DeferredRequests {
    pub fn is_full(&self) -> bool {
        self.requests.len() >= MAX_REQUEST_COUNT
    }

    pub fn insert_request(&mut self, lsn: Lsn, request: PageRequest) {
        self.last_arrival_number += 1;
        self.requests.insert((lsn, self.last_arrival_number), (Instant::now() + TIMEOUT, request));
    }

    pub fn take_ready_requests(&mut self, applied_lsn: Lsn) -> Vec<PageRequest> {
        self.requests.extract_if(..=(applied_lsn, u64::MAX), |_, _| true).map(|(_, (_, request))| request).collect()
    }

    pub fn take_expired_requests(&mut self) -> Vec<(Lsn, PageRequest)> {
        let now = Instant::now();
        let expired = self.requests.extract_if(.., |_, (deadline, _)| *deadline <= now);
        expired.map(|((lsn, _), (_, request))| (lsn, request)).collect()
    }
}
