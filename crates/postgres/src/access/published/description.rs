//! Everything that pgoutput needs of the catalog for the changes of one table, so that no later DDL affects their decoding.
//!
//! Descriptions are immutable rows of a system table, keyed by a hash of their content. A description is committed before the
//! first change that refers to it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waterline_ipc::block_on;
use waterline_transaction::{LockMode, WaitPolicy};
use waterline_types::change::{DescriptionId, RowOperation};
use waterline_types::{Result, error};

use crate::transaction::catalog::store::{self, HISTORY, Storage};

/// Follows the prefixes of the entries, the head and the collators in `HISTORY`.
const KEY_PREFIX: i64 = 3;

#[derive(PartialEq, Hash, Serialize, Deserialize)]
pub struct TableDescription {
    pub database_oid: u32,
    /// By position in the stored rows.
    pub columns: Vec<StoredColumn>,
    pub publications: Vec<Membership>,
}

#[derive(PartialEq, Hash, Serialize, Deserialize)]
pub struct StoredColumn {
    /// With its modifier. `None` for a dropped column.
    pub base_type: Option<(u32, i32)>,
    pub missing_value: Bytes,
}

#[derive(PartialEq, Hash, Serialize, Deserialize)]
pub struct Membership {
    pub publication_name: String,
    pub operations: Operations,
    /// The number of partition levels between the table and `relation`.
    pub ancestor_level: u32,
    pub relation: PublishedRelation,
    /// The output of `nodeToString`, with the stored position of each attribute of `relation`.
    pub row_filter: Option<(String, Vec<Option<u16>>)>,
}

/// The table or ancestor under whose name a publication sends the changes.
#[derive(PartialEq, Hash, Serialize, Deserialize)]
pub struct PublishedRelation {
    pub oid: u32,
    pub name: QualifiedName,
    /// `pg_class.relreplident`.
    pub replica_identity: u8,
    pub columns: Vec<PublishedColumn>,
}

#[derive(PartialEq, Hash, Serialize, Deserialize)]
pub struct PublishedColumn {
    pub name: String,
    pub stored_position: u16,
    pub is_identity: bool,
    pub type_oid: u32,
    pub type_modifier: i32,
    /// `None` if `type_oid` is the same on every server.
    pub base_type_name: Option<QualifiedName>,
}

#[derive(PartialEq, Hash, Serialize, Deserialize)]
pub struct QualifiedName {
    /// Empty for `pg_catalog`.
    pub namespace: String,
    pub name: String,
}

#[derive(Clone, Copy, PartialEq, Hash, Serialize, Deserialize)]
pub struct Operations {
    pub has_insert: bool,
    pub has_update: bool,
    pub has_delete: bool,
    pub has_truncate: bool,
}

impl Operations {
    pub fn contains(self, operation: RowOperation) -> bool {
        match operation {
            RowOperation::Insert => self.has_insert,
            RowOperation::Update => self.has_update,
            RowOperation::Delete => self.has_delete,
        }
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            has_insert: self.has_insert || other.has_insert,
            has_update: self.has_update || other.has_update,
            has_delete: self.has_delete || other.has_delete,
            has_truncate: self.has_truncate || other.has_truncate,
        }
    }
}

fn build_key(id: DescriptionId) -> Bytes {
    store::encode_key(&[KEY_PREFIX, id.0.into()])
}

fn find_description(storage: &mut Storage, id: DescriptionId) -> Result<Option<TableDescription>> {
    let lsn = block_on(storage.fetch_read_position())?.lsn;
    store::get_value(storage, HISTORY, &build_key(id), lsn)
}

impl TableDescription {
    pub unsafe fn load_description(id: DescriptionId) -> Self {
        store::run_separately(|storage| {
            find_description(storage, id)?.ok_or_else(|| error!(Corrupt, "table description {} is missing", id.0))
        })
    }

    /// Commits the description, unless an equal one is stored. A hash collision takes the next id.
    pub(super) unsafe fn store_description(&self) -> DescriptionId {
        let mut id = DescriptionId(BuildHasherDefault::<DefaultHasher>::new().hash_one(self) as u32);
        store::run_separately(|storage| {
            loop {
                match find_description(storage, id)? {
                    Some(stored) if stored == *self => return Ok(id),
                    Some(_) => id.0 = id.0.wrapping_add(1),
                    None => {
                        let key = build_key(id);
                        if block_on(storage.lock(HISTORY, &key, LockMode::Update, WaitPolicy::Block, false))?.is_none()
                        {
                            store::put_value(storage, HISTORY, key, self)?;
                            return store::commit(storage).map(|_| id);
                        }
                        block_on(storage.rollback())?;
                    }
                }
            }
        })
    }
}
