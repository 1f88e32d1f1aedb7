//! Checks that the tasks of a job, each of which has distinct keys, have no key in common.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use waterline_types::{JobId, KeyRange, Result, TableId, error};

use super::View;
use crate::{DataFile, Projection};

/// Each has its own budget of reads in flight.
const CONCURRENT_MERGE_COUNT: usize = 8;

type TaskFile = (u32, Arc<DataFile>);

impl View {
    /// Returns two tasks of `job` with the same key in one of `tables`. Reads only the keys of files that overlap.
    pub async fn find_duplicate_key(&self, job: JobId, tables: &BTreeSet<TableId>) -> Result<Option<[u32; 2]>> {
        let files = self.get_manifest().staged_files.iter_job_files(job);
        let mut files: Vec<_> = files.filter(|(_, file)| tables.contains(&file.info.name.table)).collect();
        files.sort_by_key(|(_, file)| (file.info.name.table, &file.min_key));
        let (mut groups, mut upper_bound) = (Vec::<Vec<TaskFile>>::new(), None);
        for entry @ (_, file) in files {
            match groups.last_mut() {
                Some(group) if Some((file.info.name.table, &file.min_key)) <= upper_bound => group.push(entry.clone()),
                _ => groups.push(vec![entry.clone()]),
            }
            upper_bound = upper_bound.max(Some((file.info.name.table, &file.max_key)));
        }
        groups.retain(|group| group.len() > 1);
        let merges = futures::stream::iter(groups).map(|group| tokio::spawn(self.clone().compare_keys(group)));
        let mut results = merges.buffered(CONCURRENT_MERGE_COUNT);
        while let Some(result) = results.next().await {
            if let Some(tasks) = result.map_err(|cause| error!(Internal, "a merge of keys failed: {cause}"))?? {
                return Ok(Some(tasks));
            }
        }
        Ok(None)
    }

    async fn compare_keys(self, group: Vec<TaskFile>) -> Result<Option<[u32; 2]>> {
        let files = group.iter().map(|(_, file)| file.clone()).collect();
        let mut batches = self.merge_projected_files(files, KeyRange::ALL, Projection::Columns(Arc::default()));
        let mut previous_row: Option<super::Row> = None;
        while let Some(rows) = batches.try_next().await? {
            for row in rows {
                if let Some(previous_row) = previous_row.take().filter(|previous_row| previous_row.key == row.key) {
                    let find_task = |id| group.iter().find(|(_, file)| file.get_id() == id).expect("it was merged").0;
                    return Ok(Some([previous_row.location.file, row.location.file].map(find_task)));
                }
                previous_row = Some(row);
            }
        }
        Ok(None)
    }
}
