//! Sends another node a request that may wait for locks.

use std::time::{Duration, Instant};

use pgrx::pg_sys;

use super::libpq::{Failure, PeerConnection};
use super::{
    Peer, PeerRequest, RESPONSE_TIMEOUT, Refusal, broadcast, build_query, connect, liveness, try_locking_request,
};
use crate::access::index::writer_exclusion;
use crate::ddl::locks::HeldLock;
use crate::ddl::statements::{concurrent_index, remote_dependents};
use crate::transaction::catalog::shared::get_state;
use crate::transaction::{is_interrupted, wait_for_deferred_commits};

/// A request that is not extended for this long leaves the queue and is sent again, which lets the requests behind it pass.
const FIRST_LOCK_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_LOCK_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const EXTENSION_INTERVAL: Duration = Duration::from_millis(200);

fn get_remaining_time(deadline: Option<Instant>) -> Duration {
    deadline.map_or(Duration::MAX, |deadline| deadline.saturating_duration_since(Instant::now()))
}

unsafe fn needs_retry(sqlstate: &str, deadline: Option<Instant>) -> bool {
    sqlstate == "55P03" && get_remaining_time(deadline) >= Duration::from_millis(1) && !is_interrupted()
}

/// Returns the table whose writers `request` excludes for a concurrent index build, and that lock.
fn find_indexed_table(request: &PeerRequest) -> Option<(u32, HeldLock)> {
    let PeerRequest::Lock { locks, .. } = request else { return None };
    let lock = locks.iter().find(|lock| lock.mode == pg_sys::ShareLock && lock.excludes_writers())?;
    lock.get_relation_oid().filter(|_| concurrent_index::is_running_build()).zip(Some(*lock))
}

/// Runs the `Lock` request `request` on every node.
pub(super) unsafe fn try_lock_nodes(request: &PeerRequest, timeout: Option<Duration>) -> Result<(), Refusal> {
    let Some((table, share_lock)) = find_indexed_table(request) else {
        return try_locking_request(request, timeout, None);
    };
    // PostgreSQL's concurrent build blocks no writer, so a holder's client may wait for a writer that the request blocks, on any
    // node. After `queue_timeout` it therefore waits for the holders without a lock. That doubles to outlast overlapping writers.
    let (deadline, mut queue_timeout) = (timeout.map(|timeout| Instant::now() + timeout), MAX_LOCK_ATTEMPT_TIMEOUT);
    // The session has kept the holders of the build's first barrier, whose mode is SHARE.
    let locks = vec![HeldLock::for_barrier(table.into()).with_mode(pg_sys::ShareRowExclusiveLock)];
    let barrier_request = PeerRequest::WaitForLocks { locks };
    loop {
        match try_locking_request(request, Some(queue_timeout.min(get_remaining_time(deadline))), None) {
            Err(refusal) if needs_retry(refusal.sqlstate, deadline) => {
                let request_count = remote_dependents::get_request_count();
                broadcast(&PeerRequest::Unlock { locks: vec![share_lock], request_count });
                writer_exclusion::admit_local_writers(table.into());
                let remaining_time = deadline.map(|_| get_remaining_time(deadline));
                try_locking_request(&barrier_request, remaining_time, Some(&refusal.node_name))?;
                writer_exclusion::exclude_local_writers(table.into());
                // The readmitted writers have released their table locks, but their commits may still be running.
                wait_for_deferred_commits();
            }
            result => return result,
        }
        queue_timeout *= 2;
    }
}

impl Peer {
    /// The attempt ends `timeout` after its last extension, and at `deadline` at the latest.
    pub(super) unsafe fn attempt_request(
        &mut self,
        request: &PeerRequest,
        timeout: Duration,
        deadline: Option<Instant>,
    ) -> Result<(), Failure> {
        let get_timeout = || timeout.min(get_remaining_time(deadline));
        let get_response_deadline = || Instant::now() + get_timeout() + RESPONSE_TIMEOUT;
        let (request, timeout_ms) = (build_query(request), get_timeout().as_millis().max(1));
        self.connection
            .send_query(&format!("SAVEPOINT locks; SET LOCAL lock_timeout = {timeout_ms}; {request}; RELEASE locks"))?;
        let (mut response_deadline, mut extension_connection, mut can_extend) = (get_response_deadline(), None, true);
        let result = loop {
            match self.connection.finish_query(response_deadline.min(Instant::now() + EXTENSION_INTERVAL)) {
                Err(Failure::Timeout) if Instant::now() < response_deadline => {}
                result => break result,
            }
            if can_extend && !is_interrupted() {
                let extended_deadline = get_response_deadline();
                match self.extend_wait(&mut extension_connection, get_timeout()) {
                    // While this node cannot reach the log either, the other one's commits may only be waiting for an election.
                    Err(Failure::Statement { .. }) if !get_state().freshness.has_lease() => {
                        response_deadline = extended_deadline;
                    }
                    Err(Failure::Statement { .. }) => {}
                    // An extension without a response may have had its effect.
                    result => (response_deadline, can_extend) = (extended_deadline, result.is_ok()),
                }
            }
        };
        let Err(Failure::Statement { sqlstate, .. }) = &result else { return result };
        self.run_query("ROLLBACK TO locks; RELEASE locks", RESPONSE_TIMEOUT)?;
        match sqlstate.as_str() {
            "57014" => Err(Failure::Statement {
                sqlstate: "55P03".into(),
                message: "canceling statement due to lock timeout".into(),
            }),
            _ => result,
        }
    }

    unsafe fn extend_wait(&self, connection: &mut Option<PeerConnection>, timeout: Duration) -> Result<(), Failure> {
        let connection = match connection {
            Some(connection) => connection,
            None => connection.insert(connect(&self.node)?),
        };
        connection.send_query(&build_query(&PeerRequest::ExtendWait { token: liveness::acquire_token(), timeout }))?;
        connection.finish_query(Instant::now() + RESPONSE_TIMEOUT)
    }

    /// Returns `Failure::Statement` if `request` was refused, and any other failure if the node is lost.
    pub(super) unsafe fn run_request(
        &mut self,
        request: &PeerRequest,
        deadline: Option<Instant>,
    ) -> Result<(), Failure> {
        let mut attempt_timeout = FIRST_LOCK_ATTEMPT_TIMEOUT;
        loop {
            let result = self.attempt_request(request, attempt_timeout, deadline);
            if !matches!(&result, Err(Failure::Statement { sqlstate, .. }) if needs_retry(sqlstate, deadline)) {
                return result;
            }
            attempt_timeout = (2 * attempt_timeout).min(MAX_LOCK_ATTEMPT_TIMEOUT);
        }
    }
}
