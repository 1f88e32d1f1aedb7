//! Maps a time to a log position, from the commit timestamps that each fold records.
//!
//! The position of a time is the one before the first later commit, as with PostgreSQL's `recovery_target_time`. It is
//! given only if the timestamps of the commits on both sides of it are known.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use serde::{Deserialize, Serialize};
use waterline_types::{Lsn, Result};

use super::format::{get_delta_path, list_deltas, read_object};
use super::{Delta, Edit};

const CONCURRENT_READ_COUNT: usize = 64;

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

/// Returns the position at `unix_us`, or `None` if the retained folds do not have the commits on both sides of it.
pub async fn find_lsn_at_time(store: &dyn ObjectStore, unix_us: u64) -> Result<Option<Lsn>> {
    let stored_numbers = list_deltas(store, 0).await?;
    // Earlier runs of numbers are leftovers of a collection.
    let numbers = stored_numbers.chunk_by(|number, next| number + 1 == *next).next_back().unwrap_or_default();
    // Timestamps decrease when the leader's clock steps back, so a binary search could miss the first later commit.
    let read_delta = async |number| read_object::<Delta>(store, &get_delta_path(number)).await;
    let mut deltas = stream::iter(numbers.iter().copied()).map(read_delta).buffered(CONCURRENT_READ_COUNT);
    while let Some(delta) = deltas.try_next().await? {
        // A delta that was collected meanwhile precedes all retained ones.
        if let Some(Delta { edit: Edit::Fold(fold), .. }) = delta
            && fold.commit_times.last_unix_us > unix_us
        {
            return Ok(fold.commit_times.find_lsn(unix_us));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use waterline_types::ClusterVersion;

    use super::super::FoldEdit;
    use super::super::format::encode_object;
    use super::*;

    #[tokio::test]
    async fn position_precedes_the_first_later_commit() {
        for seed in 0..100 {
            let (mut random, store) = (StdRng::seed_from_u64(seed), InMemory::new());
            let (mut lsn, mut unix_us, mut commits) = (0, 0, Vec::new());
            for number in 1..random.random_range(1..20) {
                let mut edit = Edit::Fence;
                if random.random_bool(0.6) {
                    let mut fold = FoldEdit { commit_times: CommitTimes::new(unix_us), ..FoldEdit::default() };
                    for _ in 0..random.random_range(0..4) {
                        lsn += random.random_range(1..4);
                        // One commit in six follows a backward clock step.
                        unix_us = unix_us.max(5) + [0, 4, 4, 5, 6, 7][random.random_range(0..6)] - 4;
                        fold.commit_times.add_commit(Lsn(lsn), unix_us);
                        commits.push((lsn, unix_us));
                    }
                    fold.control.commit_unix_us = unix_us;
                    edit = Edit::Fold(Arc::new(fold));
                }
                let (epoch, min_new_file_id) = Default::default();
                let delta =
                    Delta { number, id: 0, parent_id: 0, epoch, unix_ms: 0, min_new_file_id, edit, cluster: None };
                let bytes = encode_object(&delta, ClusterVersion(4)).unwrap();
                store.put(&get_delta_path(number), bytes.into()).await.unwrap();
            }
            for target in 0..commits.iter().map(|&(_, unix_us)| unix_us).max().unwrap_or(0) + 2 {
                let index = commits.iter().position(|&(_, unix_us)| unix_us > target).filter(|&index| index > 0);
                let expected = index.map(|index| Lsn(commits[index].0 - 1));
                assert_eq!(find_lsn_at_time(&store, target).await.unwrap(), expected, "seed {seed}, time {target}");
            }
        }
    }

    #[test]
    fn commit_after_a_backward_clock_step_is_not_a_position() {
        let mut times = CommitTimes::new(10);
        [(3, 20), (5, 12), (7, 30)].into_iter().for_each(|(lsn, unix_us)| times.add_commit(Lsn(lsn), unix_us));
        assert_eq!([9, 15, 20].map(|unix_us| times.find_lsn(unix_us)), [None, Some(Lsn(2)), Some(Lsn(6))]);
    }
}
