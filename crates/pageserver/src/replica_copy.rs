//! Copies the rows below the horizon from another replica: first its cached rows, then one LSN interval after another,
//! newest first. Each interval is linked by itself and lowers the horizon, so an interrupted copy keeps what it has.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::task::block_in_place;
use waterline_protocol::change_batch::{Change, ChangeBatchBuilder};
use waterline_protocol::page::{CopyVersions, GetLayerSummary, LayerSummary, VersionPage};
use waterline_types::{ErrorKind, KeyRange, Lsn, Result, ShardSet, error};

use crate::peers::PagePeer;
use crate::server::Server;
use crate::store::{CopiedVersions, Entry, ScanBounds, SplitWriter};

const SUMMARY_TIMEOUT: Duration = Duration::from_secs(1);
/// A request may have to pass over many versions of other shards.
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PAGE_BYTES: usize = 1024 * 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct ReplicaCopy<'a> {
    server: &'a Server,
    peer: &'a PagePeer,
    pub summary: LayerSummary,
    /// This server's horizon in the summary's shards when the copy began.
    start_horizon: Lsn,
}

/// Chooses for each of `shards` the replica with the lowest horizon. A shard never has two sources, because one may
/// hold a version whose deletion the other has purged. That includes the source of an earlier, partial copy.
pub async fn find_replicas<'a>(server: &'a Server, peers: &'a [PagePeer], shards: ShardSet) -> Vec<ReplicaCopy<'a>> {
    let mut shards_by_horizon = BTreeMap::<Lsn, ShardSet>::new();
    let view = server.store.get_view();
    for shard in shards.iter() {
        if let Ok(horizon @ Lsn(1..)) = view.get_shard_horizon(shard)
            && view.can_link_older_versions(shard, horizon)
        {
            shards_by_horizon.entry(horizon).or_default().insert(shard);
        }
    }
    drop(view);
    let mut copies = Vec::new();
    for (start_horizon, mut shards) in shards_by_horizon {
        let request = GetLayerSummary { shards, lsn: start_horizon };
        let replies = join_all(peers.iter().map(|peer| peer.call_with_timeout(&request, SUMMARY_TIMEOUT))).await;
        let mut sources: Vec<_> =
            peers.iter().zip(replies).filter_map(|(peer, reply)| Some((peer, reply.ok()?))).collect();
        sources.sort_by_key(|(_, summary)| summary.horizon);
        for (peer, mut summary) in sources {
            summary.shards = summary.shards.intersect(&shards);
            shards = shards.subtract(&summary.shards);
            if !summary.shards.is_empty() {
                copies.push(ReplicaCopy { server, peer, summary, start_horizon });
            }
        }
    }
    copies
}

