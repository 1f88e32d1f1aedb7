//! A transaction: buffered writes, snapshot reads that see them, row locks and savepoints.
//!
//! Nothing reaches the log before `commit`. One value runs any number of transactions, one after another.

mod background_locks;
mod commit;
mod first_read;
mod hand_over;
mod lock_queries;
mod locks;
mod prefetch;
mod read_set;
mod scan;
mod speculation;
mod version_locks;

use std::path::PathBuf;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use waterline_protocol::log::{ReadPosition, Receipt};
use waterline_types::key::MAX_KEY_BYTES;
use waterline_types::record::CatalogChange;
use waterline_types::row::MAX_ROW_BYTES;
use waterline_types::{ColumnMask, ControlState, KeyRange, Lsn, Record, Replaced, Result, RowVersion, TableId, error};

use self::hand_over::HandOver;
use self::locks::HeldLock;
pub use self::locks::Violation;
pub use self::prefetch::PrefetchedRange;
use self::read_set::ReadTracker;
pub use self::scan::{Scan, ScanOptions};
use self::speculation::Speculation;
use crate::request::{CursorId, KeySample, Reply, Request, SharedScanId, execute};
use crate::write_set::{OwnWrite, WriteSet};
use crate::{CommandId, Origin, Row, Storage};

/// The committed state at `lsn`, plus the transaction's own writes by commands below `command`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub lsn: Lsn,
    pub command: CommandId,
}

