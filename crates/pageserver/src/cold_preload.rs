//! Decides for which tables the block indexes, directories and deletes are kept locally, so that a cold row takes one GET.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::sleep;
use waterline_columnar::manifest::Manifest;
use waterline_types::{Result, TableId};

use crate::server::Server;

const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// A round visits every file, so it takes the same share of a core at any size.
const ROUND_INTERVAL_PER_FILE: Duration = Duration::from_micros(100);
const FAILURE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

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

/// Reads do not wait for it. Until their file is loaded, they fetch what they need of it themselves.
pub async fn preload_column_files(server: Arc<Server>) -> Result<()> {
    let mut previous_input = None;
    loop {
        let (manifest, start_time) = (Arc::clone(server.cold.get_newest_view().get_manifest()), Instant::now());
        let input = (manifest.number, list_preloaded_tables(&server, &manifest));
        let mut interval = MIN_ROUND_INTERVAL.max(ROUND_INTERVAL_PER_FILE * manifest.get_file_count() as u32);
        if previous_input.as_ref() != Some(&input) {
            let missing_count = server.cold.column_store.get_reader().preload_tables(&manifest, &input.1).await;
            if start_time.elapsed() > interval {
                tracing::info!(duration = ?start_time.elapsed(), missing_count, "preloaded block indexes and deletes");
            }
            if missing_count > 0 {
                interval = interval.max(FAILURE_RETRY_INTERVAL);
            }
            previous_input = (missing_count == 0).then_some(input);
        }
        drop(manifest);
        sleep(interval).await;
    }
}
