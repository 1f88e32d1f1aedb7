//! `waterline verify`.

use anyhow::{Result, ensure};
use clap::Args;
use waterline_columnar::open_object_store;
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
    let store = open_object_store(&arguments.target.load_config()?.object_store)?;
    let (_, manifest) = arguments.position.load_manifest(&store).await?;
    let (number, watermark) = (manifest.number, manifest.watermark);
    let Report { table_count, index_count, file_count, row_count, errors } =
        if arguments.quick { verify_objects(&*store, &manifest).await } else { verify_rows(store, manifest).await };
    errors.iter().for_each(|error| eprintln!("{error}"));
    ensure!(errors.is_empty(), "found {} problems in manifest {number} at watermark {watermark}", errors.len());
    print!("manifest {number} at watermark {watermark} is consistent: {table_count} tables, {file_count} files");
    if !arguments.quick {
        print!(", {row_count} rows, {index_count} indexes");
    }
    println!();
    Ok(())
}
