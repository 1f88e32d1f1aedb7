//! Decides how long a statement waits for a query server, and whether it then runs locally or fails.
//!
//! The local plan of a large statement would use the compute node's cores for minutes, and finish later than the queue would
//! let it. So it never replaces a query server that is only busy.

use std::time::{Duration, Instant};

use pgrx::pg_sys::{self, TupleTableSlot, Tuplestorestate};
use waterline_protocol::offload::{OffloadReply, OffloadRequest, Queueing};

use super::{MIN_ROW_COUNT, Result, request};
use crate::access::executor::reports;

/// A statement is large if it reads this many times `waterline.offload_min_rows`.
const LARGE_STATEMENT_FACTOR: f64 = 10.0;
const MAX_SMALL_STATEMENT_WAIT: Duration = Duration::from_secs(10);
/// While every query server is down, a statement waits for about as long as its local plan would run.
const LOCAL_ROWS_PER_SECOND: f64 = 1e6;
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(200);
const UNAVAILABLE_REASON: &str = "no query server is available";

/// Returns the name of the query server and its rows. The local plan is estimated to read `local_row_count` rows.
pub unsafe fn fetch_result(
    mut request: OffloadRequest,
    local_row_count: f64,
    slot: *mut TupleTableSlot,
    needs_random_access: bool,
) -> Result<(String, *mut Tuplestorestate)> {
    reports::begin_remote_report();
    let is_large = local_row_count >= LARGE_STATEMENT_FACTOR * f64::from(MIN_ROW_COUNT.get());
    let (start_time, wait_budget) = (Instant::now(), reports::get_remaining_wait());
    // A statement that falls back keeps half of the budget for the node's own queue.
    let fallback_budget = wait_budget / 2;
    let max_wait = if is_large { wait_budget } else { MAX_SMALL_STATEMENT_WAIT.min(fallback_budget) };
    let max_outage =
        Duration::from_secs_f64((local_row_count / LOCAL_ROWS_PER_SECOND).min(fallback_budget.as_secs_f64()));
    let mut outage_start_time = None;
    let reason = loop {
        let role_oid = pg_sys::GetOuterUserId().to_u32();
        request.queueing = Some(Queueing { role_oid, max_wait: max_wait.saturating_sub(start_time.elapsed()) });
        let rows = pg_sys::tuplestore_begin_heap(needs_random_access, false, pg_sys::work_mem);
        let reply = request::fetch_rows(request.clone(), slot, rows);
        if let Ok(OffloadReply::Finished { node_name }) = reply {
            return Ok((node_name, rows));
        }
        request::discard_rows(rows);
        match reply {
            Ok(OffloadReply::NotAdmitted) if start_time.elapsed() < max_wait => {}
            Ok(OffloadReply::NotAdmitted) if is_large => {
                reports::raise_wait_timeout("a query server", "Try again later, or add a query node.")
            }
            Ok(OffloadReply::NotAdmitted) => {
                break format!("no query server admitted the statement within {max_wait:.0?}");
            }
            // The first failure may be that of one server among several, so it is always repeated.
            Ok(OffloadReply::Unavailable) => match outage_start_time {
                None => outage_start_time = Some(Instant::now()),
                Some(time) if time.elapsed() + OUTAGE_POLL_INTERVAL > max_outage => {
                    break UNAVAILABLE_REASON.to_owned();
                }
                Some(_) => reports::sleep_as_report(OUTAGE_POLL_INTERVAL),
            },
            Ok(OffloadReply::NotConfigured) => break UNAVAILABLE_REASON.to_owned(),
            Ok(OffloadReply::Failed(message)) if pg_sys::superuser() => break message.replace('\0', ""),
            Ok(OffloadReply::Failed(_)) => break "the query server failed; a superuser sees its message".to_owned(),
            Ok(OffloadReply::Rows(_) | OffloadReply::Finished { .. }) => unreachable!("the statement has failed"),
            Err(reason) => break reason,
        }
    };
    reports::record_wait(start_time.elapsed());
    Err(reason)
}
