//! Probes key filters where they are: in memory, on the local disk or in the object store.

use bytes::Bytes;
use waterline_types::shard::SHARD_COUNT;
use waterline_types::{Result, ShardId};

use super::FileReader;
use super::disk_cache::Content;
use crate::format::key_filter::{FilterLayout, check_slice};
use crate::{Extent, FileInfo};

/// The key filter of one row group.
#[derive(Clone, Copy)]
pub(super) struct StoredFilter<'a> {
    pub reader: &'a FileReader,
    pub file: &'a FileInfo,
    pub extent: Extent,
    pub layout: FilterLayout,
}

impl StoredFilter<'_> {
    fn check_keys(&self, filter: &[u8], keys: &[&[u8]]) -> Vec<bool> {
        keys.iter().map(|key| self.layout.may_contain_key(filter, key)).collect()
    }

    /// Returns for each key whether the row group may contain it, or `None` if that takes a request.
    pub async fn probe_locally(&self, keys: &[&[u8]]) -> Option<Vec<bool>> {
        let Self { reader, file, extent, layout } = *self;
        if let Some(filter) = reader.get_cached_extent(file, extent) {
            return Some(self.check_keys(&filter, keys));
        }
        let local_file = (file.name.id, Content::Indexes);
        let cache = reader
            .get_disk_cache()
            .filter(|cache| layout != FilterLayout::Whole && cache.contains_file(local_file))?
            .clone();
        let slice_bytes = u64::from(extent.length) / SHARD_COUNT as u64;
        let keys: Vec<_> = keys.iter().map(|key| key.to_vec()).collect();
        let probe_slices = move || {
            let mut slices = foldhash::HashMap::default();
            let probe_key = |key: &Vec<u8>| {
                let offset = extent.offset + layout.find_slice(key)? as u64 * slice_bytes;
                let slice =
                    slices.entry(offset).or_insert_with(|| cache.read_range(local_file, offset..offset + slice_bytes));
                check_slice(slice.as_ref()?, local_file.0, offset, key)
            };
            keys.iter().map(probe_key).collect()
        };
        tokio::task::spawn_blocking(probe_slices).await.ok()?
    }

    pub async fn probe_in_memory(&self, keys: &[&[u8]]) -> Result<Vec<bool>> {
        Ok(self.check_keys(&self.reader.load_key_filter(self.file, self.extent).await?, keys))
    }

    /// Fetches the filter, and stores on the disk the slices of the shards that this process has been asked about.
    pub async fn probe_and_store_slices(&self, keys: &[&[u8]]) -> Result<Vec<bool>> {
        let _guard = self.reader.lock_filter_fetch(self.file, self.extent).await?;
        if let Some(results) = self.probe_locally(keys).await {
            return Ok(results);
        }
        let filter = self.reader.fetch_extents(self.file, &[self.extent]).await?.remove(0);
        let shards = self.reader.get_probed_shards();
        let slice_bytes = filter.len() / SHARD_COUNT;
        let is_needed = |shard: &ShardId| self.layout != FilterLayout::SlicedByShard || shards.contains(*shard);
        let to_part = |shard: ShardId| -> (u64, Bytes) {
            let start = shard.to_index() * slice_bytes;
            (self.extent.offset + start as u64, filter.slice(start..start + slice_bytes))
        };
        let parts = ShardId::iter_all().filter(is_needed).map(to_part).collect();
        self.reader.store_on_disk(self.file, Content::Indexes, parts).await;
        Ok(self.check_keys(&filter, keys))
    }
}
