//! What still holds a table's erased rows after `waterline purge` has rewritten its files.

use std::time::Duration;

use anyhow::Result;
use waterline_columnar::manifest::ManifestReader;
use waterline_columnar::manifest::rpc::{EndHistory, MetadataRequest};
use waterline_columnar::{BranchRecord, FileId, build_branch_config, open_object_store};
use waterline_metadata::verify::has_table_name;
use waterline_protocol::config::ObjectStoreConfig;
use waterline_protocol::log::GetControlState;
use waterline_protocol::singleton::SingletonClient;
use waterline_protocol::transport::Transport;
use waterline_protocol::{ClusterConfig, LogClient, Role};
use waterline_types::record::LeaseHolder;
use waterline_types::schema::MOVED_ROWS;
use waterline_types::{ControlState, ErrorKind, Lsn, TableId};

use crate::branch::list_stored_branches;
use crate::tier::request_fold;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const PACK_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// A pack keeps its replaced files. Returns a watermark from `lsn` on whose manifest has no pack up to `max_file_id`.
async fn wait_for_pack_rewrites(
    config: &ClusterConfig,
    transport: &Transport,
    mut lsn: Lsn,
    max_file_id: FileId,
) -> Result<Lsn> {
    let (reader, log) =
        (ManifestReader::new(open_object_store(&config.object_store)?), LogClient::new(config, transport));
    loop {
        reader.load_latest().await?;
        let manifest = reader.load_first_for_lsn(lsn).await?;
        let file_count =
            manifest.iter_files().filter(|file| file.pack.is_some_and(|pack| pack.id <= max_file_id)).count();
        if file_count == 0 {
            return Ok(lsn);
        }
        eprintln!("waiting: {file_count} files are in packs, which are rewritten within 15 minutes");
        tokio::time::sleep(PACK_POLL_INTERVAL).await;
        lsn = request_fold(config, transport, log.call_leader(&GetControlState).await?.lsn).await?;
    }
}

/// Returns whether the first manifest at `watermark` records a change of a primary key up to `max_lsn`.
pub async fn has_moved_keys(config: &ClusterConfig, watermark: Lsn, max_lsn: Lsn) -> Result<bool> {
    let reader = ManifestReader::new(open_object_store(&config.object_store)?);
    reader.load_latest().await?;
    let manifest = reader.load_first_for_lsn(watermark).await?;
    let mut files = manifest.tables.get(&MOVED_ROWS).into_iter().flat_map(|files| files.get_data_files().values());
    Ok(files.any(|file| file.info.min_lsn <= max_lsn))
}

/// Returns once no position below `lsn` is readable without a pin, and the files that only those needed are deleted.
pub async fn end_history(config: &ClusterConfig, transport: &Transport, lsn: Lsn) -> Result<()> {
    let max_file_id = FileId::generate();
    let lsn = wait_for_pack_rewrites(config, transport, lsn, max_file_id).await?;
    let metadata = SingletonClient::<MetadataRequest>::new(config, transport, Role::Metadata);
    let (request, mut reported_obstacle) = (EndHistory { lsn, max_file_id }, String::new());
    loop {
        let obstacle = match metadata.call_active(&request).await {
            Ok(None) => return Ok(()),
            Ok(Some(obstacle)) => obstacle,
            // A compaction may replace a file of moved rows as it expires.
            Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::SerializationFailure) => {
                error.to_string()
            }
            Err(error) => return Err(error.into()),
        };
        if obstacle != reported_obstacle {
            eprintln!("waiting: {obstacle}");
            reported_obstacle = obstacle;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns `path`, which names the branch in `store_config`, and the paths of its descendants.
async fn list_branch_paths(store_config: ObjectStoreConfig, path: String) -> Result<Vec<String>> {
    let (mut pending_branches, mut paths) = (vec![(store_config, path)], Vec::new());
    while let Some((store_config, path)) = pending_branches.pop() {
        for name in list_stored_branches(&*open_object_store(&store_config)?).await? {
            pending_branches.push((build_branch_config(&store_config, &name), format!("{path}/{name}")));
        }
        paths.push(path);
    }
    Ok(paths)
}

/// Prints each pin, branch and index build from before `purge_lsn` that has one of `tables`, or an earlier table called `table_name`.
pub async fn print_holders(
    config: &ClusterConfig,
    control: &ControlState,
    (table_name, tables): (&str, &[TableId]),
    purge_lsn: Lsn,
) -> Result<()> {
    let store = open_object_store(&config.object_store)?;
    if BranchRecord::read_record(&*store).await?.is_some() {
        println!("This cluster is a branch, and its inherited files may hold erased rows until it is deleted.");
    }
    let reader = ManifestReader::new(store);
    for (holder, lease) in control.leases.iter().filter(|(_, lease)| lease.lsn < purge_lsn) {
        let message = match holder {
            LeaseHolder::Pin(name) => format!("Pin {name} may hold erased rows until it is released."),
            LeaseHolder::Job(job) => {
                let ids = control.bulk.jobs.get(job).into_iter().flat_map(|job| &job.definition.tables);
                let names: Vec<_> = ids.filter_map(|id| Some(&*control.tables.get(id)?.name)).collect();
                format!("The index build on {names:?} may hold erased rows until it ends or its index is dropped.")
            }
            LeaseHolder::Session(_) | LeaseHolder::PinReader(..) | LeaseHolder::Catalog(_) => continue,
        };
        // A damaged manifest may have the table. The pin also keeps the rest of its fold, and its packs.
        let has_table = reader.load_for_lsn(lease.lsn).await.map_or(true, |manifest| {
            let old_tables = manifest.get_descriptors_at(manifest.min_readable_lsn);
            let mut descriptors = old_tables.values().chain(manifest.control.tables.values());
            descriptors.any(|table| tables.contains(&table.id) || has_table_name(table, table_name))
        });
        match holder.get_branch_name() {
            _ if !has_table => {}
            None => println!("{message}"),
            Some(name) => {
                for path in list_branch_paths(build_branch_config(&config.object_store, name), name.to_owned()).await? {
                    println!("Branch {path} may hold erased rows until it is deleted.");
                }
            }
        }
    }
    Ok(())
}
