//! Bounds the memory of a merge of many files.
//!
//! A page can only be decoded whole, and a merge needs the next rows of every file. So the rows of a read that exceed
//! the budget go to a temporary file, and return in small blocks.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use waterline_types::{Error, Result, error};

use super::FileReader;
use super::cursor::BlockQueue;
use super::packed_rows::PackedRows;

/// The decoded size of the reads that a merge has in flight.
const MAX_READING_KIB: u32 = 16 << 10;
/// A merge keeps this much without the process's budget for reads ahead.
const OWN_BUFFER_KIB: usize = 2 << 10;
/// The file system frees only whole blocks.
const ALIGNMENT_BYTES: u64 = 4096;

/// The limit on the temporary files of all merges of the process, and their current size.
static MAX_SPILLED_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
static SPILLED_BYTES: AtomicU64 = AtomicU64::new(0);

/// Makes a merge fail with `DiskFull` before the process's temporary files exceed `disk_budget_bytes`.
pub fn set_spill_limit(disk_budget_bytes: u64) {
    MAX_SPILLED_BYTES.store(disk_budget_bytes, Ordering::Relaxed);
}

/// A budget that the temporary files of merges share with other files of the node.
pub trait SharedDiskBudget: Send + Sync {
    fn reserve_bytes(&self, byte_count: u64) -> Result<()>;
    fn release_bytes(&self, byte_count: u64);
}

static SHARED_BUDGET: OnceLock<Box<dyn SharedDiskBudget>> = OnceLock::new();

/// Only the first call has an effect.
pub fn set_shared_disk_budget(budget: impl SharedDiskBudget + 'static) {
    SHARED_BUDGET.get_or_init(|| Box::new(budget));
}

/// A part of `SPILLED_BYTES`.
struct DiskReservation {
    byte_count: u64,
    /// Set once it has granted `byte_count` too.
    shared_budget: Option<&'static dyn SharedDiskBudget>,
}

impl DiskReservation {
    fn try_new(byte_count: u64) -> Result<Self> {
        let max_bytes = MAX_SPILLED_BYTES.load(Ordering::Relaxed);
        let add_bytes = |used_bytes: u64| Some(used_bytes + byte_count).filter(|&sum| sum <= max_bytes);
        if SPILLED_BYTES.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).is_err() {
            return Err(error!(
                DiskFull,
                "the temporary files of scans that merge column files exceed the node's disk_budget of {max_bytes} bytes"
            ));
        }
        let mut reservation = Self { byte_count, shared_budget: None };
        if let Some(budget) = SHARED_BUDGET.get() {
            budget.reserve_bytes(byte_count)?;
            reservation.shared_budget = Some(&**budget);
        }
        Ok(reservation)
    }
}

impl Drop for DiskReservation {
    fn drop(&mut self) {
        SPILLED_BYTES.fetch_sub(self.byte_count, Ordering::Relaxed);
        if let Some(budget) = self.shared_budget {
            budget.release_bytes(self.byte_count);
        }
    }
}

pub(super) struct MergeBudget {
    read_permits: Semaphore,
    buffer_permits: Arc<Semaphore>,
    /// With its length.
    file: Mutex<Option<(Arc<File>, u64)>>,
}

impl Default for MergeBudget {
    fn default() -> Self {
        Self {
            read_permits: Semaphore::new(MAX_READING_KIB as usize),
            buffer_permits: Arc::new(Semaphore::new(OWN_BUFFER_KIB)),
            file: Mutex::default(),
        }
    }
}

