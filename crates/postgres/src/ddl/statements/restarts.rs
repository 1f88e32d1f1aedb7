//! Runs a statement again if it has locked an object here that a transaction of another node has locked there.
//!
//! PostgreSQL has no hook before it takes a lock, so a statement holds its locks locally while it asks the other nodes. On one
//! server it would hold nothing until it had them. So a request *yields* if it waits for a transaction that may be waiting
//! for those (`wait_reporter`): the statement is rolled back, waits on that one node, and starts again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Instant;

use bytes::Bytes;
use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{self, Node, NodeTag, Oid};

use super::adaptations::find_shared_relation;
use super::{concurrent_index, event_triggers, partitions, queues, type_changes};
use crate::ddl::locks::{HeldLock, fence};
use crate::ddl::peers;
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::nodes;

const MAX_NOTICE_COUNT: usize = 1024;

/// What is rolled back to release the locks of a statement.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RollbackScope {
    /// A subtransaction that only the statement runs in.
    Subtransaction { nesting_level: i32 },
    /// Any transaction that the statement has started itself.
    Transaction { initial_id: pg_sys::LocalTransactionId },
}

/// A node's name, and the locks that were requested there.
type LockRequest = (String, Vec<HeldLock>);

/// What decides the order of the outermost statement's locks.
#[derive(Clone, Default)]
pub struct Attempt {
    pub named_relations: Vec<u32>,
    pub first_yield_time: Option<Instant>,
    /// The indexes that an earlier attempt had to rebuild.
    outdated_indexes: BTreeSet<u32>,
    /// The first notices of this attempt, and those of earlier attempts that this one has not repeated.
    notices: Vec<Bytes>,
    earlier_notices: Vec<Bytes>,
}

static ATTEMPT: BackendLocal<RefCell<Option<Attempt>>> = BackendLocal::new(RefCell::new(None));
static SCOPE: BackendLocal<Cell<Option<RollbackScope>>> = BackendLocal::new(Cell::new(None));
/// The statement of `SCOPE` has called a trigger, so it must not run again.
static HAS_FIRED_TRIGGER: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// The request whose error is being raised.
static YIELDED_REQUEST: BackendLocal<RefCell<Option<LockRequest>>> = BackendLocal::new(RefCell::new(None));

/// Returns whether an error that is raised now reaches a statement that can start again.
pub unsafe fn can_restart() -> bool {
    let current_level = pg_sys::GetCurrentTransactionNestLevel();
    !has_fired_trigger()
        && SCOPE.get().is_some_and(|scope| match scope {
            RollbackScope::Subtransaction { nesting_level } => nesting_level == current_level,
            RollbackScope::Transaction { initial_id } => {
                initial_id != (*pg_sys::MyProc).vxid.lxid && current_level == 1
            }
        })
}

pub fn has_fired_trigger() -> bool {
    HAS_FIRED_TRIGGER.get()
}

/// Must run before the call of `function`. A trigger's effects may survive a rollback, so its statement first gets its locks on
/// all nodes, and does not yield afterwards.
#[inline]
pub unsafe fn prepare_trigger_call(function: Oid) {
    if can_restart() && [pg_sys::TRIGGEROID, pg_sys::EVENT_TRIGGEROID].contains(&pg_sys::get_func_rettype(function)) {
        fence::acquire_cluster_locks();
        HAS_FIRED_TRIGGER.set(true);
    }
}

/// Returns false if an earlier attempt of the running statement has sent the notice `body`.
pub fn record_notice(body: &[u8]) -> bool {
    let Some(attempt) = &mut *ATTEMPT.borrow_mut() else { return true };
    if attempt.notices.len() < MAX_NOTICE_COUNT {
        attempt.notices.push(Bytes::copy_from_slice(body));
    }
    attempt.earlier_notices.extract_if(.., |notice| notice == body).next().is_none()
}

/// Returns whether a savepoint or an exception block lets the transaction continue after an error.
pub unsafe fn has_user_subtransaction() -> bool {
    let own_count = i32::from(matches!(SCOPE.get(), Some(RollbackScope::Subtransaction { .. })));
    pg_sys::GetCurrentTransactionNestLevel() > 1 + own_count
}

