//! Row handles: what a tuple identifier (`ctid`) stands for.
//!
//! The executor names a row version by 48 bits, and can come back to it until the transaction ends, as deferred
//! triggers do. So a handle is a copy of the version in an append-only buffer that spills to a temporary file, and
//! the identifier is its position. Positions keep growing across transactions, so that a stale one is recognized.
//!
//! A version is identified by its table, its key and its origin, and may have several handles. The first of those that
//! SQL sees in a transaction is its *canonical* one, by which `ctid` values are compared and printed.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::hash::BuildHasher;
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut, Bytes};
use foldhash::HashMap;
use pgrx::pg_sys::{self, ItemPointerData};
use waterline_transaction::{CommandId, Origin, RowRef, SpilledBlock};
use waterline_types::{Lsn, Result, TableId};

use crate::pg::error::{OrRaise, raise_unsupported};
use crate::pg::local::BackendLocal;
use crate::transaction::spill;

const MAX_BUFFERED_BYTES: usize = 8 * 1024 * 1024;
const BLOCK_BYTES: usize = 4096;
const MAX_RETAINED_BYTES: usize = 64 * 1024;
/// A check word, the table, the origin's command and number, and the lengths of the key and the row.
const HEADER_BYTES: usize = 4 + 4 + 4 + 8 + 4 + 4;
/// `InvalidCommandId`. In a header it means that the number is the LSN of a commit.
const NO_COMMAND: CommandId = CommandId::MAX;
const OFFSET_NUMBER_BITS: u32 = 12;
/// Identifiers below this position name no handle. Scans number their rows with them.
const MIN_POSITION: u64 = 1 << 40;
/// A transaction starts in `MIN_POSITION..MAX_START_POSITION`, which leaves it 8 TB of identifiers.
const MAX_START_POSITION: u64 = 1 << 43;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Handle {
    pub table: TableId,
    pub origin: Origin,
    pub key: Bytes,
    pub row: Bytes,
}

impl Handle {
    fn copy_from(table: TableId, RowRef { key, origin, row }: RowRef<'_>) -> Self {
        Self { table, origin, key: Bytes::copy_from_slice(key), row: Bytes::copy_from_slice(row) }
    }

    pub fn as_row(&self) -> RowRef<'_> {
        RowRef { key: &self.key, origin: self.origin, row: &self.row }
    }
}

struct HandleStore {
    start_position: u64,
    file: Option<File>,
    file_length: u64,
    blocks: Vec<SpilledBlock>,
    buffer: Vec<u8>,
    /// A copy of the file from an offset. Triggers read their handles in the order of creation.
    read_window: (u64, Vec<u8>),
    /// The canonical handles. Present once the transaction has used `ctid` in SQL.
    positions_by_version: Option<HashMap<(TableId, Origin, Bytes), u64>>,
    /// For a handle whose row DDL has moved, the position of its successor and the subtransaction of that DDL.
    successors: BTreeMap<u64, (u64, pg_sys::SubTransactionId)>,
}

static STORE: BackendLocal<RefCell<HandleStore>> = BackendLocal::new(RefCell::new(HandleStore {
    start_position: 0,
    file: None,
    file_length: 0,
    blocks: Vec::new(),
    buffer: Vec::new(),
    read_window: (0, Vec::new()),
    positions_by_version: None,
    successors: BTreeMap::new(),
}));

