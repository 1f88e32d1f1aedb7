//! Tests of column files through the crate's public API.

mod database;
mod disk_cache;
mod faults;
mod histories;
mod locator;
mod recording_store;
mod requests;
mod row_blocks;
mod table_files;
mod values;
