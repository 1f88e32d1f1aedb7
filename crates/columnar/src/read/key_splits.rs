//! Divides files into key ranges that can be processed in parallel.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use waterline_types::Result;

use super::View;
use crate::DataFile;

const CONCURRENT_READ_COUNT: usize = 64;
/// A job's start keys are part of the control state.
const MAX_START_KEY_BYTES: usize = 256;

impl View {
    /// Returns the ascending start keys of ranges that cover the key space, each with about `range_row_count` rows of
    /// `files`. A range starts only where a row group does.
    pub async fn split_key_space(&self, files: Vec<Arc<DataFile>>, range_row_count: u64) -> Result<Vec<Bytes>> {
        let list_groups = |file: Arc<DataFile>| async move {
            if file.info.row_count <= range_row_count {
                return Ok(vec![(file.min_key.clone(), file.info.row_count)]);
            }
            let directory = self.get_reader().load_directory(&file.info).await?;
            Result::<_>::Ok(
                directory.row_groups.iter().map(|group| (group.min_key.clone(), group.row_count as u64)).collect(),
            )
        };
        let reads: Vec<_> = files.into_iter().map(list_groups).collect();
        let mut groups = futures::stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).try_concat().await?;
        groups.sort_unstable();
        let (mut start_keys, mut row_count) = (vec![Bytes::new()], 0);
        for (min_key, group_row_count) in groups {
            if row_count >= range_row_count
                && min_key.len() <= MAX_START_KEY_BYTES
                && start_keys.last() < Some(&min_key)
            {
                start_keys.push(min_key);
                row_count = 0;
            }
            row_count += group_row_count;
        }
        Ok(start_keys)
    }
}
