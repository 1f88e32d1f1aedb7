//! The system tables that hold the catalog in storage.
//!
//! `CATALOG_ROWS` has the current version of every catalog row that differs from a new node's. `HISTORY` has the
//! newest changes, one entry per transaction, and the head: the number of the last entry. A writer locks the head, so
//! entries are in commit order.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_ipc::{Connection, block_on};
use waterline_transaction::{CommandId, LockMode, RowRef, ScanOptions, Snapshot, Transaction, WaitPolicy};
use waterline_types::record::CatalogChange;
use waterline_types::schema::MOVED_ROWS;
use waterline_types::{
    Column, ColumnType, ControlState, ErrorKind, KeyBuilder, KeyRange, Lsn, Replaced, Result, RowBuilder, RowReader,
    SortOrder, TableDescriptor, TableId, Value, error,
};

use crate::ddl::apply::temporary_dependents::StatementChanges;
use crate::ddl::apply::updates_in_place::UpdateInPlace;
use crate::ddl::locks::HeldLock;
use crate::pg::error::OrRaise;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::RowChange;
use crate::transaction::connect;

pub type Storage = Transaction<Connection>;

pub const CATALOG_ROWS: TableId = TableId(1);
pub const HISTORY: TableId = TableId(2);
/// The address of each compute node, by name. Format 3 also stored rows under the key prefix 1, which nothing reads.
/// From cluster version 5, the key 2 has the signing key of the names of slots' snapshots.
/// The key prefix 3 has the term of each library's background workers.
pub const NODES: TableId = TableId(3);
/// Has no rows. Its keys name cluster-wide locks.
pub const LOCKS: TableId = TableId::OBJECT_LOCKS;
const TABLE_NAMES: [(TableId, &str); 4] =
    [(MOVED_ROWS, "moved_rows"), (CATALOG_ROWS, "catalog_rows"), (HISTORY, "history"), (NODES, "nodes")];

const FORMAT_VERSION: i64 = 1;
/// A node that falls further behind rebuilds its catalog.
const RETAINED_ENTRY_COUNT: u64 = 4096;
const WRITE_COMMAND: CommandId = 0;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    pub version: u64,
    /// The last OID that a new node's catalog uses. Stored rows refer to those objects by OID.
    pub last_builtin_oid: u32,
}

/// A node reads only the entries that were appended after its start, so none that an earlier format has stored.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HistoryEntry {
    pub database: u32,
    pub locks: Vec<HeldLock>,
    pub invalidated_relations: Vec<u32>,
    /// Grouped by catalog.
    pub changes: Vec<RowChange>,
    /// The template of the database that the entry creates.
    pub template_name: Option<String>,
    /// The checks of temporary objects, for a node that has missed them.
    pub statements: Vec<StatementChanges>,
    /// For the locked relations that have no row in `changes`.
    pub updates_in_place: Vec<UpdateInPlace>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoredRow {
    pub database: u32,
    pub change: RowChange,
}

pub fn encode_key(components: &[i64]) -> Bytes {
    let mut key = KeyBuilder::new();
    components.iter().for_each(|&component| _ = key.push_int(component, SortOrder::ASCENDING));
    key.to_bytes()
}

fn get_entry_key(version: u64) -> Bytes {
    encode_key(&[0, version as i64])
}

fn get_head_key() -> Bytes {
    encode_key(&[1])
}

pub fn decode_row<T: serde::de::DeserializeOwned>(row: &[u8]) -> Result<T> {
    match RowReader::new(row).collect::<Result<Vec<_>>>()?[..] {
        [Value::Int(FORMAT_VERSION), Value::Bytes(payload)] => Ok(postcard::from_bytes(payload)?),
        _ => Err(error!(Unsupported, "the stored catalog is not in format {FORMAT_VERSION}; upgrade this node")),
    }
}

