//! Replicates PostgreSQL's catalog through storage.

use pgrx::pg_sys;
use waterline_types::Lsn;

pub unsafe fn initialize() {}

pub unsafe fn prepare_commit() {}

pub fn record_commit(_lsn: Lsn) {}

pub fn get_schema_lsn() -> Lsn {
    Lsn::MAX
}

pub unsafe fn wait_for_schema(_schema_lsn: Lsn) {}

pub unsafe fn fence_writers(_relation: pg_sys::Relation) -> bool {
    false
}

pub unsafe fn exists_at(_relation: pg_sys::Relation, _lsn: Lsn) -> bool {
    true
}
