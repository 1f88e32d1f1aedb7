//! `waterline verify`.

use anyhow::{Result, ensure};
use clap::Args;
use waterline_columnar::manifest::ManifestReader;
use waterline_columnar::open_object_store;
use waterline_compute::index_verification::{IndexReport, verify_indexes};
use waterline_metadata::verify::{Report, verify_objects, verify_rows};

use crate::position::Position;
use crate::target::Target;

/// The exit status if no problem was found, but some indexes could not be recomputed. Status 2 is for usage errors.
const INCOMPLETE_STATUS: i32 = 3;

#[derive(Args)]
pub struct VerifyArguments {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    position: Position,
    /// Check only that every file exists with the right size, without reading it
    #[arg(long)]
    quick: bool,
    /// Read only the object store, and recompute no index entries on a compute node
    #[arg(long)]
    bucket_only: bool,
}

pub async fn verify_bucket(arguments: &VerifyArguments) -> Result<()> {
    let config = arguments.target.load_config()?;
    let store = open_object_store(&config.object_store)?;
    let (lsn, manifest) = arguments.position.load_manifest(&store).await?;
    let (number, watermark) = (manifest.number, manifest.watermark);
    // An unfinished copy writes in epoch 0. A cluster has a later one, even before its first fold.
    ensure!(
        watermark.0 > 0 || manifest.epoch.0 > 0,
        "the bucket has no database under this prefix; if `restore --from` was interrupted, run it again"
    );
    let Report { table_count, index_count, file_count, row_count, mut errors } = if arguments.quick {
        verify_objects(&*store, &manifest).await
    } else {
        verify_rows(store.clone(), manifest).await
    };
    let read_lsn = (!arguments.position.is_latest()).then_some(lsn);
    // A compute node cannot read damaged files either.
    let should_recompute = !arguments.quick && !arguments.bucket_only && errors.is_empty();
    let indexes = if should_recompute {
        // The manifest of an earlier position may precede an upgrade or a restore, which assigns the id.
        let latest = ManifestReader::new(store).load_latest().await?;
        verify_indexes(&config, latest.cluster.as_ref().map(|cluster| cluster.id), read_lsn).await
    } else {
        IndexReport::default()
    };
    errors.extend(indexes.errors);
    errors.iter().for_each(|error| eprintln!("{error}"));
    ensure!(errors.is_empty(), "found {} problems in manifest {number} at watermark {watermark}", errors.len());
    print!("manifest {number} at watermark {watermark} is consistent: {table_count} tables, {file_count} files");
    if !arguments.quick {
        print!(", {row_count} rows, {index_count} indexes");
    }
    println!();
    if indexes.interruption.is_some() || !indexes.skipped.is_empty() {
        indexes.skipped.iter().for_each(|index| eprintln!("cannot recompute {index}"));
        indexes.interruption.iter().for_each(|cause| eprintln!("cannot recompute the remaining indexes: {cause:#}"));
        eprintln!(
            "recomputed the entries of only {} indexes; --bucket-only omits this check",
            indexes.recomputed_count
        );
        std::process::exit(INCOMPLETE_STATUS);
    }
    if should_recompute {
        println!("recomputed the entries of {} indexes and primary keys", indexes.recomputed_count);
    }
    Ok(())
}
