//! The extension for stock PostgreSQL 18 that keeps tables, indexes, sequences and the catalog in Waterline.
//!
//! Safety convention: a pointer that PostgreSQL passes to a callback is valid for that call, and an `unsafe fn` here
//! requires the same of its pointer arguments. Comments give only the conditions beyond that.

#![allow(unsafe_op_in_unsafe_fn, clippy::missing_safety_doc)]

mod barrier;
mod builtin;
mod codec;
mod ctid;
mod ddl;
mod error;
mod executor;
mod ffi;
mod functions;
mod handle;
mod huge_pages;
mod index;
mod local;
mod lock_releases;
mod parallel;
mod planner;
mod pool;
mod relation;
mod scan;
mod sequence;
mod sessions;
mod settings;
mod slot;
mod snapshot;
mod speculation;
mod spill;
mod table;
mod temporary_tables;
mod transaction;
mod waits;

use pgrx::{pg_guard, pg_sys};

pgrx::pg_module_magic!();

#[pg_guard]
pub unsafe extern "C-unwind" fn _PG_init() {
    if !pg_sys::process_shared_preload_libraries_in_progress {
        error::Report::new("55000", "waterline must be listed in shared_preload_libraries").raise();
    }
    huge_pages::align_heap();
    settings::define_settings();
    parallel::define_settings();
    spill::initialize();
    temporary_tables::install_hooks();
    slot::initialize_operations();
    table::initialize_routine();
    table::install_hooks();
    index::install_hooks();
    ctid::install_hooks();
    lock_releases::install_hooks();
    relation::install_hooks();
    transaction::install_hooks();
    planner::install_hooks();
    executor::install_hooks();
    barrier::install_hooks();
    speculation::install_hooks();
    ddl::initialize();
    sequence::initialize();
    waits::initialize();
    pool::install_hooks();
    sessions::initialize();
}