/// The caller must then raise an error.
pub fn record_yielded_request(node_name: String, locks: Vec<HeldLock>) {
    YIELDED_REQUEST.replace(Some((node_name, locks)));
}

pub fn get_attempt() -> Attempt {
    ATTEMPT.borrow().clone().unwrap_or_default()
}

/// Restores `ATTEMPT`.
struct AttemptScope(Option<Attempt>);

impl Drop for AttemptScope {
    fn drop(&mut self) {
        ATTEMPT.replace(self.0.take());
    }
}

/// Must run before a statement that has locked a type in the keys of `index` waits for that index or its table, whose users
/// may be waiting for the type. Restarts the statement, which then locks them first, unless they are free on this node.
pub unsafe fn restart_unless_free(table: Oid, index: Oid) {
    let is_new = ATTEMPT.borrow_mut().as_mut().is_some_and(|attempt| attempt.outdated_indexes.insert(index.into()));
    let try_lock = |oid, mode: u32| pg_sys::ConditionalLockRelationOid(oid, mode as i32);
    if is_new && can_restart() && !(try_lock(table, pg_sys::ShareLock) && try_lock(index, pg_sys::AccessExclusiveLock))
    {
        record_yielded_request(nodes::get_own_name(), Vec::new());
        Report::new("40P01", "deadlock detected").raise();
    }
}

/// `lock_timeout` also limits the time since the first yield, because each attempt may wait for less than that.
unsafe fn wait_for_restart((node_name, locks): LockRequest) {
    let first_yield_time = ATTEMPT.borrow_mut().as_mut().map(|attempt| {
        attempt.earlier_notices.append(&mut attempt.notices);
        *attempt.first_yield_time.get_or_insert_with(Instant::now)
    });
    if first_yield_time
        .zip(crate::pg::settings::get_lock_timeout())
        .is_some_and(|(time, timeout)| time.elapsed() > timeout)
    {
        fence::raise_lock_refusal(Oid::INVALID, fence::get_wait_policy());
    }
    peers::wait_for_locks(&node_name, locks);
}

/// Calls `run_attempt`, which runs `statement`, until it has not yielded.
pub unsafe fn run_with_restarts(statement: *mut Node, run_attempt: impl Fn()) {
    let attempt = Attempt { named_relations: queues::list_named_relations(statement), ..Attempt::default() };
    let _scope = AttemptScope(ATTEMPT.replace(Some(attempt)));
    let run_attempt = || {
        get_attempt().outdated_indexes.into_iter().for_each(|index| _ = type_changes::lock_stored_index(index.into()));
        run_attempt();
    };
    match select_restart_method(statement) {
        RestartMethod::None => run_attempt(),
        RestartMethod::Subtransaction => run_in_subtransaction(run_attempt),
        RestartMethod::OwnTransactions => run_in_own_transactions(run_attempt),
    }
}

#[derive(PartialEq, Eq)]
pub enum RestartMethod {
    None,
    Subtransaction,
    OwnTransactions,
}

