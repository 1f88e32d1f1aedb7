//! `waterline verify`.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use clap::Args;
use object_store::{ObjectStore, ObjectStoreExt};
use waterline_columnar::manifest::format::get_delta_path;
use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_columnar::{get_root_uri, open_object_store};
use waterline_compute::index_verification::{IndexReport, verify_indexes};
use waterline_metadata::verify::{Report, verify_objects, verify_rows};
use waterline_protocol::log::GetControlState;
use waterline_protocol::transport::Transport;
use waterline_protocol::{ClusterConfig, LogClient, Role};
use waterline_types::Lsn;

use crate::position::Position;
use crate::status::StatusClient;
use crate::target::Target;

/// The exit status if no problem was found, but some indexes could not be recomputed. Status 2 is for usage errors.
const INCOMPLETE_STATUS: i32 = 3;
const MAX_ATTEMPT_COUNT: usize = 10;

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

/// Returns the position, its manifest, and the result of checking that manifest's files.
///
/// The command holds no lease, so the collector may delete replaced files meanwhile. It deletes their manifests first, so
/// problems are final if the manifest is still stored. Otherwise the check starts again.
async fn verify_files(
    arguments: &VerifyArguments,
    store: &Arc<dyn ObjectStore>,
) -> Result<(Lsn, Arc<Manifest>, Report)> {
    let (mut lsn, mut manifest) = arguments.position.load_manifest(store).await?;
    // An unfinished copy writes in epoch 0. A cluster has a later one, even before its first fold.
    ensure!(
        manifest.watermark.0 > 0 || manifest.epoch.0 > 0,
        "the bucket has no database under this prefix; if `restore --from` was interrupted, run it again"
    );
    for _ in 0..MAX_ATTEMPT_COUNT {
        let report = if arguments.quick {
            verify_objects(&**store, &manifest).await
        } else {
            verify_rows(store.clone(), manifest.clone()).await
        };
        let number = manifest.number;
        if !report.errors.is_empty()
            && let Err(object_store::Error::NotFound { .. }) = store.head(&get_delta_path(number)).await
        {
            (lsn, manifest) = arguments.position.load_manifest(store).await?;
        }
        if manifest.number == number {
            return Ok((lsn, manifest, report));
        }
        eprintln!("manifest {number} expired during the check; --pin checks a position that does not expire");
    }
    bail!("{MAX_ATTEMPT_COUNT} checks each took longer than settings.retention_seconds; create a pin and use --pin")
}

/// A plain copy of a bucket has the cluster id of its source, and its configuration may have the source's nodes.
async fn check_nodes_use_bucket(config: &ClusterConfig, store: &Arc<dyn ObjectStore>) -> Result<()> {
    let reports = StatusClient::new(config)?.fetch_reports(config.iter_nodes(Role::Compute)).await;
    let (root_uri, mut has_unproven_node) = (get_root_uri(&config.object_store), false);
    for report in reports {
        let (endpoint, node_uri) = report.and_then(|report| report.bucket_location).unzip();
        if let Some(node_uri) = node_uri.filter(|uri| *uri != root_uri) {
            bail!("the compute nodes use {node_uri}, which is not the verified {root_uri}");
        }
        has_unproven_node |= endpoint.as_ref() != Some(&config.object_store.endpoint);
    }
    // One store can have several names, and a node that has recomputed indexes may have missed the request for its report.
    if has_unproven_node {
        let state = LogClient::new(config, &Transport::new(config)?).call_leader(&GetControlState).await?;
        let logged_number = state.watermark.manifest_number;
        let number = ManifestReader::new(store.clone()).load_latest().await?.number;
        ensure!(number >= logged_number, "the compute nodes use manifest {logged_number}, which this bucket lacks");
    }
    Ok(())
}

pub async fn verify_bucket(arguments: &VerifyArguments) -> Result<()> {
    let config = arguments.target.load_config()?;
    let store = open_object_store(&config.object_store)?;
    let (lsn, manifest, report) = verify_files(arguments, &store).await?;
    let (number, watermark) = (manifest.number, manifest.watermark);
    let Report { table_count, index_count, file_count, row_count, mut errors } = report;
    let read_lsn = (!arguments.position.is_latest()).then_some(lsn);
    // A compute node cannot read damaged files either.
    let should_recompute = !arguments.quick && !arguments.bucket_only && errors.is_empty();
    let mut indexes = if should_recompute {
        // The manifest of an earlier position may precede an upgrade or a restore, which assigns the id.
        let latest = ManifestReader::new(store.clone()).load_latest().await?;
        verify_indexes(&config, latest.cluster.as_ref().map(|cluster| cluster.id), read_lsn).await
    } else {
        IndexReport::default()
    };
    if indexes.recomputed_count > 0
        && read_lsn.is_none()
        && let Err(cause) = check_nodes_use_bucket(&config, &store).await
    {
        indexes = IndexReport::for_interruption(cause);
    }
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
