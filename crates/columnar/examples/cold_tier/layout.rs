//! The cost of one Parquet layout for point reads and scans.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use waterline_columnar::manifest::Manifest;
use waterline_columnar::{
    DataFile, DataFileWriter, FileId, FileReader, Projection, ScanOptions, TableFiles, View, WriterOptions,
};
use waterline_types::{Direction, KeyRange, Lsn};

use crate::Source;

const POINT_READ_COUNT: u64 = 1000;
const CONCURRENT_READ_COUNT: usize = 8;
const SCAN_PARTITION_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long)]
    row_group_rows: usize,
    #[arg(long)]
    page_rows: usize,
    #[arg(long)]
    page_copy_percent: u8,
    /// The positions of the columns to scan
    #[arg(long, value_delimiter = ',')]
    scan_columns: Vec<usize>,
}

/// Keys with their rows.
type Samples = Vec<(Bytes, Bytes)>;

pub async fn measure_layout(source: &Source, options: &Options) -> anyhow::Result<Value> {
    let (file, samples) = copy_table(source, options).await?;
    let file = Arc::new(file);
    let mut files = TableFiles::default();
    files.insert_data_file(file.clone());
    let mut manifest = Manifest { watermark: Lsn::MAX, ..Default::default() };
    manifest.tables.insert(source.table.id, Arc::new(files));
    let manifest = Arc::new(manifest);
    let store = source.view.get_reader().get_object_store();
    let open_view = || View::new(FileReader::new(store.clone(), 1 << 30), manifest.clone(), Lsn::MAX);

    let view = open_view();
    view.get_rows(source.table.id, &samples.iter().map(|sample| sample.0.clone()).collect::<Vec<_>>()).await?;
    Ok(json!({
        "uri": file.info.name.to_uri(&source.root_uri),
        "bytes_per_row": file.info.size_bytes as f64 / file.info.row_count as f64,
        "point_read": measure_point_reads(source, &view, &samples).await?,
        "scan": measure_scan(source, &open_view(), options, file.info.row_count).await?,
    }))
}

async fn copy_table(source: &Source, options: &Options) -> anyhow::Result<(DataFile, Samples)> {
    let table = &source.table;
    let row_count = source.view.get_table_files(table.id).context("the table has no files")?.get_live_row_count();
    let layout = WriterOptions {
        row_group_row_count: options.row_group_rows,
        page_row_count: options.page_rows,
        page_copy_percent: options.page_copy_percent,
        uses_row_blocks: true,
        ..Default::default()
    };
    let mut writer =
        DataFileWriter::new(source.view.get_reader().get_object_store().clone(), table, FileId::generate(), layout);
    let mut samples = Samples::new();
    let mut batches = source.view.scan_rows(table.id, KeyRange::ALL, Direction::Forward, Projection::All);
    while let Some(rows) = batches.try_next().await? {
        for row in rows {
            if writer.append(&row.key, row.lsn, &row.row).await? % row_count.div_ceil(POINT_READ_COUNT) == 0 {
                samples.push((Bytes::copy_from_slice(&row.key), Bytes::copy_from_slice(&row.row)));
            }
        }
    }
    samples.shuffle(&mut rand::rng());
    Ok((writer.finish().await?.context("the table has no rows")?, samples))
}

/// Reads with the indexes cached and the pages not.
async fn measure_point_reads(source: &Source, view: &View, samples: &Samples) -> anyhow::Result<Value> {
    let totals_before = view.get_reader().get_request_totals();
    let reads = stream::iter(samples.clone()).map(|(key, expected_row)| {
        let (view, table) = (view.clone(), source.table.id);
        tokio::spawn(async move {
            view.get_reader().drop_pages();
            let start_time = Instant::now();
            let version = view.get_rows(table, &[key]).await?.remove(0);
            let elapsed_ms = start_time.elapsed().as_secs_f64() * 1000.0;
            ensure!(version.is_some_and(|version| version.row == expected_row), "a point read returned a wrong row");
            Ok(elapsed_ms)
        })
    });
    let mut latencies_ms: Vec<f64> =
        reads.buffer_unordered(CONCURRENT_READ_COUNT).map(|joined| joined?).try_collect().await?;
    latencies_ms.sort_by(f64::total_cmp);
    let (request_count, fetched_bytes) = view.get_reader().get_request_totals();
    Ok(json!({
        "p50_ms": latencies_ms[samples.len() / 2],
        "p99_ms": latencies_ms[samples.len() * 99 / 100],
        "request_count": (request_count - totals_before.0) as f64 / samples.len() as f64,
        "fetched_bytes": (fetched_bytes - totals_before.1) / samples.len() as u64,
    }))
}

async fn measure_scan(
    source: &Source,
    view: &View,
    options: &Options,
    expected_row_count: u64,
) -> anyhow::Result<Value> {
    let start_time = Instant::now();
    let projection = Projection::Columns(options.scan_columns.clone().into());
    let scan_options = ScanOptions { projection, partition_count: SCAN_PARTITION_COUNT, ..Default::default() };
    let scan = view.plan_scan(source.table.id, scan_options);
    let tasks = (0..scan.get_partition_count()).map(|partition| {
        let batches = scan.read_batches(partition, &source.table);
        tokio::spawn(batches.try_fold(0, async |count, batch| Ok(count + batch.num_rows() as u64)))
    });
    let row_count = try_join_all(tasks).await?.into_iter().sum::<Result<u64, _>>()?;
    ensure!(row_count == expected_row_count, "the scan returned {row_count} rows, expected {expected_row_count}");
    Ok(
        json!({ "seconds": start_time.elapsed().as_secs_f64(), "request_count": view.get_reader().get_request_totals().0 }),
    )
}
