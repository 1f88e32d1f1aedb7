//! The session counters of `pg_stat_database`. The gateway keeps them, because PostgreSQL would count pooled backends.

use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use pgrx::{IntoDatum, pg_guard};
use waterline_ipc::sessions::SessionCounter::*;
use waterline_ipc::sessions::{DatabaseCounters, SessionRequest};

use super::activity::get_snapshot;
use super::{gateway, replace_functions};
use crate::pg::builtin::get_builtin_oid;

pub fn install_hooks() {
    replace_functions(&[
        (c"pg_stat_get_db_session_time", get_counter),
        (c"pg_stat_get_db_active_time", get_counter),
        (c"pg_stat_get_db_idle_in_transaction_time", get_counter),
        (c"pg_stat_get_db_sessions", get_counter),
        (c"pg_stat_get_db_sessions_abandoned", get_counter),
        (c"pg_stat_get_db_sessions_fatal", get_counter),
        (c"pg_stat_get_db_sessions_killed", get_counter),
        (c"pg_stat_get_db_xact_commit", get_counter),
        (c"pg_stat_get_db_xact_rollback", get_counter),
        (c"pg_stat_reset", reset_counters),
        (c"pg_stat_force_next_flush", force_next_flush),
    ]);
}

#[pg_guard]
unsafe extern "C-unwind" fn force_next_flush(call: FunctionCallInfo) -> Datum {
    crate::transaction::table_counts::fetch_gateway_counts();
    pg_sys::pg_stat_force_next_flush(call)
}

#[pg_guard]
unsafe extern "C-unwind" fn get_counter(call: FunctionCallInfo) -> Datum {
    let (counter, original): (_, unsafe fn(FunctionCallInfo) -> Datum) = match get_builtin_oid((*(*call).flinfo).fn_oid)
    {
        pg_sys::F_PG_STAT_GET_DB_SESSION_TIME => (SessionMicroseconds, pg_sys::pg_stat_get_db_session_time),
        pg_sys::F_PG_STAT_GET_DB_ACTIVE_TIME => (ActiveMicroseconds, pg_sys::pg_stat_get_db_active_time),
        pg_sys::F_PG_STAT_GET_DB_IDLE_IN_TRANSACTION_TIME => {
            (IdleInTransactionMicroseconds, pg_sys::pg_stat_get_db_idle_in_transaction_time)
        }
        pg_sys::F_PG_STAT_GET_DB_SESSIONS => (StartedSessions, pg_sys::pg_stat_get_db_sessions),
        pg_sys::F_PG_STAT_GET_DB_SESSIONS_ABANDONED => (AbandonedSessions, pg_sys::pg_stat_get_db_sessions_abandoned),
        pg_sys::F_PG_STAT_GET_DB_SESSIONS_FATAL => (FatalSessions, pg_sys::pg_stat_get_db_sessions_fatal),
        pg_sys::F_PG_STAT_GET_DB_SESSIONS_KILLED => (KilledSessions, pg_sys::pg_stat_get_db_sessions_killed),
        pg_sys::F_PG_STAT_GET_DB_XACT_COMMIT => (Commits, pg_sys::pg_stat_get_db_xact_commit),
        pg_sys::F_PG_STAT_GET_DB_XACT_ROLLBACK => (Rollbacks, pg_sys::pg_stat_get_db_xact_rollback),
        oid => unreachable!("function {oid} is no session counter"),
    };
    let database_oid = (*call).args.as_slice(1)[0].value.value() as u32;
    let select_value =
        |totals: &DatabaseCounters| totals.get(&database_oid).map_or(0, |counters| counters[counter as usize]);
    let value =
        if pg_sys::pgstat_fetch_consistency == pg_sys::PgStat_FetchConsistency::PGSTAT_FETCH_CONSISTENCY_NONE as i32 {
            gateway::fetch_counters().as_ref().map(select_value)
        } else {
            get_snapshot().counters.get_or_init(gateway::fetch_counters).as_ref().map(select_value)
        };
    match (value, counter) {
        (None, _) => original(call),
        (Some(microseconds), SessionMicroseconds | ActiveMicroseconds | IdleInTransactionMicroseconds) => {
            (microseconds as f64 / 1000.0).into_datum().expect("a float is not null")
        }
        (Some(block_count), Commits | Rollbacks) => (original(call).value() as i64 + block_count).into(),
        (Some(session_count), _) => session_count.into(),
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn reset_counters(call: FunctionCallInfo) -> Datum {
    gateway::send_request(SessionRequest::ResetCounters(pg_sys::MyDatabaseId.to_u32()));
    pg_sys::pg_stat_reset(call)
}