pub unsafe fn select_restart_method(statement: *mut Node) -> RestartMethod {
    use NodeTag::*;
    let mut names = queues::list_locked_names(statement);
    names.retain(|name| !name.is_null());
    let relation = names.iter().find_map(|&name| find_shared_relation(name));
    match (*statement).type_ {
        // A temporary view may lead to permanent tables.
        T_LockStmt => RestartMethod::Subtransaction,
        _ if relation.is_none() && !names.is_empty() || has_committed_phases(statement) => RestartMethod::None,
        // These commit after each table, and running them twice does no harm.
        T_VacuumStmt | T_ClusterStmt | T_ReindexStmt if relation.is_none_or(|oid| partitions::is_partitioned(oid)) => {
            RestartMethod::OwnTransactions
        }
        T_AlterDomainStmt
        | T_AlterObjectSchemaStmt
        | T_AlterOwnerStmt
        | T_AlterPolicyStmt
        | T_AlterSeqStmt
        | T_AlterTableStmt
        | T_ClusterStmt
        | T_CommentStmt
        | T_CreatePolicyStmt
        | T_CreateSchemaStmt
        | T_CreateStatsStmt
        | T_CreateStmt
        | T_CreateTrigStmt
        | T_DropOwnedStmt
        | T_DropRoleStmt
        | T_DropStmt
        | T_GrantRoleStmt
        | T_IndexStmt
        | T_ReassignOwnedStmt
        | T_RefreshMatViewStmt
        | T_ReindexStmt
        | T_RenameStmt
        | T_RuleStmt
        | T_TruncateStmt
        | T_ViewStmt => RestartMethod::Subtransaction,
        // PostgreSQL refuses the use of a label that a subtransaction has added.
        T_AlterEnumStmt if !(*statement.cast::<pg_sys::AlterEnumStmt>()).oldVal.is_null() => {
            RestartMethod::Subtransaction
        }
        _ => RestartMethod::None,
    }
}

pub unsafe fn has_committed_phases(statement: *mut Node) -> bool {
    match (*statement).type_ {
        NodeTag::T_AlterTableStmt => partitions::is_concurrent_detach(&*statement.cast()),
        NodeTag::T_DropStmt => (*statement.cast::<pg_sys::DropStmt>()).concurrent,
        _ => concurrent_index::is_concurrent_build(statement),
    }
}

fn try_attempt(scope: RollbackScope, run_attempt: impl Fn()) -> std::thread::Result<()> {
    let (enclosing_scope, had_fired_trigger) = (SCOPE.replace(Some(scope)), HAS_FIRED_TRIGGER.take());
    let result = catch_unwind(AssertUnwindSafe(run_attempt));
    SCOPE.set(enclosing_scope);
    HAS_FIRED_TRIGGER.set(had_fired_trigger);
    result
}

pub unsafe fn run_in_subtransaction(run_attempt: impl Fn()) {
    let (context, owner) = (pg_sys::CurrentMemoryContext, pg_sys::CurrentResourceOwner);
    let end_subtransaction = |end: unsafe fn()| {
        end();
        pg_sys::MemoryContextSwitchTo(context);
        pg_sys::CurrentResourceOwner = owner;
    };
    loop {
        pg_sys::BeginInternalSubTransaction(std::ptr::null());
        pg_sys::MemoryContextSwitchTo(context);
        let scope = RollbackScope::Subtransaction { nesting_level: pg_sys::GetCurrentTransactionNestLevel() };
        let Err(panic) = try_attempt(scope, &run_attempt) else {
            return end_subtransaction(pg_sys::ReleaseCurrentSubTransaction);
        };
        let request = YIELDED_REQUEST.take();
        pg_sys::MemoryContextSwitchTo(context);
        let error =
            matches!(panic.downcast_ref(), Some(CaughtError::PostgresError(_))).then(|| pg_sys::CopyErrorData());
        pg_sys::FlushErrorState();
        end_subtransaction(pg_sys::RollbackAndReleaseCurrentSubTransaction);
        match (request, error) {
            (Some(request), _) => wait_for_restart(request),
            (None, Some(error)) => pg_sys::ReThrowError(error),
            (None, None) => resume_unwind(panic),
        }
    }
}

unsafe fn run_in_own_transactions(run_attempt: impl Fn()) {
    let context = pg_sys::CurrentMemoryContext;
    let scope = RollbackScope::Transaction { initial_id: (*pg_sys::MyProc).vxid.lxid };
    while let Err(panic) = try_attempt(scope, &run_attempt) {
        let Some(request) = YIELDED_REQUEST.take() else { resume_unwind(panic) };
        pg_sys::FlushErrorState();
        pg_sys::AbortCurrentTransaction();
        pg_sys::StartTransactionCommand();
        pg_sys::MemoryContextSwitchTo(context);
        wait_for_restart(request);
        // The statement pops the snapshot that it starts with.
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        event_triggers::suspend_triggers();
    }
}
