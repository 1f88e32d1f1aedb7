//! Writes sorted versions to as many layers as they need. A layer is the unit of eviction, so a large transaction or a
//! copy from a replica must not become one large layer. No key is in two of the layers, so each can be evicted alone.

use std::sync::Arc;

use waterline_types::{Lsn, Result, ShardSet, TableId, WriteBatch};

use super::disk::Disk;
use super::layer::Layer;
use super::{Entry, LayerWriter, Store};

pub struct SplitWriter {
    disk: Arc<Disk>,
    max_layer_bytes: u64,
    full_writers: Vec<LayerWriter>,
    writer: LayerWriter,
}

impl Store {
    pub fn create_split_writer(&self) -> Result<SplitWriter> {
        Ok(SplitWriter {
            disk: Arc::clone(&self.disk),
            max_layer_bytes: self.get_max_layer_bytes(),
            full_writers: Vec::new(),
            writer: LayerWriter::create_with_priority(&self.disk)?,
        })
    }
}

impl SplitWriter {
    /// See [`LayerWriter::push_entry`].
    pub fn push_entry(&mut self, table: TableId, entry: Entry<'_>) -> Result<()> {
        if self.writer.get_byte_count() >= self.max_layer_bytes && self.writer.ends_before(table, entry.key) {
            self.full_writers.push(std::mem::replace(&mut self.writer, LayerWriter::create_with_priority(&self.disk)?));
        }
        self.writer.push_entry(table, entry)
    }

    /// Adds the writes in `shards` of an intent record, with LSN 0.
    pub fn push_intent(&mut self, writes: &WriteBatch, shards: &ShardSet) -> Result<()> {
        let mut writes = writes.iter().filter(|write| shards.contains(write.shard));
        writes.try_for_each(|write| {
            self.push_entry(write.table, Entry { key: write.key, lsn: Lsn::ZERO, row: write.row })
        })
    }

    pub fn get_byte_count(&self) -> u64 {
        self.full_writers.iter().chain([&self.writer]).map(LayerWriter::get_byte_count).sum()
    }

    /// Returns the layers with the greatest keys first, so that the oldest of increasing ids are evicted first.
    pub(super) fn finish_layers(self, lsn_offset: Lsn) -> Result<Vec<Layer>> {
        self.full_writers.into_iter().chain([self.writer]).rev().map(|writer| writer.finish_layer(lsn_offset)).collect()
    }
}
