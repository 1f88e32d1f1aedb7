//! Writes sorted versions to a new layer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use waterline_types::{Lsn, Result, TableId, error};

use super::disk::{Disk, LayerFile, PAGE_BYTES};
use super::filter::{Filter, KeyHash};
use super::layer::{FILE_HEADER, Layer, LayerDescriptor};
use super::layer_index::{BlockHandle, Extent, IndexBlock, LsnBounds, PageHandle, SortedRuns, TableIndex};
use super::page::Entry;

/// The pages and keys at which a block in memory ends. Few large blocks make the search for a filter short.
const MEMORY_BLOCK_LIMITS: (usize, usize) = (1024, 128 * 1024);
/// The same for a block in the file, which is then about as large as a page.
const FILE_BLOCK_LIMITS: (usize, usize) = (64, 4096);
const WRITE_BUFFER_BYTES: usize = 256 * 1024;
/// Each undecided transaction has a writer, which must not retain buffers of the size of its largest row.
const MAX_RETAINED_BUFFER_BYTES: usize = 4 * WRITE_BUFFER_BYTES;

pub struct LayerWriter {
    file: LayerFile,
    tables: BTreeMap<TableId, TableIndex>,
    /// The table and the entry that were pushed last.
    table: Option<TableId>,
    last_key: Vec<u8>,
    last_lsn: Lsn,
    index: TableIndex,
    /// The finished pages and the keys of the open block.
    pages: SortedRuns<PageHandle>,
    key_hashes: Vec<KeyHash>,
    is_block_in_memory: bool,
    page_bytes: Vec<u8>,
    page_lsns: LsnBounds,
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
            pages: SortedRuns::default(),
            key_hashes: Vec::new(),
            is_block_in_memory: false,
            page_bytes: Vec::new(),
            page_lsns: LsnBounds::default(),
            write_buffer: FILE_HEADER.to_vec(),
        })
    }

    /// See [`LayerFile::has_priority`].
    pub(super) fn create_with_priority(disk: &Arc<Disk>) -> Result<Self> {
        let mut writer = Self::create(disk)?;
        writer.file.has_priority = true;
        Ok(writer)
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
        // A wide row gets a page of its own, so that reads of its neighbours do not decode it.
        if entry.row.is_some_and(|row| row.len() >= PAGE_BYTES) && !self.page_bytes.is_empty() {
            self.finish_page()?;
        }
        if key_order.is_lt() || self.key_hashes.is_empty() {
            self.key_hashes.push(KeyHash::new(table, entry.key));
            self.last_key.clear();
            self.last_key.extend_from_slice(entry.key);
        }
        self.last_lsn = entry.lsn;
        self.page_lsns.append_lsn(entry.lsn);
        entry.encode(&mut self.page_bytes);
        if self.page_bytes.len() >= PAGE_BYTES {
            self.finish_page()?;
            let (page_count, key_count) = if self.is_block_in_memory { MEMORY_BLOCK_LIMITS } else { FILE_BLOCK_LIMITS };
            if self.pages.get_run_count() >= page_count || self.key_hashes.len() >= key_count {
                self.finish_block()?;
            }
        }
        Ok(())
    }

    pub(super) fn ends_before(&self, table: TableId, key: &[u8]) -> bool {
        (self.table, &self.last_key[..]) < (Some(table), key)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.file.byte_count + self.write_buffer.len() as u64
    }

    /// Completes the layer, adding `lsn_offset` to the LSN of every entry.
    pub fn finish_layer(mut self, lsn_offset: Lsn) -> Result<Layer> {
        self.finish_table()?;
        self.tables.values_mut().for_each(|index| index.add_lsn_offset(lsn_offset));
        let footer_start = self.write_buffer.len();
        self.write_buffer.append(&mut postcard::to_stdvec(&self.tables)?);
        let footer = self.finish_extent(footer_start)?;
        self.file.append_bytes(&self.write_buffer)?;
        let max_lsn = self.tables.values().map(|index| index.blocks.get_lsn_bounds().max).max().unwrap_or_default();
        metrics::counter!("waterline_pageserver_layer_written_bytes_total").increment(self.file.byte_count);
        let descriptor = LayerDescriptor {
            file_id: self.file.id,
            footer,
            max_lsn,
            lsn_offset,
            purge_time: SystemTime::now(),
            purge_request_lsn: lsn_offset,
        };
        Ok(Layer::new(self.file, descriptor, self.tables))
    }

    fn finish_page(&mut self) -> Result<()> {
        let start = self.write_buffer.len();
        self.write_buffer.resize(start + lz4_flex::block::get_maximum_output_size(self.page_bytes.len()), 0);
        let stored_length = lz4_flex::block::compress_into(&self.page_bytes, &mut self.write_buffer[start..])
            .expect("the buffer has the maximum output size");
        self.write_buffer.truncate(start + stored_length);
        let handle =
            PageHandle { extent: self.finish_extent(start)?, uncompressed_length: self.page_bytes.len() as u32 };
        if self.pages.get_run_count() == 0 {
            self.is_block_in_memory = self.file.can_keep_block_in_memory();
        }
        self.pages.push_run(&self.last_key, std::mem::take(&mut self.page_lsns), handle);
        self.page_bytes.clear();
        self.page_bytes.shrink_to(MAX_RETAINED_BUFFER_BYTES);
        Ok(())
    }

    /// Returns the extent of the write buffer's bytes from `start`.
    fn finish_extent(&mut self, start: usize) -> Result<Extent> {
        let (offset, bytes) = (self.file.byte_count + start as u64, &self.write_buffer[start..]);
        let extent = Extent { offset, length: bytes.len() as u32, checksum: crc32c::crc32c(bytes) };
        if self.write_buffer.len() >= WRITE_BUFFER_BYTES {
            self.file.append_bytes(&self.write_buffer)?;
            self.write_buffer.clear();
            self.write_buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
        }
        Ok(extent)
    }

    fn finish_block(&mut self) -> Result<()> {
        let block = IndexBlock { pages: self.pages.take_runs(), filter: Filter::build(&self.key_hashes) };
        self.key_hashes.clear();
        let lsns = block.pages.get_lsn_bounds();
        let start = self.write_buffer.len();
        block.encode(&mut self.write_buffer)?;
        let mut handle =
            BlockHandle { extent: self.finish_extent(start)?, is_large: self.is_block_in_memory, block: None };
        if self.is_block_in_memory {
            self.file.reserve_block_memory(&block);
            handle.block = Some(Arc::new(block));
        }
        self.index.blocks.push_run(&self.last_key, lsns, handle);
        Ok(())
    }

    fn finish_table(&mut self) -> Result<()> {
        let Some(table) = self.table else { return Ok(()) };
        if !self.page_bytes.is_empty() {
            self.finish_page()?;
        }
        if !self.key_hashes.is_empty() {
            self.finish_block()?;
        }
        let min_key = std::mem::take(&mut self.index.min_key);
        self.tables.insert(table, TableIndex { min_key, blocks: self.index.blocks.take_runs() });
        Ok(())
    }
}
