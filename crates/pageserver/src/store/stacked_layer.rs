//! A memory table or layer file in the stack, and the part of it that is visible.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use waterline_types::{Direction, Lsn, Result, ShardSet, TableId};

use super::cursor::{Cursor, ScanBounds, merge_cursors};
use super::filter::KeyHash;
use super::layer::Layer;
use super::log_layer::LogLayer;
use super::memory_table::MemoryTable;
use super::page::Entry;
use super::{KeyRead, Probe};

#[derive(Clone)]
pub enum Source {
    Memory(Arc<MemoryTable>),
    File(Arc<Layer>),
    /// A skipped commit, which is never in the stack.
    Log(Arc<LogLayer>),
}

/// Selects the versions of `shards` in (`evicted_lsn`, `max_lsn`]. The source may hold others.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visibility {
    pub shards: ShardSet,
    pub evicted_lsn: Lsn,
    pub max_lsn: Lsn,
}

#[derive(Clone)]
pub struct StackedLayer {
    pub source: Source,
    pub visibility: Visibility,
    /// The layer is among the next to be evicted, so rows that are read from it are copied to the memory table.
    pub is_aging: bool,
}

impl StackedLayer {
    pub fn new(source: Source, shards: ShardSet) -> Self {
        Self { source, visibility: Visibility { shards, evicted_lsn: Lsn::ZERO, max_lsn: Lsn::MAX }, is_aging: false }
    }

    pub fn from_file(layer: Layer, shards: ShardSet) -> Self {
        Self::new(Source::File(Arc::new(layer)), shards)
    }

    pub fn get_file(&self) -> Option<&Arc<Layer>> {
        match &self.source {
            Source::Memory(_) | Source::Log(_) => None,
            Source::File(layer) => Some(layer),
        }
    }

    pub fn is_damaged(&self) -> bool {
        self.get_file().is_some_and(|layer| layer.is_damaged.load(Ordering::Relaxed))
    }

    pub fn get_max_lsn(&self) -> Lsn {
        self.visibility.max_lsn.min(match &self.source {
            Source::Memory(table) => table.contents.read().max_lsn,
            Source::File(layer) => layer.descriptor.max_lsn,
            Source::Log(layer) => layer.commit_lsn,
        })
    }

    pub fn get_purge_request_lsn(&self) -> Lsn {
        match &self.source {
            Source::Memory(table) => table.purge_request_lsn,
            Source::File(layer) => layer.descriptor.purge_request_lsn,
            Source::Log(layer) => layer.commit_lsn,
        }
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.get_file().map_or(0, |layer| layer.file.byte_count)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        match &self.source {
            Source::Memory(table) => table.contents.read().get_memory_bytes() as u64,
            Source::File(layer) => layer.memory_bytes as u64,
            Source::Log(_) => 0,
        }
    }

    pub fn list_tables(&self) -> Vec<TableId> {
        match &self.source {
            Source::Memory(table) => table.contents.read().list_tables(),
            Source::File(layer) => layer.tables.keys().copied().collect(),
            Source::Log(layer) => layer.list_tables(),
        }
    }

    /// Returns whether both show the same versions of the same source.
    pub fn is_identical(&self, other: &Self) -> bool {
        let is_same_source = match (&self.source, &other.source) {
            (Source::Memory(left), Source::Memory(right)) => Arc::ptr_eq(left, right),
            (Source::File(left), Source::File(right)) => Arc::ptr_eq(left, right),
            _ => false,
        };
        is_same_source && self.visibility == other.visibility
    }

    /// The caller checks that the key's shard is visible.
    pub fn probe_key(&self, read: &KeyRead<'_>, hash: KeyHash) -> Result<Probe> {
        let mut probe = match &self.source {
            Source::Memory(memory_table) => memory_table.probe_key(read, hash)?,
            Source::File(layer) => layer.probe_key(read, hash, self.visibility.max_lsn)?,
            Source::Log(layer) => layer.probe_key(read)?,
        };
        probe.version.take_if(|version| version.lsn <= self.visibility.evicted_lsn);
        Ok(probe)
    }

    fn open_cursor(&self, bounds: &ScanBounds) -> Result<Option<Cursor>> {
        let Visibility { shards, evicted_lsn, max_lsn } = self.visibility;
        let shards = shards.intersect(&bounds.shards);
        if shards.is_empty() || self.get_max_lsn() <= bounds.base_lsn {
            return Ok(None);
        }
        let bounds = Arc::new(ScanBounds {
            shards,
            base_lsn: bounds.base_lsn.max(evicted_lsn),
            lsn: bounds.lsn.min(max_lsn),
            retained_lsn: bounds.retained_lsn.min(max_lsn),
            ..bounds.clone()
        });
        let pages = match &self.source {
            Source::Memory(memory_table) => memory_table.scan_pages(&bounds)?,
            Source::File(layer) => layer.scan_pages(&bounds),
            Source::Log(layer) => layer.scan_pages(&bounds),
        };
        pages.map_or(Ok(None), |pages| Cursor::open(pages, bounds))
    }
}

/// Visits the versions of `layers` that `bounds` selects; see [`merge_cursors`].
pub fn scan_layers<'a>(
    layers: impl IntoIterator<Item = &'a StackedLayer>,
    bounds: &ScanBounds,
    visit: impl FnMut(Entry<'_>) -> Result<ControlFlow<()>>,
) -> Result<ControlFlow<()>> {
    let describe_layer = |layer: &'a StackedLayer| {
        let [min_key, max_key] = match &layer.source {
            Source::Memory(_) => [&bounds.range.start[..], &bounds.range.end[..]],
            Source::File(file) => file.tables.get(&bounds.table)?.get_key_bounds(),
            Source::Log(layer) => layer.get_key_bounds(bounds.table)?,
        };
        Some((if bounds.direction == Direction::Forward { min_key } else { max_key }, || layer.open_cursor(bounds)))
    };
    merge_cursors(layers.into_iter().filter_map(describe_layer).collect(), bounds, visit)
}
