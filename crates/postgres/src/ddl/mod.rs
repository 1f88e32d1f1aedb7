//! Replicates PostgreSQL's catalog through storage.
//!
//! A DDL statement runs once, on the node that received it. Its catalog rows are committed to system tables together
//! with its data, and every other node writes the same rows into its own catalog. OIDs are leased from the log, so
//! they are equal on all nodes, and a relation's id in storage is its relfilenumber.
//!
//! | Module | Job |
//! |---|---|
//! | `statements` | Adapts or refuses each kind of statement |
//! | `locks` | Extends PostgreSQL's locks to the cluster |
//! | `publish` | Adds a transaction's catalog changes to its commit |
//! | `peers` | The sessions on other nodes that hold those locks and apply those changes |
//! | `apply` | Keeps the local catalog current |
//! | `catalog` | Catalog rows, locally and in storage |
//! | `past` | Reads below a schema change |
//! | `statistics` | ANALYZE |
//!
//! Invariants:
//! - A node applies history entries in order, each under the locks that its transaction held.
//! - No statement reads at a position whose schema changes the node has not applied (`wait_for_schema`).
//! - The log rejects a write to a table that changed above the node's `get_schema_lsn`.
//! - The log rejects every transaction that was open on a node while it missed a change or a table lock (`freshness`).
//! - A table lock of DDL is also held in storage, against the nodes that do not hold it (`missed`, `fence`).
//! - A node that has no lease on its catalog runs only transaction statements (`lease_checks`).
//!
//! The local catalog is disposable. After a crash or any doubt, the supervisor rebuilds it from storage.

pub mod apply;
pub mod invalidations;
pub mod locks;
mod owners;
pub mod past_queries;
pub mod peers;
mod publish;
pub mod release;
mod statements;
pub mod statistics;
pub mod wait_reporter;

