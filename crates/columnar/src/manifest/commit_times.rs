//! Maps a time to a log position, from the commit timestamps that each fold records.
//!
//! The position of a time is the one before the first later commit, as with PostgreSQL's `recovery_target_time`. It is
//! given only if the timestamps of the commits on both sides of it are known.
//!
//! Each fold's delta has its [`CommitTimes`], and the manifest has a [`TimeIndex`] that says which deltas to read.
//! Timestamps decrease when the leader's clock steps back, so neither is searched by bisection.

use futures::TryStreamExt;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use waterline_types::{ClusterVersion, ErrorKind, Lsn, Result};

use super::{Edit, FoldEdit, Manifest, ManifestReader};

/// The number of deltas that one entry of a [`TimeIndex`] covers, and so that one look-up reads.
const SPAN_LENGTH: u64 = 32;

/// The timestamp of the last commit before a fold, and each commit of the fold that is later than all before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitTimes {
    /// 0 if it is unknown.
    base_unix_us: u64,
    /// The increases of the LSN, from 0, and of the time in microseconds, from `base_unix_us`.
    steps: Vec<(u64, u64)>,
    /// Of the last step.
    last_lsn: Lsn,
    last_unix_us: u64,
}

impl CommitTimes {
    pub fn new(base_unix_us: u64) -> Self {
        Self { base_unix_us, last_unix_us: base_unix_us, ..Self::default() }
    }

    /// Commits are added in log order. Those of one batch have one timestamp.
    pub fn add_commit(&mut self, lsn: Lsn, unix_us: u64) {
        if unix_us > self.last_unix_us {
            self.steps.push((lsn.0 - self.last_lsn.0, unix_us - self.last_unix_us));
            (self.last_lsn, self.last_unix_us) = (lsn, unix_us);
        }
    }

    /// Returns `None` unless a commit at or before `unix_us` is followed by a later one in the fold.
    fn find_lsn(&self, unix_us: u64) -> Option<Lsn> {
        let (mut lsn, mut commit_unix_us) = (0, self.base_unix_us);
        for (lsn_step, time_step) in &self.steps {
            let is_after_known_commit = (1..=unix_us).contains(&commit_unix_us);
            (lsn, commit_unix_us) = (lsn + lsn_step, commit_unix_us + time_step);
            if commit_unix_us > unix_us {
                return is_after_known_commit.then_some(Lsn(lsn - 1));
            }
        }
        None
    }
}

/// The folds above the retention floor, by their manifest number divided by [`SPAN_LENGTH`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeIndex(OrdMap<u64, FoldSpan>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FoldSpan {
    first_number: u64,
    last_number: u64,
    last_watermark: Lsn,
    max_unix_us: u64,
}

