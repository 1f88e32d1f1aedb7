//! Garbage collection.
//!
//! One rule covers replaced files, dropped tables and the leftovers of crashed jobs: a file is garbage if the oldest
//! retained manifest does not name it and its id is below that manifest's `min_new_file_id`. No later manifest can
//! add such a file, so the rule stays true however long the collector is paused, and depends on no clock. A pin below
//! the oldest manifest keeps one checkpoint and the files that it names, or, while that is damaged, all files up to its
//! [`PinBound`]. If no fold follows the oldest manifest, the rule is applied to it and all its successors together.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use object_store::path::Path;
use waterline_columnar::manifest::format::{CheckpointName, get_delta_path, list_checkpoints, list_deltas};
use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_columnar::{FileId, FileName, TABLES_PREFIX, convert_store_error};
use waterline_types::{Error, ErrorKind, Lsn, Result, error};

use crate::pin_bounds::{PinBound, find_max_stored_file_id, list_pin_bounds};
use crate::writer::write_checkpoint;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SweepResult {
    pub deleted_file_count: u64,
    pub deleted_bytes: u64,
    /// The lowest id among the files that the manifest does not name, but that a later manifest may.
    pub min_undecided_file_id: Option<FileId>,
    /// Why the manifest of a pin is not readable.
    pub pin_damage: Option<Error>,
}

/// Returns the numbers of the deltas and checkpoints that the manifest of `lsn` may be rebuilt from.
fn find_repair_range(checkpoints: &[CheckpointName], lsn: Lsn, oldest_number: u64) -> RangeInclusive<u64> {
    let (lower, upper) = checkpoints.split_at(checkpoints.partition_point(|name| name.watermark < lsn));
    lower.last().map_or(0, |name| name.number)..=upper.first().map_or(oldest_number, |name| name.number)
}

pub struct Collector {
    store: Arc<dyn ObjectStore>,
    reader: Arc<ManifestReader>,
    scans_all_successors: bool,
}

impl Collector {
    pub fn new(store: Arc<dyn ObjectStore>, reader: Arc<ManifestReader>) -> Self {
        Self { store, reader, scans_all_successors: false }
    }

    /// Also collects the files that were replaced shortly before the oldest manifest, by reading every retained delta.
    #[must_use]
    pub fn scan_all_successors(self) -> Self {
        Self { scans_all_successors: true, ..self }
    }

    /// Returns the oldest manifest that is still needed: one that was current at `cutoff_unix_ms` or later, or that
    /// serves a position at or above `min_leased_lsn`. It is the first readable manifest with its watermark.
    pub async fn find_oldest_needed(
        &self,
        retention_floor: Lsn,
        cutoff_unix_ms: u64,
        min_leased_lsn: Lsn,
    ) -> Result<Arc<Manifest>> {
        let head = self.reader.load_latest().await?;
        let scan_from = |start| self.scan_expired_manifests(start, &head, cutoff_unix_ms, min_leased_lsn);
        let error = match async { scan_from(self.reader.load_first_for_lsn(retention_floor).await?).await }.await {
            Err(error) if matches!(error.kind, ErrorKind::Corrupt | ErrorKind::SnapshotTooOld) => error,
            result => return result,
        };
        // A damaged or missing manifest holds collection back only until a later checkpoint has expired.
        let checkpoints = list_checkpoints(&*self.store).await?;
        let unleased_lsns = retention_floor..=min_leased_lsn;
        for name in checkpoints.into_iter().rev() {
            if name.number <= head.number
                && unleased_lsns.contains(&name.watermark)
                && let Ok(checkpoint) = self.reader.read_checkpoint(name).await
                && checkpoint.unix_ms <= cutoff_unix_ms
            {
                return scan_from(checkpoint).await;
            }
        }
        Err(Error { kind: ErrorKind::Corrupt, ..error })
    }

    async fn scan_expired_manifests(
        &self,
        mut current: Arc<Manifest>,
        head: &Manifest,
        cutoff_unix_ms: u64,
        min_leased_lsn: Lsn,
    ) -> Result<Arc<Manifest>> {
        let mut oldest = current.clone();
        let mut deltas = self.reader.read_deltas(current.number + 1..=head.number);
        // A manifest is trusted only once its successor links to it, because a paused writer can recreate a number.
        while let Some(delta) = deltas.try_next().await? {
            let next = Arc::new(current.apply_delta(&delta)?);
            if delta.unix_ms > cutoff_unix_ms || current.watermark >= min_leased_lsn {
                return Ok(oldest);
            }
            if next.watermark > current.watermark {
                oldest = next.clone();
            }
            current = next;
        }
        if current.id != head.id {
            return Err(error!(Corrupt, "manifest {} has two versions", head.number));
        }
        Ok(oldest)
    }

