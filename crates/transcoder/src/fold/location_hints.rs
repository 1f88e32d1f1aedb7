//! Asks page servers for the positions of replaced rows, which they know from their cold reads.
//!
//! Invariant: a position is used only for the exact key and LSN that it was read for, and only if its file is a data
//! file of the fold's manifest. Files are immutable and a version is in one of them, so a search would find the same
//! position. [`LocationHints::fetch_locations`] enforces this. Every other row is searched for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use waterline_columnar::{FileId, MAX_WHOLE_FILE_BYTES, RowLocation, TableFiles, VersionProbe, View};
use waterline_protocol::page::{LocateVersions, PageRequest, VersionLocation};
use waterline_protocol::transport::{Peer, Transport};
use waterline_types::{Lsn, NodeName, ShardId, TableId};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// An unresponsive page server delays at most one fold in this interval.
const FAILURE_BACKOFF: Duration = Duration::from_secs(10);
const MAX_REQUEST_VERSION_COUNT: usize = 2048;

struct PageServer {
    peer: Peer<PageRequest>,
    retry_time: Mutex<Instant>,
}

pub(crate) struct LocationHints {
    transport: Transport,
    servers: Mutex<BTreeMap<NodeName, Arc<PageServer>>>,
}

impl LocationHints {
    pub fn new(transport: &Transport) -> Self {
        Self { transport: transport.clone(), servers: Mutex::default() }
    }

    /// Returns the location in `view` of each of `probes` that its shard's lock owner knows.
    pub async fn fetch_locations(
        &self,
        view: &View,
        table: TableId,
        probes: &[VersionProbe],
    ) -> Vec<Option<RowLocation>> {
        let mut locations = vec![None; probes.len()];
        let Some(files) = view.get_table_files(table).filter(|files| files.get_data_bytes() > MAX_WHOLE_FILE_BYTES)
        else {
            return locations;
        };
        let layout = &view.get_manifest().control.layout;
        let mut versions_by_owner = BTreeMap::<&NodeName, Vec<(usize, Lsn)>>::new();
        for (index, (key, lsn)) in probes.iter().enumerate() {
            if let Some(lsn) = *lsn
                && let Some(owner) = &layout.shards[ShardId::for_key(key).to_index()].owner
            {
                versions_by_owner.entry(&owner.node).or_default().push((index, lsn));
            }
        }
        let calls = versions_by_owner.iter().filter_map(|(&name, versions)| {
            let server = self.connect_to_server(name, layout.addresses.get(name)?);
            Some(async move { server.locate_versions(table, probes, versions).await })
        });
        for (index, location) in join_all(calls).await.into_iter().flatten() {
            locations[index] = is_current_location(files, &probes[index], location).then_some(location);
        }
        metrics::counter!("waterline_fold_hinted_rows_total").increment(locations.iter().flatten().count() as u64);
        locations
    }

    fn connect_to_server(&self, name: &NodeName, address: &str) -> Arc<PageServer> {
        let mut servers = self.servers.lock();
        if servers.get(name).is_none_or(|server| server.peer.get_address() != address) {
            let peer = Peer::for_node(&self.transport, name, address);
            servers.insert(name.clone(), Arc::new(PageServer { peer, retry_time: Mutex::new(Instant::now()) }));
        }
        Arc::clone(&servers[name])
    }
}

impl PageServer {
    /// `versions` and the result have indexes in `probes`.
    async fn locate_versions(
        &self,
        table: TableId,
        probes: &[VersionProbe],
        versions: &[(usize, Lsn)],
    ) -> Vec<(usize, RowLocation)> {
        let mut locations = Vec::new();
        for chunk in versions.chunks(MAX_REQUEST_VERSION_COUNT) {
            if Instant::now() < *self.retry_time.lock() {
                break;
            }
            let versions = chunk.iter().map(|&(index, lsn)| (probes[index].0.clone(), lsn)).collect();
            match self.peer.call_with_timeout(&LocateVersions { table, versions }, REQUEST_TIMEOUT).await {
                Ok(reply) => locations.extend(chunk.iter().zip(reply).filter_map(|(&(index, _), location)| {
                    let VersionLocation { file_id, position } = location?;
                    Some((index, RowLocation { file: FileId(file_id), position }))
                })),
                Err(error) => {
                    tracing::debug!(%error, "cannot get row locations from a page server");
                    *self.retry_time.lock() = Instant::now() + FAILURE_BACKOFF;
                }
            }
        }
        locations
    }
}

/// Returns false if compaction has replaced the file since the row was read.
fn is_current_location(files: &TableFiles, (key, lsn): &VersionProbe, location: RowLocation) -> bool {
    files.get_data_files().get(&location.file).is_some_and(|file| {
        location.position < file.info.row_count
            && (&file.min_key..=&file.max_key).contains(&key)
            && lsn.is_some_and(|lsn| (file.info.min_lsn..=file.info.max_lsn).contains(&lsn))
    })
}
