//! Writes sorted versions to a new layer.

use std::collections::BTreeMap;
use std::sync::Arc;

use waterline_types::{Lsn, Result, TableId, error};

use super::disk::{Disk, LayerFile, PAGE_BYTES};
use super::filter::{Filter, KeyHash};
use super::layer::{Layer, PageHandle, TableIndex};
use super::page::Entry;

/// The magic number and the format version.
const FILE_HEADER: &[u8] = b"WLLAYER\x01";
const FILTER_KEY_COUNT: usize = 128 * 1024;
const WRITE_BUFFER_BYTES: usize = 256 * 1024;

pub struct LayerWriter {
    file: LayerFile,
    tables: BTreeMap<TableId, TableIndex>,
    /// The table and the entry that were pushed last.
    table: Option<TableId>,
    last_key: Vec<u8>,
    last_lsn: Lsn,
    index: TableIndex,
    key_hashes: Vec<KeyHash>,
    page_bytes: Vec<u8>,
    page_min_lsn: Lsn,
    page_max_lsn: Lsn,
    write_buffer: Vec<u8>,
}

impl LayerWriter {
    pub fn create(disk: &Arc<Disk>) -> Result<Self> {
        Ok(Self {
            file: disk.create_file()?,
            tables: BTreeMap::new(),
            table: None,
            last_key: Vec::new(),
            last_lsn: Lsn::ZERO,
            index: TableIndex::default(),
            key_hashes: Vec::new(),
            page_bytes: Vec::new(),
            page_min_lsn: Lsn::MAX,
            page_max_lsn: Lsn::ZERO,
            write_buffer: FILE_HEADER.to_vec(),
        })
    }

    /// Entries must be in strictly ascending (table, key, descending LSN) order.
    pub fn push_entry(&mut self, table: TableId, entry: Entry<'_>) -> Result<()> {
        let key_order = (self.table, &self.last_key[..]).cmp(&(Some(table), entry.key));
        if key_order.then(entry.lsn.cmp(&self.last_lsn)).is_ge() {
            return Err(error!(Internal, "key {:?} of table {table} is out of order", entry.key));
        }
        if self.table != Some(table) {
            self.finish_table()?;
            self.table = Some(table);
            self.index.min_key = entry.key.to_vec();
        }
        if key_order.is_lt() || self.key_hashes.is_empty() {
            self.key_hashes.push(KeyHash::new(table, entry.key));
            self.last_key.clear();
            self.last_key.extend_from_slice(entry.key);
        }
        self.last_lsn = entry.lsn;
        self.page_min_lsn = self.page_min_lsn.min(entry.lsn);
        self.page_max_lsn = self.page_max_lsn.max(entry.lsn);
        entry.encode(&mut self.page_bytes);
        if self.page_bytes.len() >= PAGE_BYTES {
            self.finish_page()?;
            if self.key_hashes.len() >= FILTER_KEY_COUNT {
                self.finish_filter();
            }
        }
        Ok(())
    }

    /// Completes the layer, adding `lsn_offset` to the LSN of every entry.
    pub fn finish_layer(mut self, lsn_offset: Lsn) -> Result<Layer> {
        self.finish_table()?;
        self.file.append_bytes(&self.write_buffer)?;
        let mut max_lsn = Lsn::ZERO;
        for page in self.tables.values_mut().flat_map(|index| &mut index.pages) {
            for lsn in [&mut page.last_lsn, &mut page.min_lsn, &mut page.max_lsn] {
                lsn.0 += lsn_offset.0;
            }
            max_lsn = max_lsn.max(page.max_lsn);
        }
        metrics::counter!("waterline_pageserver_layer_written_bytes_total").increment(self.file.byte_count);
        let memory_bytes = self.tables.values().map(TableIndex::get_memory_bytes).sum();
        let Self { file, tables, .. } = self;
        Ok(Layer { file, tables, max_lsn, lsn_offset, memory_bytes, is_damaged: false.into() })
    }

    fn finish_page(&mut self) -> Result<()> {
        let start = self.write_buffer.len();
        self.write_buffer.resize(start + lz4_flex::block::get_maximum_output_size(self.page_bytes.len()), 0);
        let stored_length = lz4_flex::block::compress_into(&self.page_bytes, &mut self.write_buffer[start..])
            .expect("the buffer has the maximum output size");
        self.write_buffer.truncate(start + stored_length);
        let key_start = self.index.key_bytes.len();
        self.index.key_bytes.extend_from_slice(&self.last_key);
        self.index.pages.push(PageHandle {
            offset: self.file.byte_count + start as u64,
            stored_length: stored_length as u32,
            uncompressed_length: self.page_bytes.len() as u32,
            checksum: crc32c::crc32c(&self.write_buffer[start..]),
            last_key_range: key_start..self.index.key_bytes.len(),
            last_lsn: self.last_lsn,
            min_lsn: std::mem::replace(&mut self.page_min_lsn, Lsn::MAX),
            max_lsn: std::mem::take(&mut self.page_max_lsn),
        });
        self.page_bytes.clear();
        if self.write_buffer.len() >= WRITE_BUFFER_BYTES {
            self.file.append_bytes(&self.write_buffer)?;
            self.write_buffer.clear();
        }
        Ok(())
    }

    fn finish_filter(&mut self) {
        self.index.filters.push((self.index.pages.len() - 1, Filter::build(&self.key_hashes)));
        self.key_hashes.clear();
    }

    fn finish_table(&mut self) -> Result<()> {
        let Some(table) = self.table else { return Ok(()) };
        if !self.page_bytes.is_empty() {
            self.finish_page()?;
        }
        if !self.key_hashes.is_empty() {
            self.finish_filter();
        }
        self.index.pages.shrink_to_fit();
        self.index.key_bytes.shrink_to_fit();
        self.tables.insert(table, std::mem::take(&mut self.index));
        Ok(())
    }
}