pub fn put_value(storage: &mut Storage, table: TableId, key: Bytes, value: &impl Serialize) -> Result<()> {
    let payload = postcard::to_stdvec(value)?;
    let row = RowBuilder::new().push(Value::Int(FORMAT_VERSION)).push(Value::Bytes(&payload)).to_bytes();
    storage.write(table, key, Replaced::Unknown, Some(row), WRITE_COMMAND)
}

pub fn delete_value(storage: &mut Storage, table: TableId, key: Bytes) -> Result<()> {
    storage.write(table, key, Replaced::Unknown, None, WRITE_COMMAND)
}

pub fn get_value<T: serde::de::DeserializeOwned>(
    storage: &mut Storage,
    table: TableId,
    key: &Bytes,
    lsn: Lsn,
) -> Result<Option<T>> {
    block_on(storage.get(table, key, Snapshot::at(lsn)))?.map(|row| decode_row(&row.row)).transpose()
}

/// Returns at most `limit` keys and values of `range`.
pub fn scan_values<T: serde::de::DeserializeOwned>(
    storage: &mut Storage,
    table: TableId,
    range: KeyRange,
    lsn: Lsn,
    limit: Option<u32>,
) -> Result<Vec<(Bytes, T)>> {
    let options = ScanOptions { row_count_hint: limit, ..ScanOptions::default() };
    let mut scan = storage.open_scan(table, range, Snapshot::at(lsn), options);
    let (mut values, limit) = (Vec::new(), limit.map_or(usize::MAX, |limit| limit as usize));
    while values.len() < limit
        && let Some(mut batch) = block_on(storage.next_batch(&mut scan))?
    {
        while values.len() < limit
            && let Some(RowRef { key, row, .. }) = batch.next_row()
        {
            values.push((Bytes::copy_from_slice(key), decode_row(row)?));
        }
    }
    storage.close_scan(scan);
    Ok(values)
}

/// Returns the stored catalog rows of `database`, grouped by catalog.
pub fn scan_database(storage: &mut Storage, database: u32, lsn: Lsn) -> Result<Vec<(Bytes, StoredRow)>> {
    scan_values(storage, CATALOG_ROWS, KeyRange::for_prefix(&encode_key(&[database.into()])), lsn, None)
}

/// Returns the databases that have stored rows, starting with 0 for the shared catalogs.
pub fn list_databases(storage: &mut Storage, lsn: Lsn) -> Result<Vec<u32>> {
    let (mut databases, mut range) = (Vec::new(), KeyRange::ALL);
    while let Some((_, row)) = scan_values::<StoredRow>(storage, CATALOG_ROWS, range.clone(), lsn, Some(1))?.pop() {
        databases.push(row.database);
        range.start = encode_key(&[i64::from(row.database) + 1]);
    }
    Ok(databases)
}

pub fn read_head(storage: &mut Storage, lsn: Lsn) -> Result<Head> {
    get_value(storage, HISTORY, &get_head_key(), lsn)?
        .ok_or_else(|| error!(Corrupt, "the catalog has no head at {lsn}"))
}

/// Excludes other writers of the catalog until the transaction ends.
pub fn lock_head(storage: &mut Storage) -> Result<Option<Head>> {
    lock_head_with_policy(storage, WaitPolicy::Block)
}

pub fn lock_head_with_policy(storage: &mut Storage, wait_policy: WaitPolicy) -> Result<Option<Head>> {
    let row = block_on(storage.lock(HISTORY, &get_head_key(), LockMode::Update, wait_policy, false))?;
    row.map(|row| decode_row(&row.row)).transpose()
}

/// Like [`lock_head`], but returns `None` instead of waiting.
pub fn try_lock_head(storage: &mut Storage) -> Result<Option<Head>> {
    match lock_head_with_policy(storage, WaitPolicy::NoWait) {
        Err(error) if error.kind == ErrorKind::LockNotAvailable => Ok(None),
        result => result,
    }
}

