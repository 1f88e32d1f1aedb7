//! Prepares a bucket for a new cluster, from the manifests and files of an old one and nothing else.
//!
//! The result is a manifest whose control state has no sessions and no layout. The new log starts from that state.
//! Each restore draws a new cluster id, so no log, process or bucket of the old cluster can mix with the new one.

mod file_copies;

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use waterline_columnar::manifest::format::{list_checkpoints, list_deltas};
use waterline_columnar::manifest::registry::{MemberNames, MemberRegistry, create_registry};
use waterline_columnar::manifest::{CatalogEdit, Edit, FoldEdit, Manifest, ManifestReader, NewFiles};
use waterline_columnar::postgres_catalog::{correct_visibility, may_predate_upgrade};
use waterline_columnar::{
    DataFile, DataFileWriter, DeleteFile, FileId, FileReader, ServerCopier, View, WriterOptions, get_root_uri,
    open_object_store, write_delete_file,
};
use waterline_protocol::config::ObjectStoreConfig;
use waterline_types::record::{LeaseHolder, Watermark};
use waterline_types::{
    ClusterId, ClusterIdentity, ControlState, Epoch, Error, ErrorKind, KeyRange, Lsn, Result, RowReader,
    SKIPPED_LSN_COUNT, TableDescriptor, error,
};

use self::file_copies::FileCopier;
use crate::collector::Collector;
use crate::writer::{ManifestWriter, RETRY_INTERVAL};

const CACHE_BYTES: u64 = 256 << 20;
const CONCURRENT_FILE_COUNT: usize = 8;
const CONCURRENT_TABLE_COUNT: usize = 4;

/// Returns whether `manifest` was written by a restore, and no cluster has run on it since.
pub fn is_unused_restore(manifest: &Manifest) -> bool {
    manifest.watermark > Lsn::ZERO
        && manifest.control.layout.lsn == Lsn::ZERO
        && manifest.epoch.0 <= manifest.watermark.0
}

/// Keeps what describes the data, and drops what describes the old cluster's processes. `tables` is left empty.
fn build_control_state(old_state: &ControlState, lsn: Lsn, fence: &Manifest, manifest_number: u64) -> ControlState {
    ControlState {
        lsn,
        cluster: fence.cluster.clone(),
        commit_lsn: old_state.commit_lsn.min(lsn),
        commit_unix_us: if old_state.commit_lsn <= lsn { old_state.commit_unix_us } else { 0 },
        version: old_state.version,
        schema_lsn: old_state.schema_lsn.min(lsn),
        sequences: old_state.sequences.clone(),
        watermark: Watermark { lsn, restart_lsn: lsn, manifest_number },
        ..ControlState::default()
    }
}

pub fn draw_cluster_id() -> ClusterId {
    ClusterId(rand::random_range(1..=u64::MAX))
}

async fn take_over(
    store: &Arc<dyn ObjectStore>,
    cluster: Option<ClusterIdentity>,
    epoch: Epoch,
    max_watermark: Lsn,
) -> Result<ManifestWriter> {
    let reader = Arc::new(ManifestReader::new(store.clone()));
    let observe_error = Box::new(|error: &Error| tracing::warn!(%error, "retrying"));
    ManifestWriter::take_over_for_cluster(store.clone(), reader, cluster, epoch, max_watermark, observe_error).await
}

/// Returns the manifest that the new log starts from. `latest` must be an unused restore. If it is the fold of a copy,
/// it claims to cover all earlier positions, so only a successor is kept.
pub async fn complete_restore(store: &Arc<dyn ObjectStore>, latest: Arc<Manifest>) -> Result<Arc<Manifest>> {
    if latest.number >= latest.control.watermark.manifest_number {
        return Ok(latest);
    }
    let restored = take_over(store, latest.cluster.clone(), latest.epoch, latest.watermark).await?.get_head().clone();
    Collector::new(store.clone(), Arc::new(ManifestReader::new(store.clone()))).collect_below(&restored, &[]).await?;
    Ok(restored)
}

/// Continues the chain in `store` from its last watermark. Retained history and pins stay readable.
///
/// `cluster` must be the successor in the old log's member registry. Concurrent calls return the same manifest.
pub async fn restore_in_place(
    store: &Arc<dyn ObjectStore>,
    cluster: &ClusterIdentity,
    members: MemberNames,
) -> Result<Arc<Manifest>> {
    create_registry(&**store, cluster.id, &MemberRegistry::for_restore(members)).await?;
    loop {
        let latest = ManifestReader::new(store.clone()).load_latest().await?;
        let is_restored = latest.control.cluster.as_ref().is_some_and(|folded| folded.id == cluster.id);
        let writer_id = latest.cluster.as_ref().map(|writer| &writer.id);
        if is_restored && writer_id == Some(&cluster.id) && is_unused_restore(&latest) {
            return Ok(latest);
        }
        if is_restored || ![Some(&cluster.id), cluster.ancestor_ids.last()].contains(&writer_id) {
            return Err(error!(InvalidInput, "another restore or cluster has written to the bucket meanwhile"));
        }
        match commit_restore(store.clone(), cluster, latest.watermark).await {
            Err(error)
                if ManifestReader::new(store.clone()).load_latest().await?.watermark > latest.watermark
                    || error.kind == ErrorKind::WrongNode =>
            {
                tokio::time::sleep(RETRY_INTERVAL.mul_f64(rand::random_range(1.0..10.0))).await;
            }
            result => return result,
        }
    }
}

