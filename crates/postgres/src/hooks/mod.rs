//! The top layer: loads the extension, and installs the hooks of all layers in order.

mod executor;
pub mod functions;
mod inverted_costs;
mod offload;
pub mod planner;
mod replication;
mod transaction_events;

use pgrx::{pg_guard, pg_sys};

use crate::access::{ctid, index, published, relation, sequence, slot, table};
use crate::ddl;
use crate::pg::{error, fail_points, huge_pages, settings};
use crate::session::{self, pool};
use crate::transaction::{self, barrier, lock_releases, parallel, speculation, spill, temporary_tables, waits};

#[pg_guard]
pub unsafe extern "C-unwind" fn _PG_init() {
    if !pg_sys::process_shared_preload_libraries_in_progress {
        error::Report::new("55000", "waterline must be listed in shared_preload_libraries").raise();
    }
    huge_pages::align_heap();
    settings::define_settings();
    fail_points::define_setting();
    parallel::define_settings();
    spill::initialize();
    temporary_tables::install_hooks();
    slot::initialize_operations();
    table::initialize_routine();
    table::install_hooks();
    index::install_hooks();
    ctid::install_hooks();
    lock_releases::install_hooks();
    transaction::block_locks::install_hooks();
    relation::install_hooks();
    published::install_hooks();
    transaction::bulk::define_settings();
    transaction_events::install_hooks();
    session::notifications::install_hooks();
    planner::install_hooks();
    offload::initialize();
    executor::install_hooks();
    barrier::install_hooks();
    speculation::install_hooks();
    session::side_effects::install_hooks();
    ddl::initialize();
    // The bootstrap script runs in single-user mode, and its objects are not replicated.
    if pg_sys::IsPostmasterEnvironment {
        ddl::install_hooks();
        functions::text_conversion::install_hooks();
        session::lease_checks::install_hooks();
        transaction::catalog::local_snapshots::install_hooks();
        functions::install_hooks();
    }
    sequence::initialize();
    waits::table_waits::install_hooks();
    if pg_sys::IsPostmasterEnvironment {
        ddl::wait_reporter::register();
    }
    pool::install_hooks();
    session::initialize();
    ddl::database_users::install_hooks();
    replication::install_hooks();
}
