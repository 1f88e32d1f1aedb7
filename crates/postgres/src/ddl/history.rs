//! The entries of the catalog's history in storage, one for each transaction that has changed the catalog.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_types::{Lsn, Result};

use crate::ddl::apply::temporary_dependents::StatementChanges;
use crate::ddl::apply::updates_in_place::UpdateInPlace;
use crate::ddl::locks::HeldLock;
use crate::transaction::catalog::RowChange;
use crate::transaction::catalog::store::{
    HISTORY, Head, Storage, delete_value, encode_key, get_head_key, get_value, put_value,
};

/// A node that falls further behind rebuilds its catalog.
const RETAINED_ENTRY_COUNT: u64 = 4096;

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

fn get_entry_key(version: u64) -> Bytes {
    encode_key(&[0, version as i64])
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