/// Commits nothing if a fold has advanced the bucket beyond `watermark`.
async fn commit_restore(
    store: Arc<dyn ObjectStore>,
    cluster: &ClusterIdentity,
    watermark: Lsn,
) -> Result<Arc<Manifest>> {
    let lsn = Lsn(watermark.0 + SKIPPED_LSN_COUNT);
    let mut writer = take_over(&store, Some(cluster.clone()), Epoch(lsn.0), watermark).await?;
    let head = writer.get_head().clone();
    let mut control = build_control_state(&head.control, lsn, &head, head.number + 1);
    control.skipped_ranges =
        [&head.control.skipped_ranges[..], std::slice::from_ref(&(head.watermark.next()..lsn))].concat();
    control.purge_requests = head.control.purge_requests.clone();
    // The lost log may have raised the floor and released pins after the watermark, and their files may be gone.
    control.retention_floor = head.control.retention_floor.max(find_collected_watermark(&*store).await?);
    let reader = ManifestReader::new(store.clone());
    for (holder, lease) in head.control.leases.iter().filter(|(holder, _)| matches!(holder, LeaseHolder::Pin(_))) {
        match reader.load_for_lsn(lease.lsn).await {
            Err(error) if error.kind == ErrorKind::SnapshotTooOld => {}
            // The pin stays, since its manifest may yet be repaired.
            Err(error) if error.kind == ErrorKind::Corrupt => {
                tracing::warn!(%error, "the pin at LSN {} is not readable", lease.lsn);
                control.leases.insert(holder.clone(), *lease);
            }
            result => drop(control.leases.insert(holder.clone(), result.map(|_| *lease)?)),
        }
    }
    let edit = FoldEdit { base_watermark: head.watermark, control, ..FoldEdit::default() };
    writer.commit_edit(Edit::Fold(Arc::new(edit)), FileId::default()).await
}

/// Returns the watermark of the checkpoint that the last garbage collection left as the start of the chain.
async fn find_collected_watermark(store: &dyn ObjectStore) -> Result<Lsn> {
    let deltas = list_deltas(store, 0).await?;
    let first_number = deltas.chunk_by(|number, next| number + 1 == *next).next_back().map_or(0, |run| run[0]);
    let checkpoints = if first_number > 1 { list_checkpoints(store).await? } else { Vec::new() };
    Ok(checkpoints.iter().find(|name| name.number >= first_number).map_or(Lsn::ZERO, |name| name.watermark))
}

/// Copies the state at one LSN to another bucket or prefix. The source is only read.
pub struct RestoreCopy {
    view: View,
    target: Arc<dyn ObjectStore>,
    file_copier: Arc<FileCopier>,
    target_root_uri: String,
    is_branch: bool,
}

impl RestoreCopy {
    /// `manifest` must cover `lsn`.
    pub fn open(
        source: &ObjectStoreConfig,
        manifest: Arc<Manifest>,
        lsn: Lsn,
        target: &ObjectStoreConfig,
    ) -> Result<Self> {
        let view = View::new(FileReader::open_for_jobs(source, CACHE_BYTES)?, manifest, lsn);
        let file_copier = Arc::new(FileCopier {
            source: view.clone(),
            target_reader: FileReader::open_for_jobs(target, CACHE_BYTES)?,
            server_copier: ServerCopier::open(source, target)?,
        });
        Ok(Self {
            view,
            target: open_object_store(target)?,
            file_copier,
            target_root_uri: get_root_uri(target),
            is_branch: false,
        })
    }

    /// Makes the target name the source's files instead of copies. It must be a branch, whose pin keeps them.
    #[must_use]
    pub fn inherit_files(self) -> Self {
        Self { is_branch: true, ..self }
    }

