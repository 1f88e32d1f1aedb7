//! A pooled backend: it runs the batches of many sessions, which the gateway dispatches to it.
//!
//! PostgreSQL flushes its output after each ReadyForQuery. There the backend completes one batch and waits for the next.
//!
//! **Invariant.** When the backend completes a batch outside a transaction, the completion has all the state of the
//! session, or else says that the session is pinned to this backend.

mod begin;
pub mod checks;
mod defaults;
pub mod function_cache;
pub mod output;
pub mod pipeline;
pub mod plan_cache;
mod plan_settings;
mod protocol;
mod settings;
mod statements;

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int};

use bytes::Bytes;
use pgrx::pg_sys::{self, NodeTag};
use serde::de::DeserializeOwned;
use waterline_client::gateway::dispatch::{
    Attempt, BackendEvent, BackendProfile, BatchKind, Completion, Dispatch, Instruction, Outcome, SessionState,
    Timeouts,
};
use waterline_client::gateway::get_monotonic_ns;
use waterline_types::Result;

use self::output::Ending;
use crate::local::BackendLocal;
use crate::{ddl, ffi, sequence, sessions, snapshot, speculation, transaction};

/// In PostgreSQL's `TimeoutId`.
const LOCK_TIMEOUT: c_int = 2;
const STATEMENT_TIMEOUT: c_int = 3;
const IDLE_SESSION_TIMEOUT: c_int = 9;
const MAX_SHORT_BATCH_NS: u64 = 1_000_000;

unsafe extern "C" {
    // These raise no error, and so need no guard.
    fn disable_timeout(id: c_int, keeps_indicator: bool);
    fn get_timeout_indicator(id: c_int, resets_indicator: bool) -> bool;
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// The process serves one client through its socket, or none.
    Dedicated,
    Running(BatchKind),
    /// A simple query has statements after the current transaction's end.
    RunningScript,
    /// The backend waits on its socket, where PostgreSQL handles signals and timeouts. A Flush message wakes it.
    Parked,
}

static STATE: BackendLocal<Cell<State>> = BackendLocal::new(Cell::new(State::Dedicated));
static IS_PINNED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// Lasts until the session is outside a transaction.
static MAY_HAVE_CHANGED_SETTINGS: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The batch's last transaction statement has AND CHAIN, which must begin no transaction if the commit fails.
static IS_CHAINED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The batch has begun in a transaction block, and has run no transaction statement.
static IS_WITHIN_BLOCK: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The batch's last transaction statement is a BEGIN without options.
static HAS_PLAIN_BEGIN: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static BATCH_START_NS: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));

pub unsafe fn install_hooks() {
    protocol::install_hooks();
    plan_cache::replace_functions();
}

/// Keeps the session on this backend for the rest of its life.
pub fn pin_backend() {
    if STATE.get() != State::Dedicated && !IS_PINNED.get() {
        bind_all_statements();
        IS_PINNED.set(true);
    }
}

/// Returns whether the client's messages go through `output`.
pub fn is_pooled() -> bool {
    STATE.get() != State::Dedicated
}

fn bind_all_statements() {
    if STATE.get() != State::Dedicated && !IS_PINNED.get() {
        // SAFETY: a batch is running.
        unsafe { statements::bind_all_names() };
    }
}

pub fn record_settings_change() {
    MAY_HAVE_CHANGED_SETTINGS.set(STATE.get() != State::Dedicated);
}

#[inline]
pub unsafe fn check_changed_settings() {
    if MAY_HAVE_CHANGED_SETTINGS.get() {
        plan_cache::check_plan_settings();
    }
}

fn is_simple_query() -> bool {
    matches!(STATE.get(), State::Running(BatchKind::Simple) | State::RunningScript)
}

/// Returns whether the commit that PostgreSQL is making is the last action of its batch, and changes nothing of the session.
pub unsafe fn is_commit_deferrable() -> bool {
    matches!(STATE.get(), State::Running(BatchKind::Simple | BatchKind::Extended))
        && protocol::count_unread_bytes() <= protocol::SYNC_BYTES
        // A procedure commits inside its portal.
        && pg_sys::ActivePortal.is_null()
        && !IS_PINNED.get()
        && !MAY_HAVE_CHANGED_SETTINGS.get()
        && !IS_CHAINED.get()
}

/// Also returns false for a semicolon in a literal or a comment. A plan's location would not do, since a rule's action has none.
fn is_single_statement(text: &[u8]) -> bool {
    !text.trim_ascii_end().split_last().is_some_and(|(_, start)| start.contains(&b';'))
}

