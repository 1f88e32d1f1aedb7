//! Measurements of the cold tier against a cluster's bucket. `bench/cold_tier.py` runs them. Each prints JSON.
//!
//! They write to the bucket, so run them only against a cluster that was started for a benchmark.

mod layout;
mod synthetic_history;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use clap::{Parser, Subcommand};
use waterline_columnar::{ColumnStore, View, get_root_uri, open_object_store};
use waterline_protocol::config::ClusterConfig;
use waterline_types::{Lsn, TableDescriptor};

#[derive(Parser)]
struct Arguments {
    /// The cluster's configuration file
    #[arg(long)]
    config: PathBuf,
    #[arg(long, default_value = "orders")]
    table: String,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Copies the table to an unpublished file with the given layout, and times point reads and a scan of it
    MeasureLayout(layout::Options),
    /// Adds descriptors of files that do not exist, with keys below the table's. The cluster must be stopped
    AddSyntheticHistory(synthetic_history::Options),
    /// Prints the size of each table's files, and how long the manifest takes to load
    DescribeTables,
}

/// The table that a command works on, at the newest watermark.
struct Source {
    view: View,
    table: Arc<TableDescriptor>,
    root_uri: String,
}

fn describe_tables(view: &View) -> Vec<serde_json::Value> {
    let manifest = view.get_manifest();
    let describe_table = |table: &Arc<TableDescriptor>| {
        let files = manifest.tables.get(&table.id)?;
        Some(serde_json::json!({
            "name": table.name,
            "is_hidden": table.is_hidden,
            "live_row_count": files.get_live_row_count(),
            "stored_row_count": files.get_data_files().values().map(|file| file.info.row_count).sum::<u64>(),
            "data_file_count": files.get_data_files().len(),
            "delete_file_count": files.get_delete_files().len(),
            "data_bytes": files.get_data_bytes(),
            "delete_bytes": files.get_delete_files().values().map(|file| file.info.size_bytes).sum::<u64>(),
        }))
    };
    manifest.control.tables.values().filter_map(describe_table).collect()
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let config = ClusterConfig::load(&arguments.config)?;
    let store = ColumnStore::new(open_object_store(&config.object_store)?, 256 << 20);
    let start_time = std::time::Instant::now();
    let manifest = store.refresh().await?;
    let load_seconds = start_time.elapsed().as_secs_f64();
    let table = manifest.control.tables.values().find(|table| table.name == arguments.table);
    let source = Source {
        table: table.with_context(|| format!("the manifest has no table {:?}", arguments.table))?.clone(),
        view: store.view_at(Lsn::MAX).await?,
        root_uri: get_root_uri(&config.object_store),
    };
    let report = match arguments.command {
        Command::MeasureLayout(options) => layout::measure_layout(&source, &options).await?,
        Command::AddSyntheticHistory(options) => synthetic_history::add_history(&source, &options).await?,
        Command::DescribeTables => {
            serde_json::json!({ "manifest_load_seconds": load_seconds, "tables": describe_tables(&source.view) })
        }
    };
    println!("{report}");
    Ok(())
}