    /// Deletes the manifests below `oldest` and the garbage files. The log's retention floor must already be above
    /// `oldest.min_readable_lsn`, and `pinned_lsns` must have been read from the log after that.
    pub async fn collect_below(&self, oldest: &Arc<Manifest>, pinned_lsns: &[Lsn]) -> Result<SweepResult> {
        let checkpoints = list_checkpoints(&*self.store).await?;
        let (mut kept_numbers, mut named_ids) = (HashSet::new(), HashSet::new());
        let mut keep_manifest = async |manifest: Arc<Manifest>| {
            named_ids.extend(manifest.iter_object_ids());
            if kept_numbers.insert(manifest.number) && !self.has_checkpoint(&manifest).await? {
                write_checkpoint(&*self.store, manifest).await?;
            }
            Ok::<_, Error>(())
        };
        let bounds = list_pin_bounds(&*self.store).await?;
        let (mut damaged_ranges, mut max_kept_id, mut pin_damage) = (Vec::new(), None, None);
        for &lsn in pinned_lsns.iter().filter(|&&lsn| lsn <= oldest.min_readable_lsn && lsn > Lsn::ZERO) {
            let stored_id = bounds.iter().filter(|bound| bound.lsn == lsn).map(|bound| bound.max_file_id).min();
            let max_file_id = match self.reader.load_first_for_lsn(lsn).await {
                Ok(manifest) => {
                    keep_manifest(manifest.clone()).await?;
                    manifest.iter_object_ids().max().unwrap_or_default()
                }
                Err(cause) if matches!(cause.kind, ErrorKind::Corrupt | ErrorKind::SnapshotTooOld) => {
                    pin_damage = Some(error!(Corrupt, "{cause}; repair the manifest of LSN {lsn}, or release its pin"));
                    damaged_ranges.push(find_repair_range(&checkpoints, lsn, oldest.number));
                    let max_file_id = match stored_id {
                        Some(id) => id,
                        None => find_max_stored_file_id(&*self.store).await?,
                    };
                    max_kept_id = max_kept_id.max(Some(max_file_id));
                    max_file_id
                }
                Err(error) => return Err(error),
            };
            if stored_id != Some(max_file_id) {
                PinBound { lsn, max_file_id }.write_object(&*self.store).await?;
            }
        }
        keep_manifest(oldest.clone()).await?;
        // Manifests go first, so that a stored manifest never names a deleted file.
        let is_old =
            |number: u64| number < oldest.number && !damaged_ranges.iter().any(|range| range.contains(&number));
        let old_checkpoints =
            checkpoints.iter().filter(|name| is_old(name.number) && !kept_numbers.contains(&name.number));
        let old_bounds =
            bounds.iter().filter(|bound| bound.lsn <= oldest.min_readable_lsn && !pinned_lsns.contains(&bound.lsn));
        let old_paths = old_checkpoints.map(|name| name.to_path()).chain(old_bounds.map(|bound| bound.to_path()));
        self.delete_objects(old_paths.collect()).await?;
        let old_deltas = list_deltas(&*self.store, 0).await?.into_iter().filter(|&number| is_old(number));
        self.delete_objects(old_deltas.map(get_delta_path).collect()).await?;
        let last = self.scan_successors(oldest, &mut named_ids).await?;
        let is_kept = |id: &FileId| Some(*id) <= max_kept_id || named_ids.contains(id);
        Ok(SweepResult { pin_damage, ..self.sweep_files(is_kept, last.min_new_file_id).await? })
    }

    /// While no fold follows `oldest`, as on a full disk, no later manifest can become the oldest. Returns the newest
    /// one then or if `scans_all_successors`, and adds to `named_ids` the files of all up to it. Otherwise returns `oldest`.
    async fn scan_successors(&self, oldest: &Arc<Manifest>, named_ids: &mut HashSet<FileId>) -> Result<Arc<Manifest>> {
        let (mut current, head) = (oldest.clone(), self.reader.get_cached_latest());
        if head.watermark != oldest.watermark && !self.scans_all_successors {
            return Ok(current);
        }
        let mut deltas = self.reader.read_deltas(oldest.number + 1..=head.number);
        while let Some(delta) = deltas.try_next().await? {
            current = Arc::new(current.apply_delta(&delta)?);
            named_ids.extend(current.iter_object_ids());
        }
        Ok(if current.id == head.id { head } else { oldest.clone() })
    }

    /// Reads the checkpoint, because the deltas that could replace a damaged one are about to be deleted.
    async fn has_checkpoint(&self, manifest: &Manifest) -> Result<bool> {
        match self.reader.read_checkpoint(CheckpointName::for_manifest(manifest)).await {
            Err(error) if error.kind == ErrorKind::Unsupported => Err(error),
            result => Ok(result.is_ok_and(|stored| stored.id == manifest.id)),
        }
    }

    async fn sweep_files(&self, is_kept: impl Fn(&FileId) -> bool, min_new_file_id: FileId) -> Result<SweepResult> {
        let (mut result, mut garbage) = (SweepResult::default(), Vec::new());
        let mut objects = self.store.list(Some(&TABLES_PREFIX.into()));
        while let Some(object) = objects.next().await {
            let object = object.map_err(|cause| convert_store_error("listing column files", &cause))?;
            let id = FileName::parse_path(&object.location).map(|name| name.id).filter(|id| !is_kept(id));
            match id {
                Some(id) if id < min_new_file_id => {
                    result.deleted_file_count += 1;
                    result.deleted_bytes += object.size;
                    garbage.push(object.location);
                }
                Some(id) => result.min_undecided_file_id = Some(id.min(result.min_undecided_file_id.unwrap_or(id))),
                None => {}
            }
        }
        self.delete_objects(garbage).await?;
        metrics::counter!("waterline_collected_files_total").increment(result.deleted_file_count);
        metrics::counter!("waterline_collected_bytes_total").increment(result.deleted_bytes);
        Ok(result)
    }

    async fn delete_objects(&self, paths: Vec<Path>) -> Result<()> {
        if paths.is_empty() {
            return Ok(());
        }
        // Fails if a restore has replaced this cluster meanwhile, since the new one may retain more.
        self.reader.load_latest().await?;
        let mut results = self.store.delete_stream(futures::stream::iter(paths).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(cause) => return Err(convert_store_error("deleting garbage", &cause)),
            }
        }
        Ok(())
    }
}
