//! `waterline verify`.

use anyhow::{Result, ensure};
use clap::Args;
use waterline_columnar::open_object_store;
use waterline_compute::index_verification::{IndexReport, verify_indexes};
use waterline_metadata::verify::{Report, verify_objects, verify_rows};

use crate::position::Position;
use crate::target::Target;

#[derive(Args)]
pub struct VerifyArguments {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    position: Position,
    /// Check only that every file exists with the right size, without reading it
    #[arg(long)]
    quick: bool,
}

pub async fn verify_bucket(arguments: &VerifyArguments) -> Result<()> {
    let config = arguments.target.load_config()?;
    let store = open_object_store(&config.object_store)?;
    let (lsn, manifest) = arguments.position.load_manifest(&store).await?;
    let (number, watermark) = (manifest.number, manifest.watermark);
    let Report { table_count, index_count, file_count, row_count, mut errors } =
        if arguments.quick { verify_objects(&*store, &manifest).await } else { verify_rows(store, manifest).await };
    let read_lsn = (!arguments.position.is_latest()).then_some(lsn.0);
    // A compute node cannot read damaged files either.
    let indexes =
        if arguments.quick || !errors.is_empty() { IndexReport::default() } else { verify_indexes(&config, read_lsn) };
    errors.extend(indexes.errors);
    errors.iter().for_each(|error| eprintln!("{error}"));
    ensure!(errors.is_empty(), "found {} problems in manifest {number} at watermark {watermark}", errors.len());
    print!("manifest {number} at watermark {watermark} is consistent: {table_count} tables, {file_count} files");
    if !arguments.quick {
        print!(", {row_count} rows, {index_count} indexes");
    }
    println!();
    indexes.skipped.iter().for_each(|index| println!("cannot recompute {index}"));
    match indexes.interruption {
        Some(cause) => println!("recomputed the entries of only {} indexes: {cause:#}", indexes.recomputed_count),
        None if !arguments.quick => {
            println!("recomputed the entries of {} indexes and primary keys", indexes.recomputed_count)
        }
        None => {}
    }
    Ok(())
}