use std::ffi::{c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::Ordering;

use pgrx::{pg_guard, pg_sys};
use waterline_types::Lsn;

pub use self::apply::launcher::{describe_process, wait_for_latch};
pub use self::apply::lease_checks::{
    check_lease, is_catalog_check_incomplete, is_catalog_unconfirmed, is_peer_session, wait_for_catalog_lease,
};
use self::apply::{build_checks, fixed_catalog, launcher, lease_checks};
pub use self::locks::dependencies::lock_stored_types;
pub use self::locks::fence::{fence_writers, get_wait_policy};
pub use self::locks::missed::{check_query_locks, check_relation_lock};
use self::locks::{advisory, dependencies, fence};
use self::peers::peer_session;
pub use self::peers::peer_session::serve_peer;
use self::publish::local_objects;
pub use self::publish::{prepare_commit, record_commit, record_unknown_outcome};
pub use self::statements::databases::begin_database_drop;
pub use self::statements::partitions::has_pending_triggers;
pub use self::statements::restarts::{prepare_trigger_call, record_notice};
pub use self::statements::type_changes::{check_arbiter_index, may_await_rebuild, rebuild_arbiter_indexes};
use self::statements::{concurrent_index, concurrent_queues, databases, refusals, remote_dependents, sequence_rewrite};
pub use self::statements::{is_running_reindex, run_utility};
pub use self::statistics::row_counts::record_row_count;
use crate::pg::ffi::call_guarded;
use crate::transaction::catalog::{freshness, local_snapshots, progress, shared};

type AuthenticationHook = Option<unsafe extern "C-unwind" fn(*mut c_void, c_int)>;

unsafe extern "C" {
    static mut ClientAuthentication_hook: AuthenticationHook;
}

static mut NEXT_AUTHENTICATION_HOOK: AuthenticationHook = None;
static mut NODE_ADDRESS: *mut c_char = null_mut();
static mut NODE_NAME: *mut c_char = null_mut();

pub unsafe fn initialize() {
    define_settings();
    fixed_catalog::define_setting();
    build_checks::check_minor_version();
    shared::install_hooks();
    // The bootstrap script runs in single-user mode, and its objects are not replicated.
    if !pg_sys::IsPostmasterEnvironment {
        return;
    }
    statements::install_hooks();
    refusals::install_hooks();
    crate::pg::codec::stable_text::install_hooks();
    advisory::install_hooks();
    lease_checks::install_hooks();
    local_snapshots::install_hooks();
    crate::hooks::functions::install_hooks();
    launcher::register();
    if fixed_catalog::get_catalog_lsn().is_none() {
        statistics::purge::register();
    }
    freshness::register_process();
    locks::releaser::register_process();
    pg_sys::RegisterXactCallback(Some(observe_transaction), null_mut());
    pg_sys::RegisterSubXactCallback(Some(observe_subtransaction), null_mut());
    NEXT_AUTHENTICATION_HOOK = ClientAuthentication_hook;
    ClientAuthentication_hook = Some(check_catalog_is_loaded);
}

/// Returns the position up to which the local catalog includes every change.
#[inline]
pub fn get_schema_lsn() -> Lsn {
    Lsn(shared::get_state().schema_lsn.load(Ordering::Acquire))
}

unsafe fn define_settings() {
    for (name, description, variable) in [
        (
            c"waterline.node_address",
            c"The host and port at which other compute nodes reach this one.",
            &raw mut NODE_ADDRESS,
        ),
        (c"waterline.node_name", c"The name of this compute node.", &raw mut NODE_NAME),
    ] {
        pg_sys::DefineCustomStringVariable(
            name.as_ptr(),
            description.as_ptr(),
            std::ptr::null(),
            variable,
            c"".as_ptr(),
            pg_sys::GucContext::PGC_POSTMASTER,
            0,
            None,
            None,
            None,
        );
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn observe_transaction(event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    let is_committed = match event {
        pg_sys::XactEvent::XACT_EVENT_COMMIT => true,
        pg_sys::XactEvent::XACT_EVENT_ABORT => false,
        _ => return,
    };
    concurrent_index::restore_user();
    progress::end_transaction(is_committed);
    publish::end_transaction();
    invalidations::end_transaction();
    peers::end_transaction();
    peer_session::end_transaction(is_committed);
    locks::end_transaction();
    advisory::end_transaction();
    dependencies::end_transaction();
    remote_dependents::clear_changes();
    fence::clear_fenced_tables();
    sequence_rewrite::clear_copied_sequences();
    local_objects::end_transaction(is_committed);
    concurrent_queues::end_transaction();
    statements::event_triggers::end_transaction();
    databases::end_transaction(is_committed);
}

#[pg_guard]
unsafe extern "C-unwind" fn observe_subtransaction(
    event: pg_sys::SubXactEvent::Type,
    subtransaction: pg_sys::SubTransactionId,
    _parent: pg_sys::SubTransactionId,
    _argument: *mut c_void,
) {
    if event == pg_sys::SubXactEvent::SUBXACT_EVENT_ABORT_SUB {
        crate::transaction::handle::undo_forwarding(subtransaction);
        remote_dependents::roll_back_changes(subtransaction);
        fence::clear_fenced_tables();
        sequence_rewrite::clear_copied_sequences();
    }
}

/// A node without its catalog would accept passwords that have since been changed. DDL skips a node while it loads, so
/// the node must also have caught up once after the load.
#[pg_guard]
unsafe extern "C-unwind" fn check_catalog_is_loaded(port: *mut c_void, status: c_int) {
    if let Some(next_hook) = NEXT_AUTHENTICATION_HOOK {
        call_guarded!(next_hook(port, status));
    }
    if shared::get_state().freshness.get_synchronized_lsn() == Lsn::ZERO {
        crate::pg::error::Report::new("57P03", "the compute node is loading its catalog from storage").raise();
    }
    freshness::wait_for_lease();
}