impl ReplicaCopy<'_> {
    pub async fn copy_all_rows(&self) -> Result<()> {
        if self.summary.horizon > Lsn::ZERO {
            self.copy_interval(None, self.summary.horizon).await?;
        }
        match self.copy_versions(self.summary.horizon).await {
            // The replica has evicted its oldest layers since the summary.
            Err(error) if error.kind == ErrorKind::BelowHorizon && !self.has_uncopied_versions().await? => Ok(()),
            result => result,
        }
    }

    async fn has_uncopied_versions(&self) -> Result<bool> {
        let shards = self.summary.shards;
        let lsn = self.server.store.get_view().get_horizon(&shards)?;
        let request = GetLayerSummary { shards, lsn };
        Ok(self.peer.call_with_timeout(&request, SUMMARY_TIMEOUT).await?.horizon < lsn)
    }

    /// Copies the versions above `base_lsn`, in intervals that end where the replica's layers end.
    pub async fn copy_versions(&self, base_lsn: Lsn) -> Result<()> {
        let lsns = self.summary.max_lsns.iter().map(|&lsn| lsn.max(base_lsn)).chain([base_lsn]);
        let base_lsns: BTreeSet<Lsn> = lsns.filter(|&lsn| lsn < self.start_horizon).collect();
        let mut lsn = self.start_horizon;
        for base_lsn in base_lsns.into_iter().rev() {
            self.copy_interval(Some(base_lsn), lsn).await?;
            lsn = base_lsn;
        }
        Ok(())
    }

    /// See [`CopyVersions`] for the parameters.
    async fn copy_interval(&self, base_lsn: Option<Lsn>, lsn: Lsn) -> Result<()> {
        let store = &self.server.store;
        let shards = self.summary.shards;
        let linked_lsn = base_lsn.map_or(self.start_horizon, |_| lsn);
        let mut copied = CopiedVersions { shards, base_lsn, lsn: linked_lsn, limits: Default::default() };
        let mut writer = store.create_split_writer()?;
        for &table in &self.summary.tables {
            let mut request =
                CopyVersions { table, shards, base_lsn, lsn, min_applied_lsn: self.start_horizon, after: None };
            loop {
                store.check_backfill_space(&writer)?;
                let page = self.peer.call_with_timeout(&request, PAGE_TIMEOUT).await?;
                copied.limits = copied.limits.combine_with(page.limits);
                block_in_place(|| {
                    page.versions
                        .iter()
                        .try_for_each(|Change { key, lsn, row }| writer.push_entry(table, Entry { key, lsn, row }))
                })?;
                match page.versions.get_last().filter(|_| !page.is_complete) {
                    Some(last) => request.after = Some((Bytes::copy_from_slice(last.key), last.lsn)),
                    None => break,
                }
            }
        }
        self.link_layers(writer, copied).await
    }

    async fn link_layers(&self, writer: SplitWriter, copied: CopiedVersions) -> Result<()> {
        let history_lsn = copied.limits.history_lsn;
        let wait = async {
            while self.server.get_evictable_lsn() < history_lsn {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(PAGE_TIMEOUT, wait).await;
        result
            .map_err(|_| error!(Unavailable, "LSN {history_lsn} was not applied and tiered within {PAGE_TIMEOUT:?}"))?;
        metrics::counter!("waterline_pageserver_copied_bytes_total").increment(writer.get_byte_count());
        block_in_place(|| self.server.store.link_copied_layers(writer, copied))
    }
}

impl Server {
    pub fn summarize_layers(&self, request: &GetLayerSummary) -> Result<LayerSummary> {
        let view = self.store.get_view();
        view.check_complete(request.lsn).map(|()| view.summarize_layers(request.shards, request.lsn))
    }

    pub fn export_versions(&self, request: &CopyVersions) -> Result<VersionPage> {
        let CopyVersions { table, shards, base_lsn, lsn, .. } = *request;
        let (after_key, after_lsn) = request.after.clone().unwrap_or((Bytes::new(), Lsn::MAX));
        let bounds = ScanBounds {
            range: KeyRange { start: after_key.clone(), ..KeyRange::ALL },
            base_lsn: base_lsn.unwrap_or_default(),
            ..ScanBounds::for_table(table, shards, lsn, base_lsn.unwrap_or(lsn))
        };
        let mut versions = ChangeBatchBuilder::default();
        let push_version = |Entry { key, lsn, row }: Entry<'_>| {
            if versions.get_byte_count() >= MAX_PAGE_BYTES {
                return ControlFlow::Break(());
            }
            if key != after_key || lsn < after_lsn {
                versions.push(Change { key, lsn, row });
            }
            ControlFlow::Continue(())
        };
        let view = self.store.get_view();
        view.check_complete(lsn)?;
        let flow = match base_lsn {
            Some(_) => view.export_versions(&bounds, push_version)?,
            None => view.export_cached_rows(&bounds, push_version)?,
        };
        Ok(VersionPage { versions: versions.finish(), is_complete: flow.is_continue(), limits: view.get_limits() })
    }
}
