//! The top layer: loads the extension, and installs the hooks of all layers in order.

mod expression_role;
pub mod functions;
mod generated_columns;
mod inverted_costs;
mod libraries;
mod offload;
pub mod planner;
mod read_time;
mod replication;
mod restricted_role;

use pgrx::{pg_guard, pg_sys};

use crate::access::{ctid, executor, index, published, relation, sequence, slot, table};
use crate::ddl;
use crate::pg::{error, huge_pages, settings};
use crate::session::{self, pool};
use crate::transaction::{self, barrier, lock_releases, parallel, speculation, spill, temporary_tables, waits};

#[pg_guard]
pub unsafe extern "C-unwind" fn _PG_init() {
    if !pg_sys::process_shared_preload_libraries_in_progress {
        error::Report::new("55000", "waterline must be listed in shared_preload_libraries").raise();
    }
    huge_pages::align_heap();
    settings::define_settings();
    parallel::define_settings();
    temporary_tables::install_hooks();
    slot::initialize_operations();
    table::initialize_routine();
    table::install_hooks();
    index::install_hooks();
    ctid::install_hooks();
    lock_releases::install_hooks();
    transaction::block_locks::install_hooks();
    spill::initialize();
    relation::install_hooks();
    published::install_hooks();
    transaction::install_hooks();
    session::notifications::install_hooks();
    planner::install_hooks();
    offload::initialize();
    executor::install_hooks();
    barrier::install_hooks();
    speculation::install_hooks();
    ddl::initialize();
    sequence::initialize();
    waits::initialize();
    pool::install_hooks();
    session::initialize();
    replication::install_hooks();
    read_time::define_settings();
    restricted_role::define_settings();
    expression_role::define_settings();
    generated_columns::define_settings();
    libraries::install_hooks();
}