impl Snapshot {
    /// Returns a snapshot that sees all own writes.
    pub fn at(lsn: Lsn) -> Self {
        Self { lsn, command: CommandId::MAX }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Savepoint {
    write_count: u64,
    request_number: u32,
    catalog_change_count: usize,
}

pub struct Transaction<S> {
    storage: S,
    writes: WriteSet,
    /// Inserted keys whose absence is not verified yet, in insertion order.
    pending_checks: Vec<(TableId, Bytes)>,
    started_attempt: Option<background_locks::StartedAttempt>,
    violation: Option<Violation>,
    /// A cache: a lock that is missing here is requested again.
    held_locks: HashMap<(TableId, Bytes), HeldLock>,
    /// The last request number used. It is 0 while the transaction can hold no lock.
    request_number: u32,
    /// Also a cache.
    locked_versions: Option<version_locks::LockedVersions>,
    new_tables: HashSet<TableId>,
    catalog_changes: Vec<CatalogChange>,
    catalog_lsn: Option<Lsn>,
    serializable_reads: Option<ReadTracker>,
    offered_range: Option<PrefetchedRange>,
    first_reply: Option<first_read::FirstReply>,
    closed_cursors: Vec<CursorId>,
    closed_shared_scans: Vec<SharedScanId>,
    newest_known_lsn: Lsn,
    speculation: Option<Speculation>,
    hand_over: HandOver,
    /// The position at which a speculation was validated. Snapshots taken during it read here.
    min_snapshot_lsn: Lsn,
}

impl OwnWrite {
    fn into_row(self) -> Option<Row> {
        Some(Row { origin: Origin::Own(self.command), row: self.row? })
    }
}

impl<S: Storage> Transaction<S> {
    pub fn new(storage: S) -> Self {
        Self {
            storage,
            writes: WriteSet::new(),
            pending_checks: Vec::new(),
            started_attempt: None,
            violation: None,
            held_locks: HashMap::default(),
            request_number: 0,
            locked_versions: None,
            new_tables: HashSet::default(),
            catalog_changes: Vec::new(),
            catalog_lsn: None,
            serializable_reads: None,
            offered_range: None,
            first_reply: None,
            closed_cursors: Vec::new(),
            closed_shared_scans: Vec::new(),
            newest_known_lsn: Lsn::ZERO,
            speculation: None,
            hand_over: HandOver::default(),
            min_snapshot_lsn: Lsn::ZERO,
        }
    }

    /// Sets where writes beyond `memory_limit_bytes` go. The default is the system's temporary directory and 64 MiB.
    pub fn configure_spilling(&mut self, directory: PathBuf, memory_limit_bytes: usize) {
        (self.writes.spill_directory, self.writes.memory_limit_bytes) = (directory, memory_limit_bytes);
    }

    /// Returns a position that covers every commit acknowledged before the call.
    pub async fn fetch_read_position(&mut self) -> Result<ReadPosition> {
        self.validate_speculation().await?;
        let position = execute!(self.storage, Request::GetReadPosition, Reply::Position(position) => position);
        self.observe_lsn(position.lsn);
        Ok(position)
    }

    /// Returns the newest position that a reply has shown. It covers every commit whose locks were waited for.
    pub fn get_newest_known_lsn(&self) -> Lsn {
        self.newest_known_lsn
    }

    fn observe_lsn(&mut self, lsn: Lsn) {
        self.newest_known_lsn = self.newest_known_lsn.max(lsn);
    }

    /// Keeps the past position `lsn` readable until the transaction ends. Fails with `SnapshotTooOld` if it is not
    /// retained, and with `InvalidInput` if the log has not reached it.
    pub async fn lease_history(&mut self, lsn: Lsn) -> Result<()> {
        execute!(self.storage, Request::LeaseHistory(lsn), Reply::Done => Ok(()))
    }

    /// Appends a record that takes effect whether or not the transaction commits, such as a sequence allocation.
    pub async fn submit_record(&mut self, record: Record) -> Result<Receipt> {
        execute!(self.storage, Request::Submit(Box::new(record)), Reply::Receipt(receipt) => Ok(receipt))
    }

    pub async fn fetch_control_state(&mut self) -> Result<ControlState> {
        execute!(self.storage, Request::GetControlState, Reply::ControlState(state) => Ok(*state))
    }

    pub async fn sample_keys(&mut self, table: TableId, lsn: Lsn, key_count: u32) -> Result<KeySample> {
        execute!(self.storage, Request::SampleKeys { table, lsn, key_count }, Reply::KeySample(sample) => Ok(sample))
    }

    /// Makes the commit fail unless everything read from here on is still as it was at `snapshot_lsn`.
    pub fn set_serializable(&mut self, snapshot_lsn: Lsn) {
        self.serializable_reads.get_or_insert_with(|| ReadTracker::new(snapshot_lsn));
    }

    pub fn has_serializable_read(&self, table: TableId, key: &[u8]) -> bool {
        self.serializable_reads.as_ref().is_some_and(|reads| reads.contains(table, key))
    }

    fn track_read(&mut self, table: TableId, lsn: Lsn, get_range: impl FnOnce() -> KeyRange) {
        if let Some(reads) = &mut self.serializable_reads
            && reads.snapshot_lsn == lsn
        {
            reads.add_range(table, get_range());
        }
    }

    /// Declares that this transaction creates `table`, so it has no committed rows and its keys need no locks.
    pub fn declare_new_table(&mut self, table: TableId) {
        self.new_tables.insert(table);
    }

    /// Adds a change to the commit. `DropTable` also discards the transaction's writes to that table.
    pub fn add_catalog_change(&mut self, change: CatalogChange) {
        self.catalog_changes.push(change);
    }

    pub async fn get(&mut self, table: TableId, key: &Bytes, snapshot: Snapshot) -> Result<Option<Row>> {
        Ok(self.get_many(table, std::slice::from_ref(key), snapshot).await?.pop().flatten())
    }

    /// Reads `keys` with at most one request.
    pub async fn get_many(&mut self, table: TableId, keys: &[Bytes], snapshot: Snapshot) -> Result<Vec<Option<Row>>> {
        self.get_columns(table, keys, ColumnMask::ALL, snapshot).await
    }

    /// Like `get_many`, but a row's origin and its values outside `columns` may be those of an earlier version.
    pub async fn get_columns(
        &mut self,
        table: TableId,
        keys: &[Bytes],
        columns: ColumnMask,
        snapshot: Snapshot,
    ) -> Result<Vec<Option<Row>>> {
        let mut rows = vec![None; keys.len()];
        let mut remote_indexes = Vec::new();
        for (index, key) in keys.iter().enumerate() {
            if let Some(write) = self.writes.get(table, key, snapshot.command)? {
                rows[index] = write.into_row();
            } else if !self.new_tables.contains(&table) {
                self.track_read(table, snapshot.lsn, || KeyRange::for_key(key));
                match self.get_local_version(table, key, columns, snapshot.lsn).await? {
                    Some(version) => rows[index] = Some(version.into()),
                    None => remote_indexes.push(index),
                }
            }
        }
        if !remote_indexes.is_empty() {
            let keys = remote_indexes.iter().map(|&index| keys[index].clone()).collect();
            let request = Request::Read { table, keys, lsn: snapshot.lsn.max(self.min_snapshot_lsn) };
            let Reply::Versions(versions) = self.execute_read(request).await? else {
                return Err(error!(Internal, "the reply to a read has no versions"));
            };
            for (index, version) in remote_indexes.into_iter().zip(versions) {
                rows[index] = version.map(Row::from);
            }
        }
        Ok(rows)
    }

    /// Returns the committed version of `key` from a held lock, a speculation or the row cache.
    async fn get_local_version(
        &mut self,
        table: TableId,
        key: &Bytes,
        columns: ColumnMask,
        lsn: Lsn,
    ) -> Result<Option<RowVersion>> {
        self.hand_over.check_no_uncommitted_row()?;
        let max_lsn = if self.speculation.is_some() { Lsn::MAX } else { lsn.max(self.min_snapshot_lsn) };
        if let Some(version) = self.get_locked_version(table, key).filter(|version| version.lsn <= max_lsn) {
            return Ok(Some(version.clone()));
        }
        if self.speculation.is_some() {
            return self.read_speculatively(table, key, columns).await;
        }
        Ok(self.storage.get_row_cache().and_then(|cache| cache.get_version_at(table, key, columns, max_lsn)))
    }

    /// Returns the command and the row of the transaction's newest write of `key`. The row of a delete is `None`.
    pub fn get_own_write(&mut self, table: TableId, key: &[u8]) -> Result<Option<(CommandId, Option<Bytes>)>> {
        Ok(self.writes.get(table, key, CommandId::MAX)?.map(|write| (write.command, write.row)))
    }

    /// Returns whether the transaction's newest write of `key` directly replaces the version from `origin`.
    pub fn has_replaced_version(&mut self, table: TableId, key: &[u8], origin: Origin) -> Result<bool> {
        let replaced = self.writes.get(table, key, CommandId::MAX)?.map(|write| write.replaced);
        Ok(matches!(origin, Origin::Committed(lsn) if replaced == Some(Replaced::Version(lsn))))
    }

    /// Buffers a write; `None` deletes the key. Only the `replaced` of a key's first write counts.
    ///
    /// The caller must hold a lock that excludes other writers of `key`: its own, or for an index entry, its row's.
    pub fn write<B: AsRef<[u8]>>(
        &mut self,
        table: TableId,
        key: B,
        replaced: Replaced,
        row: Option<B>,
        command: CommandId,
    ) -> Result<()> {
        let (key, row) = (key.as_ref(), row.as_ref().map(B::as_ref));
        if key.len() > MAX_KEY_BYTES {
            return Err(error!(LimitExceeded, "key of {} bytes exceeds the limit of {MAX_KEY_BYTES}", key.len()));
        }
        if let Some(row) = row.filter(|row| row.len() > MAX_ROW_BYTES) {
            return Err(error!(LimitExceeded, "row of {} bytes exceeds the limit of {MAX_ROW_BYTES}", row.len()));
        }
        self.writes.push(table, key, replaced, row, command)
    }

    /// Replaces or, with `None`, deletes the locked row whose newest version came from `origin`.
    pub fn update<B: AsRef<[u8]>>(
        &mut self,
        table: TableId,
        key: B,
        origin: Origin,
        row: Option<B>,
        command: CommandId,
    ) -> Result<()> {
        let replaced = match origin {
            Origin::Committed(lsn) if lsn != Lsn::MAX => Replaced::Version(lsn),
            _ => Replaced::Unknown,
        };
        self.write(table, key, replaced, row, command)
    }

    pub fn has_writes(&self) -> bool {
        self.writes.get_write_count() > 0 || !self.catalog_changes.is_empty()
    }

    /// Runs the pending insert checks, so that a violation is raised outside the savepoint.
    pub async fn create_savepoint(&mut self) -> Result<Savepoint> {
        self.validate_speculation().await?;
        self.check_inserts().await?;
        Ok(self.get_savepoint())
    }

    fn get_savepoint(&self) -> Savepoint {
        Savepoint {
            write_count: self.writes.get_write_count(),
            request_number: self.request_number,
            catalog_change_count: self.catalog_changes.len(),
        }
    }

    /// Undoes the writes and releases the locks since `savepoint`. An error means only that locks may still be held.
    pub async fn rollback_to(&mut self, savepoint: Savepoint) -> Result<()> {
        self.writes.undo_after(savepoint.write_count);
        self.catalog_changes.truncate(savepoint.catalog_change_count);
        self.pending_checks.clear();
        (self.started_attempt, self.violation) = (None, None);
        if let Some(speculation) = &mut self.speculation {
            speculation.has_failed = true;
        }
        self.release_locks(savepoint.request_number + 1..=self.request_number).await
    }
}