unsafe fn is_whole_portal(query: &pg_sys::QueryDesc) -> bool {
    pg_sys::ActivePortal.as_ref().is_some_and(|portal| ffi::iter_pointers(portal.stmts).eq([query.plannedstmt]))
}

/// Returns whether `query` is a whole statement of the client, after which the batch ends and its block continues.
unsafe fn is_last_statement_in_block(query: &pg_sys::QueryDesc) -> bool {
    IS_WITHIN_BLOCK.get()
        && is_whole_portal(query)
        && match STATE.get() {
            State::Running(BatchKind::Extended) => protocol::count_unread_bytes() <= protocol::SYNC_BYTES,
            State::Running(BatchKind::Simple) => {
                let text = query.sourceText;
                text == pg_sys::debug_query_string && is_single_statement(CStr::from_ptr(text).to_bytes())
            }
            _ => false,
        }
}

/// Must run before each utility statement.
pub unsafe fn prepare_utility(plan: &pg_sys::PlannedStmt, text: *const c_char) {
    pipeline::end_pipeline();
    let statement = plan.utilityStmt;
    match (*statement).type_ {
        NodeTag::T_TransactionStmt => {
            use pg_sys::TransactionStmtKind::{TRANS_STMT_BEGIN, TRANS_STMT_START};
            let statement = &*statement.cast::<pg_sys::TransactionStmt>();
            IS_CHAINED.set(statement.chain);
            IS_WITHIN_BLOCK.set(false);
            HAS_PLAIN_BEGIN
                .set(matches!(statement.kind, TRANS_STMT_BEGIN | TRANS_STMT_START) && statement.options.is_null());
            // A length of zero means the rest of the text.
            if is_simple_query() && plan.stmt_len > 0 {
                let rest = text.add((plan.stmt_location + plan.stmt_len) as usize);
                let is_last = *rest.add(libc::strspn(rest, c"; \t\r\n".as_ptr())) == 0;
                STATE.set(if is_last { State::Running(BatchKind::Simple) } else { State::RunningScript });
            }
        }
        NodeTag::T_VariableSetStmt => {
            let statement = &*statement.cast::<pg_sys::VariableSetStmt>();
            match statement.name.as_ref().map(|name| CStr::from_ptr(name).to_bytes()) {
                Some(b"TRANSACTION") => {}
                _ => record_settings_change(),
            }
        }
        NodeTag::T_DeclareCursorStmt => {
            if (*statement.cast::<pg_sys::DeclareCursorStmt>()).options as u32 & pg_sys::CURSOR_OPT_HOLD != 0 {
                pin_backend();
            }
        }
        NodeTag::T_PrepareStmt | NodeTag::T_LoadStmt | NodeTag::T_ListenStmt => pin_backend(),
        NodeTag::T_ExecuteStmt | NodeTag::T_DeallocateStmt => bind_all_statements(),
        NodeTag::T_CallStmt
        | NodeTag::T_DoStmt
        | NodeTag::T_FetchStmt
        | NodeTag::T_ClosePortalStmt
        | NodeTag::T_CopyStmt
        | NodeTag::T_LockStmt
        | NodeTag::T_ConstraintsSetStmt
        | NodeTag::T_VariableShowStmt => {}
        // DISCARD changes both. DDL can create custom parameters, and EXPLAIN and CREATE TABLE AS can contain EXECUTE.
        _ => {
            bind_all_statements();
            record_settings_change();
        }
    }
}

/// PostgreSQL looks up the statement of an EXECUTE to describe its result, before it runs the utility hook.
unsafe fn prepare_analyzed_query(query: &pg_sys::Query) {
    if query.utilityStmt.as_ref().is_some_and(|statement| statement.type_ == NodeTag::T_ExecuteStmt) {
        bind_all_statements();
    }
}

/// The session's state would be incomplete after an error.
unsafe fn with_fatal_errors<T>(function: impl FnOnce() -> T) -> T {
    let were_errors_fatal = (&raw mut pg_sys::ExitOnAnyError).replace(true);
    pg_sys::InterruptHoldoffCount += 1;
    let result = function();
    pg_sys::InterruptHoldoffCount -= 1;
    pg_sys::ExitOnAnyError = were_errors_fatal;
    result
}