    /// Copies the files, then publishes them. A run that was interrupted can be repeated, and skips what it had copied.
    pub async fn run_copy(&self, members: MemberNames) -> Result<Arc<Manifest>> {
        // A copy writes in epoch 0. Any other is that of a cluster, even if it has not folded yet.
        let latest = ManifestReader::new(self.target.clone()).load_latest().await?;
        if latest.watermark > Lsn::ZERO || latest.epoch > Epoch::default() {
            return Err(error!(
                InvalidInput,
                "{} already holds a database; choose an empty prefix", self.target_root_uri
            ));
        }
        let (manifest, lsn) = (self.view.get_manifest(), self.view.get_lsn());
        let mut edit = FoldEdit::default();
        let mut descriptors = manifest.get_descriptors_at(lsn);
        let whole_files = descriptors.values().flat_map(|descriptor| self.partition_files(descriptor).0);
        edit.files.row_files = whole_files.collect();
        if !self.is_branch {
            self.file_copier.copy_files(edit.files.iter_files().cloned().collect()).await?;
            edit.files.iter_files_mut().for_each(|file| file.pack = None);
        }
        let rewrites = futures::stream::iter(descriptors.values()).map(|descriptor| self.rewrite_files(descriptor));
        for files in rewrites.buffered(CONCURRENT_TABLE_COUNT).try_collect::<Vec<_>>().await? {
            edit.files.row_files.extend(files.row_files);
            edit.files.delete_files.extend(files.delete_files);
        }
        self.file_copier.delete_markers().await?;
        // The new identity does not record that the descriptors are of an earlier format.
        if may_predate_upgrade(&self.view) {
            descriptors = correct_visibility(&self.view, &descriptors).await?;
        }
        for (table, descriptor) in descriptors {
            edit.catalog_edits.push(CatalogEdit { lsn, table, descriptor: Some(descriptor) });
        }
        let cluster = ClusterIdentity::for_restore(draw_cluster_id(), manifest.cluster.as_ref());
        create_registry(&*self.target, cluster.id, &MemberRegistry::for_restore(members)).await?;
        let mut writer = take_over(&self.target, Some(cluster), Epoch::default(), Lsn::ZERO).await?;
        edit.control = build_control_state(&manifest.control, lsn, writer.get_head(), writer.get_head().number + 2);
        (edit.control.sequences, edit.control.retention_floor) = (manifest.get_sequences_at(lsn), lsn);
        complete_restore(&self.target, writer.commit_edit(Edit::Fold(Arc::new(edit)), FileId::default()).await?).await
    }

    /// Returns the data files of `table` that are copied whole, and those that may hold later rows or later columns.
    /// Only the files of the last fold can, and nothing has been deleted from those.
    fn partition_files(&self, table: &TableDescriptor) -> (Vec<Arc<DataFile>>, Vec<Arc<DataFile>>) {
        let (manifest, lsn) = (self.view.get_manifest(), self.view.get_lsn());
        let files = self.view.get_table_files(table.id).into_iter().flat_map(|files| files.get_data_files().values());
        files.cloned().partition(|file| lsn == manifest.watermark || file.info.max_lsn <= manifest.min_readable_lsn)
    }

    async fn rewrite_files(&self, table: &TableDescriptor) -> Result<NewFiles> {
        let mut outputs = NewFiles::default();
        let Some(files) = self.view.get_table_files(table.id) else { return Ok(outputs) };
        let lsn = self.view.get_lsn();
        let history_files = files.get_history_files().values().filter(|_| lsn < self.view.get_manifest().watermark);
        for file in self.partition_files(table).1.iter().chain(history_files).filter(|file| file.info.min_lsn <= lsn) {
            outputs.row_files.extend(copy_visible_rows(&self.view, &self.target, table, file).await?);
        }
        // The branch's catalog and compactor replace the URIs in an inherited delete file, as in a copy of a bucket.
        let (inherited_files, other_files): (Vec<_>, Vec<_>) =
            files.get_delete_files().values().partition(|file| self.is_branch && file.info.max_lsn <= lsn);
        outputs.delete_files.extend(inherited_files.into_iter().cloned());
        let rewrites = futures::stream::iter(other_files).map(async |file: &Arc<DeleteFile>| {
            let mut deletes = self.view.read_deletes(file).await?;
            deletes.retain(|delete| delete.lsn <= lsn && files.get_data_files().contains_key(&delete.location.file));
            // A delete file names its targets by URI, so it cannot be copied as it is.
            write_delete_file(self.target.clone(), &self.target_root_uri, table.id, FileId::generate(), &deletes).await
        });
        let delete_files: Vec<_> = rewrites.buffer_unordered(CONCURRENT_FILE_COUNT).try_collect().await?;
        outputs.delete_files.extend(delete_files.into_iter().flatten().map(Arc::new));
        Ok(outputs)
    }
}

/// Leaves out the columns that `table` does not have yet, whose positions the new cluster may give to others.
pub(crate) async fn copy_visible_rows(
    view: &View,
    target: &Arc<dyn ObjectStore>,
    table: &TableDescriptor,
    file: &Arc<DataFile>,
) -> Result<Option<Arc<DataFile>>> {
    let mut writer = DataFileWriter::new(target.clone(), table, FileId::generate(), WriterOptions::default());
    let mut batches = view.merge_files(table.id, vec![file.clone()], KeyRange::ALL);
    let mut values = Vec::new();
    while let Some(rows) = batches.try_next().await? {
        for row in rows {
            values.clear();
            for value in RowReader::new(&row.row).take(table.columns.len()) {
                value?.encode(&mut values);
            }
            writer.append(&row.key, row.lsn, &values).await?;
        }
    }
    Ok(writer.finish().await?.map(|output| Arc::new(DataFile { is_rewrite: file.is_rewrite, ..output })))
}