impl MergeBudget {
    pub async fn reserve_read(&self, decoded_bytes: u64) -> SemaphorePermit<'_> {
        let size_kib = decoded_bytes.div_ceil(1024).min(MAX_READING_KIB.into()) as u32;
        self.read_permits.acquire_many(size_kib).await.expect("the semaphore is never closed")
    }

    /// Returns the rows of `blocks` in order. They take about `max_block_bytes` of memory, unless a budget has room.
    pub fn store_blocks(
        &self,
        reader: &FileReader,
        blocks: Vec<PackedRows>,
        max_block_bytes: u64,
    ) -> Result<BlockQueue> {
        let size_bytes = blocks.iter().map(PackedRows::get_memory_bytes).sum::<usize>() as u64;
        if size_bytes <= max_block_bytes {
            return Ok(Box::new(blocks.into_iter().map(Ok)));
        }
        let own_permit = self.buffer_permits.clone().try_acquire_many_owned(size_bytes.div_ceil(1024) as u32);
        if let Some(permit) = own_permit.ok().or_else(|| reader.try_reserve_prefetch(size_bytes)) {
            return Ok(Box::new(ReservedBlocks { blocks: blocks.into_iter(), _permit: permit }));
        }
        let (mut content, mut lengths) = (Vec::new(), VecDeque::new());
        for part in blocks.iter().flat_map(|block| block.split_rows(max_block_bytes as usize)) {
            let compressed = lz4_flex::compress_prepend_size(&postcard::to_stdvec(&part)?);
            lengths.push_back(compressed.len());
            content.extend_from_slice(&compressed);
        }
        let reservation = DiskReservation::try_new((content.len() as u64).next_multiple_of(ALIGNMENT_BYTES))?;
        let (file, start) = self.allocate_range(reservation.byte_count).map_err(convert_file_error)?;
        file.write_all_at(&content, start).map_err(convert_file_error)?;
        metrics::counter!("waterline_column_spilled_bytes_total").increment(content.len() as u64);
        Ok(Box::new(SpilledBlocks { file, start, reservation, next_offset: start, lengths }))
    }

    fn allocate_range(&self, size_bytes: u64) -> std::io::Result<(Arc<File>, u64)> {
        let mut current = self.file.lock();
        let (file, length) = match &mut *current {
            Some(opened) => opened,
            unopened => unopened.insert((Arc::new(tempfile::tempfile()?), 0)),
        };
        *length += size_bytes;
        Ok((file.clone(), *length - size_bytes))
    }
}

fn convert_file_error(cause: std::io::Error) -> Error {
    let (cause, directory) = (Error::from(cause), tempfile::env::temp_dir());
    Error::new(cause.kind, format!("cannot use the temporary file of a scan in {}: {cause}", directory.display()))
}

/// Its cursor drops it after it has consumed the last block.
struct ReservedBlocks {
    blocks: std::vec::IntoIter<PackedRows>,
    _permit: OwnedSemaphorePermit,
}

impl Iterator for ReservedBlocks {
    type Item = Result<PackedRows>;

    fn next(&mut self) -> Option<Self::Item> {
        self.blocks.next().map(Ok)
    }
}

struct SpilledBlocks {
    file: Arc<File>,
    start: u64,
    reservation: DiskReservation,
    next_offset: u64,
    lengths: VecDeque<usize>,
}

impl SpilledBlocks {
    fn read_block(&mut self, length: usize) -> Result<PackedRows> {
        let mut compressed = vec![0; length];
        self.file.read_exact_at(&mut compressed, self.next_offset).map_err(convert_file_error)?;
        self.next_offset += length as u64;
        let encoded = lz4_flex::decompress_size_prepended(&compressed)
            .map_err(|cause| error!(Io, "the temporary file of a scan is damaged: {cause}"))?;
        Ok(postcard::from_bytes(&encoded)?)
    }
}

impl Iterator for SpilledBlocks {
    type Item = Result<PackedRows>;

    fn next(&mut self) -> Option<Self::Item> {
        self.lengths.pop_front().map(|length| self.read_block(length))
    }
}

impl Drop for SpilledBlocks {
    fn drop(&mut self) {
        // After a failure, the space is freed at the end of the scan.
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _ = fallocate(&*self.file, flags, self.start, self.reservation.byte_count);
    }
}
