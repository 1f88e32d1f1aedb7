//! Checks that the tasks of a job, each of which has distinct keys, have no key in common.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use tokio_util::task::AbortOnDropHandle;
use waterline_types::{JobId, KeyRange, Result, TableId, error};

use super::{Row, View};
use crate::{DataFile, Projection};

/// Each has its own budget of reads in flight.
const CONCURRENT_MERGE_COUNT: usize = 8;
const MIN_MERGE_ROW_COUNT: u64 = 1 << 20;

pub struct DuplicateKey {
    pub tasks: [u32; 2],
    /// One of the two rows.
    pub row: Row,
}

impl View {
    /// Returns a key that two tasks of `job` have in one of `tables`. Reads only the keys of files that overlap.
    pub async fn find_duplicate_key(&self, job: JobId, tables: &BTreeSet<TableId>) -> Result<Option<DuplicateKey>> {
        let mut merges = Vec::new();
        for group in self.group_overlapping_files(job, tables) {
            let row_count = group.iter().map(|file| file.info.row_count).sum::<u64>() / CONCURRENT_MERGE_COUNT as u64;
            let start_keys = self.split_key_space(group.clone(), row_count.max(MIN_MERGE_ROW_COUNT)).await?;
            for index in 0..start_keys.len() {
                let merge =
                    self.clone().compare_keys(job, group.clone(), KeyRange::from_start_keys(&start_keys, index));
                merges.push(async { AbortOnDropHandle::new(tokio::spawn(merge)).await });
            }
        }
        let mut results = futures::stream::iter(merges).buffered(CONCURRENT_MERGE_COUNT);
        while let Some(result) = results.next().await {
            if let Some(duplicate) = result.map_err(|cause| error!(Internal, "a merge of keys failed: {cause}"))?? {
                return Ok(Some(duplicate));
            }
        }
        Ok(None)
    }

    fn group_overlapping_files(&self, job: JobId, tables: &BTreeSet<TableId>) -> Vec<Vec<Arc<DataFile>>> {
        let files = self.get_manifest().staged_files.iter_job_files(job).map(|(_, file)| file);
        let mut files: Vec<_> = files.filter(|file| tables.contains(&file.info.name.table)).collect();
        files.sort_by_key(|file| (file.info.name.table, &file.min_key));
        let (mut groups, mut upper_bound) = (Vec::<Vec<_>>::new(), None);
        for file in files {
            match groups.last_mut() {
                Some(group) if Some((file.info.name.table, &file.min_key)) <= upper_bound => group.push(file.clone()),
                _ => groups.push(vec![file.clone()]),
            }
            upper_bound = upper_bound.max(Some((file.info.name.table, &file.max_key)));
        }
        groups.retain(|group| group.len() > 1);
        groups
    }

    async fn compare_keys(
        self,
        job: JobId,
        files: Vec<Arc<DataFile>>,
        range: KeyRange,
    ) -> Result<Option<DuplicateKey>> {
        let mut batches = self.merge_keys(files.clone(), range);
        // No key is empty.
        let mut previous_key = Vec::new();
        while let Some(rows) = batches.try_next().await? {
            for index in 0..rows.get_row_count() {
                let (key, ..) = rows.get_row(index).expect("the index is below the row count");
                if key == previous_key {
                    return self.describe_duplicate(job, files, key).await.map(Some);
                }
                key.clone_into(&mut previous_key);
            }
        }
        Ok(None)
    }

    async fn describe_duplicate(&self, job: JobId, files: Vec<Arc<DataFile>>, key: &[u8]) -> Result<DuplicateKey> {
        let batches = self.merge_projected_files(files, KeyRange::for_key(key), Projection::All);
        let mut rows = batches.map_ok(|rows| rows.to_rows()).try_concat().await?;
        let find_task = |row: &Row| {
            let mut files = self.get_manifest().staged_files.iter_job_files(job);
            files.find(|(_, file)| file.get_id() == row.location.file).expect("it was merged").0
        };
        Ok(DuplicateKey { tasks: [&rows[0], &rows[1]].map(find_task), row: rows.swap_remove(0) })
    }
}