fn get_check_word(position: u64) -> u32 {
    (position.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

impl HandleStore {
    fn get_end_position(&self) -> u64 {
        self.start_position + self.file_length + self.buffer.len() as u64
    }

    fn append(&mut self, table: TableId, row: RowRef<'_>) -> Result<u64> {
        if self.start_position == 0 {
            let random_number = std::hash::RandomState::new().hash_one(std::process::id());
            self.start_position = MIN_POSITION + random_number % (MAX_START_POSITION - MIN_POSITION);
        }
        if self.buffer.len() >= MAX_BUFFERED_BYTES {
            spill::reserve_disk_space(self.buffer.len())?;
            let file = match &self.file {
                Some(file) => file,
                None => self.file.insert(tempfile::tempfile_in(spill::DIRECTORY)?),
            };
            file.write_all_at(&self.buffer, self.file_length)?;
            for bytes in self.buffer.chunks(BLOCK_BYTES) {
                self.blocks.push(SpilledBlock::new(self.file_length, bytes));
                self.file_length += bytes.len() as u64;
            }
            self.buffer.clear();
        }
        let position = self.get_end_position();
        if let Some(positions) = &mut self.positions_by_version {
            let known_position =
                *positions.entry((table, row.origin, Bytes::copy_from_slice(row.key))).or_insert(position);
            if known_position != position {
                return Ok(known_position);
            }
        }
        let (command, number) = match row.origin {
            Origin::Committed(lsn) => (NO_COMMAND, lsn.0),
            Origin::Own { number, command } => (command, number),
        };
        self.buffer.put_u32_ne(get_check_word(position));
        self.buffer.put_u32_ne(table.0);
        self.buffer.put_u32_ne(command);
        self.buffer.put_u64_ne(number);
        self.buffer.put_u32_ne(row.key.len() as u32);
        self.buffer.put_u32_ne(row.row.len() as u32);
        self.buffer.extend_from_slice(row.key);
        self.buffer.extend_from_slice(row.row);
        Ok(position)
    }

    /// Returns `None` if the bytes are not all in the file or all in the buffer, as those of a handle are.
    fn read_bytes(&mut self, position: u64, length: usize) -> Result<Option<&[u8]>> {
        let Some(offset) = position.checked_sub(self.start_position) else { return Ok(None) };
        let Some(file) = self.file.as_ref().filter(|_| offset + length as u64 <= self.file_length) else {
            let start = offset.checked_sub(self.file_length);
            return Ok(start.and_then(|start| self.buffer.get(start as usize..)?.get(..length)));
        };
        let (window_offset, window) = &mut self.read_window;
        if offset < *window_offset || offset + length as u64 > *window_offset + window.len() as u64 {
            let mut bytes = std::mem::take(window);
            bytes.clear();
            let blocks = &self.blocks[self.blocks.partition_point(|block| block.offsets.end <= offset)..];
            for block in blocks.iter().take_while(|block| block.offsets.start < offset + length as u64) {
                block.read_into(file, &mut bytes)?;
            }
            (*window_offset, *window) = (blocks.first().map_or(offset, |block| block.offsets.start), bytes);
        }
        Ok(Some(&window[(offset - *window_offset) as usize..][..length]))
    }

    fn read_handle(&mut self, position: u64) -> Result<Option<(TableId, RowRef<'_>)>> {
        let Some(mut header) = self.read_bytes(position, HEADER_BYTES)? else { return Ok(None) };
        if header.get_u32_ne() != get_check_word(position) {
            return Ok(None);
        }
        let table = TableId(header.get_u32_ne());
        let origin = match (header.get_u32_ne(), header.get_u64_ne()) {
            (NO_COMMAND, lsn) => Origin::Committed(Lsn(lsn)),
            (command, number) => Origin::Own { number, command },
        };
        let (key_length, row_length) = (header.get_u32_ne() as usize, header.get_u32_ne() as usize);
        let payload = self.read_bytes(position + HEADER_BYTES as u64, key_length + row_length)?;
        Ok(payload.map(|payload| (table, RowRef { key: &payload[..key_length], origin, row: &payload[key_length..] })))
    }
}

#[inline]
fn to_identifier(position: u64) -> ItemPointerData {
    let block = (position >> OFFSET_NUMBER_BITS) as u32;
    ItemPointerData {
        ip_blkid: pg_sys::BlockIdData { bi_hi: (block >> 16) as u16, bi_lo: block as u16 },
        ip_posid: (position % (1 << OFFSET_NUMBER_BITS)) as u16 + 1,
    }
}

/// Returns a number that is equal for equal identifiers.
pub fn get_position(identifier: ItemPointerData) -> u64 {
    let block = u64::from(identifier.ip_blkid.bi_hi) << 16 | u64::from(identifier.ip_blkid.bi_lo);
    (block << OFFSET_NUMBER_BITS) + u64::from(identifier.ip_posid.wrapping_sub(1))
}

/// Returns an identifier for a row that the executor will not come back to.
#[inline]
pub fn get_placeholder(row_number: u64) -> ItemPointerData {
    to_identifier(row_number % MIN_POSITION)
}

pub fn is_placeholder(identifier: ItemPointerData) -> bool {
    get_position(identifier) < MIN_POSITION
}

/// Returns whether `identifier` has the form of a handle's, of any transaction. A heap's would be beyond 2 TB.
pub fn is_handle_identifier(identifier: ItemPointerData) -> bool {
    !is_placeholder(identifier) && (1..=1 << OFFSET_NUMBER_BITS).contains(&{ identifier.ip_posid })
}

/// Returns a new identifier even if the version already has one.
pub fn create_unique_handle(table: TableId, row: RowRef<'_>) -> ItemPointerData {
    let mut store = STORE.borrow_mut();
    let positions = store.positions_by_version.take();
    let position = store.append(table, row);
    store.positions_by_version = positions;
    drop(store);
    to_identifier(position.or_raise())
}

pub fn create_handle(table: TableId, row: RowRef<'_>) -> ItemPointerData {
    let position = STORE.borrow_mut().append(table, row);
    to_identifier(position.or_raise())
}

/// `visit` must not use handles.
#[inline]
pub fn visit_handle<T>(identifier: ItemPointerData, visit: impl FnOnce(TableId, RowRef<'_>) -> T) -> T {
    visit_position(get_position(identifier), visit).unwrap_or_else(|| {
        raise_unsupported("a ctid that the current transaction did not read", "Identify rows by their primary key.")
    })
}

#[inline]
fn visit_position<T>(mut position: u64, visit: impl FnOnce(TableId, RowRef<'_>) -> T) -> Option<T> {
    while let Some(&(successor, _)) = STORE.borrow().successors.get(&position) {
        position = successor;
    }
    visit_original(position, visit)
}

#[inline]
fn visit_original<T>(position: u64, visit: impl FnOnce(TableId, RowRef<'_>) -> T) -> Option<T> {
    let result = STORE.borrow_mut().read_handle(position).map(|handle| handle.map(|(table, row)| visit(table, row)));
    result.or_raise()
}

pub fn get_handle(identifier: ItemPointerData) -> Handle {
    visit_handle(identifier, Handle::copy_from)
}

/// Iterates over the handle that `identifier` names and those created after it, each with its position.
pub fn iter_handles_from(identifier: ItemPointerData) -> impl Iterator<Item = (u64, Handle)> {
    let mut next_position = get_position(identifier);
    std::iter::from_fn(move || {
        let (position, handle) = (next_position, visit_position(next_position, Handle::copy_from)?);
        next_position += visit_original(position, |_, row| HEADER_BYTES + row.key.len() + row.row.len())? as u64;
        Some((position, handle))
    })
}

/// Iterates over the transaction's handles that have no successor, each with its position.
pub fn iter_all_handles() -> impl Iterator<Item = (u64, Handle)> {
    let first_identifier = to_identifier(STORE.borrow().start_position);
    iter_handles_from(first_identifier).filter(|(position, _)| !STORE.borrow().successors.contains_key(position))
}

/// Makes the handle at `position` name the version that `successor` does, unless `subtransaction` aborts.
pub fn forward_handle(position: u64, successor: ItemPointerData, subtransaction: pg_sys::SubTransactionId) {
    STORE.borrow_mut().successors.insert(position, (get_position(successor), subtransaction));
}

/// The subtransactions inside `subtransaction` have higher ids.
pub fn undo_forwarding(subtransaction: pg_sys::SubTransactionId) {
    STORE.borrow_mut().successors.retain(|_, &mut (_, id)| id < subtransaction);
}

/// Returns the canonical identifier of the version that `identifier` names, unless it names none in this transaction.
pub fn find_canonical_identifier(identifier: ItemPointerData) -> Option<ItemPointerData> {
    let position = is_handle_identifier(identifier).then(|| get_position(identifier))?;
    let version = visit_position(position, |table, row| (table, row.origin, Bytes::copy_from_slice(row.key)))?;
    let mut store = STORE.borrow_mut();
    Some(to_identifier(*store.positions_by_version.get_or_insert_default().entry(version).or_insert(position)))
}

/// Until the transaction ends, makes `create_handle` return canonical identifiers. That costs memory for every handle.
pub fn expose_identifiers() {
    STORE.borrow_mut().positions_by_version.get_or_insert_default();
}

pub fn are_identifiers_exposed() -> bool {
    STORE.borrow().positions_by_version.is_some()
}

/// Returns the size of the transaction's handles.
pub fn count_bytes() -> u64 {
    let store = STORE.borrow();
    store.get_end_position() - store.start_position
}

pub fn clear_handles() {
    let mut store = STORE.borrow_mut();
    store.start_position = Some(store.get_end_position()).filter(|&end| end < MAX_START_POSITION).unwrap_or(0);
    (store.file, store.file_length, store.blocks, store.read_window) = Default::default();
    store.buffer.clear();
    store.buffer.shrink_to(MAX_RETAINED_BYTES);
    store.positions_by_version = None;
    store.successors.clear();
}