impl TimeIndex {
    pub(super) fn add_fold(&mut self, number: u64, fold: &FoldEdit) {
        if fold.control.version < ClusterVersion::V6 {
            return;
        }
        let earlier = self.0.get(&(number / SPAN_LENGTH));
        let span = FoldSpan {
            first_number: earlier.map_or(number, |span| span.first_number),
            last_number: number,
            last_watermark: fold.control.lsn,
            max_unix_us: earlier.map_or(0, |span| span.max_unix_us).max(fold.commit_times.last_unix_us),
        };
        self.0.insert(number / SPAN_LENGTH, span);
        while let Some(&(key, oldest)) = self.0.get_min()
            && oldest.last_watermark <= fold.control.retention_floor
        {
            self.0.remove(&key);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimePosition {
    /// A retained position, with every commit up to the time and none after it.
    At(Lsn),
    /// The manifest has no later commit, so the position is its watermark or lies in the log above that.
    AtOrAboveWatermark,
    /// The position is below the retention floor, or precedes the recorded timestamps.
    NotRetained,
}

impl ManifestReader {
    /// Finds the position at `unix_us` in the history that ends with `latest`. The result is not leased.
    pub async fn find_position_at_time(&self, latest: &Manifest, unix_us: u64) -> Result<TimePosition> {
        latest.control.version.require_version(ClusterVersion::V6.0, "a position by time")?;
        let floor = latest.control.retention_floor;
        for span in latest.time_index.0.values().filter(|span| span.max_unix_us > unix_us) {
            // Newest first, because the start of the oldest span may be collected.
            let (mut deltas, mut first_later_fold) =
                (self.read_deltas((span.first_number..=span.last_number).rev()), None);
            while let Some(delta) = match deltas.try_next().await {
                Err(error) if error.kind == ErrorKind::SnapshotTooOld => None,
                result => result?,
            } {
                match delta.edit {
                    Edit::Fold(fold) if fold.control.lsn <= floor => break,
                    Edit::Fold(fold) if fold.commit_times.last_unix_us > unix_us => first_later_fold = Some(fold),
                    _ => {}
                }
            }
            if let Some(fold) = first_later_fold {
                let lsn = fold.commit_times.find_lsn(unix_us).filter(|&lsn| lsn >= floor);
                return Ok(lsn.map_or(TimePosition::NotRetained, TimePosition::At));
            }
        }
        let is_after_last_commit = (1..=unix_us).contains(&latest.control.commit_unix_us);
        Ok(if is_after_last_commit { TimePosition::AtOrAboveWatermark } else { TimePosition::NotRetained })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::super::Delta;
    use super::super::format::{decode_object, encode_object, get_delta_path};
    use super::*;

    /// Returns the last manifest and the LSN and time of each commit. The deltas below the retention floor are absent.
    async fn write_history(store: &InMemory, random: &mut StdRng) -> (Manifest, Vec<(u64, u64)>) {
        let (mut manifest, mut commits) = (Manifest::default(), Vec::new());
        let (mut control, floor_number) = (waterline_types::ControlState::default(), random.random_range(0..50));
        control.version = ClusterVersion::V6;
        for number in 1..random.random_range(50..100) {
            let mut edit = Edit::Fence;
            if number == floor_number {
                control.retention_floor = control.lsn;
                commits.drain(..commits.len().saturating_sub(1));
            }
            if random.random_bool(0.6) {
                let mut commit_times = CommitTimes::new(control.commit_unix_us);
                for _ in 0..random.random_range(0..4) {
                    control.lsn.0 += random.random_range(1..4);
                    // One commit in six follows a backward clock step.
                    let step = [0, 4, 4, 5, 6, 7][random.random_range(0..6)];
                    control.commit_unix_us = control.commit_unix_us.max(5) + step - 4;
                    commit_times.add_commit(control.lsn, control.commit_unix_us);
                    commits.push((control.lsn.0, control.commit_unix_us));
                }
                let fold = FoldEdit { control: control.clone(), commit_times, ..FoldEdit::default() };
                manifest.time_index.add_fold(number, &fold);
                edit = Edit::Fold(Arc::new(fold));
            }
            let (epoch, min_new_file_id) = Default::default();
            let delta = Delta { number, id: 0, parent_id: 0, epoch, unix_ms: 0, min_new_file_id, edit, cluster: None };
            if number >= floor_number {
                let bytes = encode_object(&delta, ClusterVersion::V6).unwrap();
                store.put(&get_delta_path(number), bytes.into()).await.unwrap();
            }
        }
        (Manifest { control: Arc::new(control), ..manifest }, commits)
    }

    #[tokio::test]
    async fn position_precedes_the_first_later_commit() {
        for seed in 0..20 {
            let store = Arc::new(InMemory::new());
            let (manifest, commits) = write_history(&store, &mut StdRng::seed_from_u64(seed)).await;
            let checkpoint = encode_object(&manifest, ClusterVersion::V6).unwrap();
            let (manifest, reader) = (decode_object(&"".into(), &checkpoint).unwrap(), ManifestReader::new(store));
            for unix_us in 0..commits.iter().map(|&(_, unix_us)| unix_us).max().unwrap() + 2 {
                let expected = match commits.iter().position(|commit| commit.1 > unix_us) {
                    Some(0) => TimePosition::NotRetained,
                    Some(index) => TimePosition::At(Lsn(commits[index].0 - 1)),
                    None => TimePosition::AtOrAboveWatermark,
                };
                let position = reader.find_position_at_time(&manifest, unix_us).await.unwrap();
                assert_eq!(position, expected, "seed {seed}, time {unix_us}");
            }
        }
    }

    #[test]
    fn fold_of_cluster_version_5_has_no_timestamps() {
        let mut fold = FoldEdit::default();
        fold.control.version = ClusterVersion(5);
        let expected = postcard::to_stdvec(&(Lsn::ZERO, &fold.control, 0u8, 0u8, &fold.files, &fold.staging)).unwrap();
        fold.commit_times.add_commit(Lsn(1), 1);
        assert_eq!(postcard::to_stdvec(&fold).unwrap(), expected);
        assert_eq!(postcard::from_bytes::<FoldEdit>(&expected).unwrap().commit_times, CommitTimes::default());
    }
}