/// The gateway closes the mailbox only after it has given up the backend.
fn or_exit<T>(result: Result<T>) -> T {
    result.unwrap_or_else(|_| {
        // SAFETY: PostgreSQL does the same when it loses its client.
        unsafe {
            pg_sys::whereToSendOutput = pg_sys::CommandDest::DestNone;
            pg_sys::proc_exit(0);
            unreachable!("proc_exit does not return")
        }
    })
}

fn send_event(event: BackendEvent) {
    or_exit(transaction::with_connection(|connection| connection.send_event(event, transaction::is_terminating)));
}

fn request_reply<T: DeserializeOwned>(event: BackendEvent) -> T {
    send_event(event);
    or_exit(transaction::with_connection(|connection| connection.receive_event_reply()))
}

unsafe fn get_timeouts() -> Timeouts {
    Timeouts {
        idle_session_ms: pg_sys::IdleSessionTimeout as u32,
        idle_transaction_ms: pg_sys::IdleInTransactionSessionTimeout as u32,
        statement_ms: pg_sys::StatementTimeout as u32,
        lock_ms: pg_sys::LockTimeout as u32,
        connection_check_ms: pg_sys::client_connection_check_interval as u32,
    }
}

unsafe fn join_pool() {
    plan_cache::install_hooks();
    IS_PINNED.set(pg_sys::MyDatabaseHasLoginEventTriggers);
    settings::install_hooks();
    function_cache::record_settings_change();
    send_event(BackendEvent::Started(BackendProfile {
        login_state: defaults::encode_defaults(),
        is_pinned: IS_PINNED.get(),
        timeouts: get_timeouts(),
    }));
}

unsafe fn flush_output() {
    if let Ending::ReadyForQuery = output::get_ending() {
        pipeline::end_pipeline();
    }
    match (STATE.get(), output::get_ending()) {
        (State::Parked, Ending::Nothing) => wait_for_batch(),
        (_, Ending::Nothing) => {}
        (State::Parked, _) | (_, Ending::Other) => output::send_early(),
        (_, Ending::CopyInResponse) => begin_streaming(),
        (State::Running(BatchKind::Streamed), Ending::ReadyForQuery) => {
            if protocol::count_unread_bytes() > 0 {
                output::send_early();
            } else if let Some(streamed_names) = request_reply(BackendEvent::Drained(output::take_bytes())) {
                complete_batch(streamed_names);
            }
        }
        (_, Ending::ReadyForQuery) => complete_batch(Vec::new()),
    }
}

fn begin_streaming() {
    // The messages on the socket may have been sent after the gateway's request for a position.
    snapshot::discard_position();
    bind_all_statements();
    STATE.set(State::Running(BatchKind::Streamed));
    send_event(BackendEvent::Streaming(output::take_bytes()));
}

/// PostgreSQL converts a statement's name from the client's encoding, and the gateway does not.
fn may_be_converted(name: &Bytes) -> bool {
    !name.is_ascii()
}

unsafe fn complete_batch(streamed_names: Vec<Bytes>) {
    let next_dispatch = with_fatal_errors(|| {
        assert_eq!(protocol::count_unread_bytes(), 0, "only the end of a batch leads to ReadyForQuery");
        if streamed_names.iter().any(may_be_converted) {
            pin_backend();
        }
        let is_in_transaction = pg_sys::IsTransactionOrTransactionBlock();
        check_changed_settings();
        let has_final_settings = !is_in_transaction && MAY_HAVE_CHANGED_SETTINGS.take() && !IS_PINNED.get();
        let statements = if IS_PINNED.get() { Vec::new() } else { statements::take_changes(streamed_names) };
        let (mut temporary_schema, mut toast_schema) = (pg_sys::Oid::INVALID, pg_sys::Oid::INVALID);
        pg_sys::GetTempNamespaceState(&mut temporary_schema, &mut toast_schema);
        if temporary_schema != pg_sys::Oid::INVALID {
            pin_backend();
        }
        let settings = has_final_settings.then(|| settings::capture_changes()).flatten();
        let (outcome, taken_sequence_values) = speculation::end_batch();
        if !is_in_transaction && !IS_PINNED.get() {
            sessions::set_client(None);
        }
        // A queued dispatch assumes the settings that this batch began with.
        let is_free = !is_in_transaction && !IS_PINNED.get() && settings.is_none() && !has_signal();
        let (next_dispatch, deferred_commit_count) = or_exit(transaction::with_connection(|connection| {
            Ok((connection.take_queued_dispatch(is_free)?, connection.get_deferred_commit_count()))
        }));
        let output = output::take_bytes();
        send_event(BackendEvent::Completed(Completion {
            outcome: checks::take_request(&output).map_or(outcome, Outcome::Unchecked),
            output,
            failed_messages: output::take_failed_messages(),
            has_speculated: speculation::has_speculated(),
            is_short: get_monotonic_ns() < BATCH_START_NS.get() + MAX_SHORT_BATCH_NS,
            deferred_commit_count,
            is_in_transaction,
            has_plain_begin: HAS_PLAIN_BEGIN.get() && !output::is_split(),
            can_defer_begin: begin::can_defer_begin(),
            is_pinned: IS_PINNED.get(),
            timeouts: get_timeouts(),
            settings,
            sequences: sequence::get_session_values(),
            statements,
            taken_sequence_values,
        }));
        next_dispatch
    });
    match next_dispatch {
        Some(dispatch) => {
            clear_timeouts();
            with_fatal_errors(|| begin_batch(dispatch));
        }
        None => wait_for_batch(),
    }
}

