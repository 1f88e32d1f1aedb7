//! Probes key filters where they are: in memory, on the local disk or in the object store.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use waterline_types::shard::SHARD_COUNT;
use waterline_types::{Result, ShardId};

use super::FileReader;
use super::disk_cache::{Content, DiskCache, LocalFile};
use crate::format::key_filter::{FilterLayout, check_bits, verify_slice};
use crate::{Extent, FileInfo};

/// Each key may take a read of some microseconds.
const MAX_NON_BLOCKING_KEY_COUNT: usize = 16;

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

    /// Returns for each key whether the row group may contain it, or `None` if that needs the disk or a request.
    pub fn probe_without_blocking(&self, keys: &[&[u8]]) -> Option<Vec<bool>> {
        if let Some(filter) = self.reader.get_cached_extent(self.file, self.extent) {
            return Some(self.check_keys(&filter, keys));
        }
        let image = self.find_local_image().filter(|_| keys.len() <= MAX_NON_BLOCKING_KEY_COUNT)?;
        image.probe_slices(keys, DiskCache::read_cached_range)
    }

    /// Returns for each key whether the row group may contain it, or `None` if that takes a request.
    pub async fn probe_locally(&self, keys: &[&[u8]]) -> Option<Vec<bool>> {
        if let Some(results) = self.probe_without_blocking(keys) {
            return Some(results);
        }
        let image = self.find_local_image()?;
        let keys: Vec<_> = keys.iter().map(|key| key.to_vec()).collect();
        tokio::task::spawn_blocking(move || image.probe_slices(&keys, DiskCache::read_range)).await.ok()?
    }

    fn find_local_image(&self) -> Option<LocalImage> {
        let Self { reader, file, extent, layout } = *self;
        let file = (file.name.id, Content::Indexes);
        let cache =
            reader.get_disk_cache().filter(|cache| layout != FilterLayout::Whole && cache.contains_file(file))?;
        Some(LocalImage { cache: cache.clone(), file, extent, layout })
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

/// The location of a sliced filter in the disk cache, which may hold any subset of its slices.
struct LocalImage {
    cache: Arc<DiskCache>,
    file: LocalFile,
    extent: Extent,
    layout: FilterLayout,
}

impl LocalImage {
    /// Returns `None` if a slice is missing or damaged.
    fn probe_slices(
        &self,
        keys: &[impl AsRef<[u8]>],
        read_range: fn(&DiskCache, LocalFile, Range<u64>) -> Option<Bytes>,
    ) -> Option<Vec<bool>> {
        let slice_bytes = u64::from(self.extent.length) / SHARD_COUNT as u64;
        let mut slices = foldhash::HashMap::default();
        let mut probe_key = |key: &[u8]| {
            let offset = self.extent.offset + self.layout.find_slice(key)? as u64 * slice_bytes;
            let slice = slices.entry(offset).or_insert_with(|| {
                verify_slice(read_range(&self.cache, self.file, offset..offset + slice_bytes)?, self.file.0, offset)
            });
            Some(check_bits(slice.as_ref()?, key))
        };
        keys.iter().map(|key| probe_key(key.as_ref())).collect()
    }
}