pub fn read_entry(storage: &mut Storage, version: u64, lsn: Lsn) -> Result<Option<HistoryEntry>> {
    get_value(storage, HISTORY, &get_entry_key(version), lsn)
}

/// Appends `entry` after `head`, which the transaction has locked.
pub fn append_entry(storage: &mut Storage, head: Head, entry: &HistoryEntry) -> Result<()> {
    let version = head.version + 1;
    put_value(storage, HISTORY, get_entry_key(version), entry)?;
    put_value(storage, HISTORY, get_head_key(), &Head { version, ..head })?;
    if version > RETAINED_ENTRY_COUNT {
        delete_value(storage, HISTORY, get_entry_key(version - RETAINED_ENTRY_COUNT))?;
    }

    Ok(())
}

pub fn delete_entries_through(storage: &mut Storage, last_version: u64) -> Result<()> {
    let mut versions = last_version.saturating_sub(RETAINED_ENTRY_COUNT) + 1..=last_version;
    versions.try_for_each(|version| delete_value(storage, HISTORY, get_entry_key(version)))
}

/// Creates the system tables in a new cluster.
pub fn create_tables(storage: &mut Storage, last_builtin_oid: u32) -> Result<()> {
    if block_on(storage.fetch_control_state())?.tables.contains_key(&HISTORY) || lock_head(storage)?.is_some() {
        return Ok(());
    }
    for (id, name) in TABLE_NAMES {
        storage.add_catalog_change(CatalogChange::PutTable(TableDescriptor {
            id,
            namespace: "waterline".to_owned(),
            name: name.to_owned(),
            columns: vec![Column::new("format", ColumnType::Int32), Column::new("payload", ColumnType::Binary)],
            is_hidden: true,
            ..TableDescriptor::default()
        }));
    }
    put_value(storage, HISTORY, get_head_key(), &Head { version: 0, last_builtin_oid })?;
    commit(storage).map(drop)
}

/// Returns the cluster's ICU collator versions by locale. Records `versions` if there are none.
pub fn get_or_insert_collators(
    storage: &mut Storage,
    versions: &BTreeMap<String, String>,
) -> Result<BTreeMap<String, String>> {
    let key = encode_key(&[2]);
    if let Some(row) = block_on(storage.lock(HISTORY, &key, LockMode::Update, WaitPolicy::Block, false))? {
        return decode_row(&row.row);
    }
    put_value(storage, HISTORY, key, versions)?;
    commit(storage).map(|_| versions.clone())
}

/// Returns a control state that covers every acknowledged record. A deposed leader may answer with an older one.
pub fn fetch_current_control_state(storage: &mut Storage) -> Result<ControlState> {
    let lsn = block_on(storage.fetch_read_position())?.lsn;
    loop {
        let control = block_on(storage.fetch_control_state())?;
        if control.lsn >= lsn {
            return Ok(control);
        }
    }
}

/// Commits a transaction that wrote only system tables, whose schemas never change.
pub fn commit(storage: &mut Storage) -> Result<Lsn> {
    Ok(block_on(storage.commit(Lsn::MAX))?.expect("the transaction has writes"))
}

/// Runs `operation` in a storage transaction of its own, which is rolled back unless it commits.
pub unsafe fn try_run_separately<T>(operation: impl FnOnce(&mut Storage) -> Result<T>) -> Result<T> {
    static IDLE_CONNECTION: BackendLocal<RefCell<Option<Storage>>> = BackendLocal::new(RefCell::new(None));
    let mut storage = IDLE_CONNECTION.take().map_or_else(connect, Ok)?;
    let result = operation(&mut storage);
    let is_connected = !result.as_ref().is_err_and(|error| error.kind == ErrorKind::Unavailable);
    if block_on(storage.rollback()).is_ok() && is_connected {
        IDLE_CONNECTION.replace(Some(storage));
    }
    result
}

pub unsafe fn run_separately<T>(operation: impl FnOnce(&mut Storage) -> Result<T>) -> T {
    try_run_separately(operation).or_raise()
}