unsafe fn has_signal() -> bool {
    (&raw const (*pg_sys::MyLatch).is_set).read_volatile() != 0
}

unsafe fn clear_timeouts() {
    // PostgreSQL would report a timeout that followed the batch's last check for interrupts to the next batch's client.
    get_timeout_indicator(LOCK_TIMEOUT, true);
    get_timeout_indicator(STATEMENT_TIMEOUT, true);
    // The gateway times the session. This timer would end a backend that other sessions use.
    if pg_sys::IdleSessionTimeout > 0 {
        disable_timeout(IDLE_SESSION_TIMEOUT, false);
        pg_sys::IdleSessionTimeoutPending = 0;
    }
}

unsafe fn wait_for_batch() {
    STATE.set(State::Parked);
    clear_timeouts();
    pg_sys::my_wait_event_info.write_volatile(pg_sys::WaitEventClient::WAIT_EVENT_CLIENT_READ);
    let instruction = or_exit(transaction::with_connection(|connection| connection.receive_instruction(has_signal())));
    pg_sys::my_wait_event_info.write_volatile(0);
    match instruction {
        Some(Instruction::Run(dispatch)) => with_fatal_errors(|| begin_batch(dispatch)),
        Some(Instruction::CheckInserts) => {
            STATE.set(State::Running(BatchKind::Extended));
            checks::repeat_checks();
            complete_batch(Vec::new());
        }
        Some(Instruction::Exit) | None => {}
    }
}

unsafe fn begin_batch(dispatch: Dispatch) {
    BATCH_START_NS.set(get_monotonic_ns());
    ddl::wait_for_catalog_lease();
    checks::accept_checks();
    let is_new_client = dispatch.session.as_ref().is_some_and(|session| session.is_new_client);
    if let Some(SessionState { client, login_state, settings, sequences, begin, .. }) = dispatch.session {
        sessions::set_client(Some(client));
        if is_new_client {
            plan_cache::switch_client();
            function_cache::switch_client();
        }
        if let Some(login_state) = login_state {
            defaults::replace_defaults(&login_state);
            plan_settings::record_login_values();
        }
        if let Some(settings) = settings {
            settings::apply_settings(settings);
            plan_cache::check_plan_settings();
        }
        sequence::set_session_values(sequences);
        if let Some(begin) = begin {
            begin::begin_block(begin);
        }
    }
    STATE.set(State::Running(dispatch.kind));
    IS_CHAINED.set(false);
    IS_WITHIN_BLOCK.set(pg_sys::IsTransactionBlock());
    HAS_PLAIN_BEGIN.set(false);
    let has_converted_name = dispatch.statements.iter().any(|binding| may_be_converted(&binding.name));
    if !IS_PINNED.get() && statements::begin_batch(dispatch.statements, is_new_client) {
        bind_all_statements();
    }
    if has_converted_name {
        pin_backend();
    }
    output::begin_batch(!dispatch.prefix.is_empty());
    transaction::observe_lsn(dispatch.known_lsn);
    snapshot::set_prefetched_position(dispatch.position);
    if dispatch.kind == BatchKind::Streamed {
        begin_streaming();
    }
    let attempt = if IS_PINNED.get() { Attempt::Final } else { dispatch.attempt };
    speculation::begin_batch(attempt, dispatch.unused_sequence_values);
    protocol::set_input(match dispatch.prefix.is_empty() {
        true => dispatch.input,
        false => [dispatch.prefix, dispatch.input].concat().into(),
    });
}
