//! Decides for which tables the block indexes, directories and deletes are kept locally, so that a cold row takes one GET.

use std::cmp::Reverse;
use std::sync::Arc;

use waterline_columnar::manifest::Manifest;
use waterline_types::{Result, TableId};

use crate::server::Server;

/// Returns the tables of `manifest` that are not resident: first those with cold reads, and then the largest.
pub fn list_preloaded_tables(server: &Server, manifest: &Manifest) -> Vec<TableId> {
    let view = server.store.get_view();
    let shards = view.get_served_shards();
    let tables = manifest.tables.iter().filter(|(table, _)| view.get_resident_lsn(**table, &shards).is_none());
    let mut tables: Vec<_> = tables
        .map(|(&table, files)| (Reverse((server.cold.has_read_table(table), files.get_data_bytes())), table))
        .collect();
    tables.sort_unstable();
    tables.into_iter().map(|(_, table)| table).collect()
}

/// Runs beside the first reads, which wait only for their own files.
pub async fn preload_column_files(server: Arc<Server>) -> Result<()> {
    let select_tables = || {
        let manifest = Arc::clone(server.cold.get_newest_view().get_manifest());
        let tables = list_preloaded_tables(&server, &manifest);
        Some((manifest, tables))
    };
    server.cold.column_store.get_reader().run_preloader(select_tables).await;
    Ok(())
}
