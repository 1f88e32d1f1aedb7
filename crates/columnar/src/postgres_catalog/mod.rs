//! Reads the system table that holds the rows of PostgreSQL's catalogs. It lacks the built-in rows that never changed.

mod column_types;
mod indexes;
mod text_array;
mod virtual_columns;
mod visibility;

use std::collections::BTreeSet;
use std::ffi::CStr;

use bytes::Bytes;
use futures::TryStreamExt;
use waterline_protocol::analytics::DEFAULT_DATABASE;
use waterline_types::{Direction, KeyBuilder, KeyRange, Result, RowReader, SortOrder, TableId, Value, error};

pub use self::column_types::add_sql_types;
pub use self::indexes::list_unready_indexes;
pub use self::virtual_columns::{VirtualColumns, fetch_virtual_columns};
pub use self::visibility::{correct_visibility, may_predate_upgrade};
use crate::{Projection, View};

/// Its keys start with the OIDs of the database and the catalog. A row holds a format version and a heap tuple.
const CATALOG_ROWS: TableId = TableId(1);
const FORMAT_VERSION: i64 = 1;
pub const PG_NAMESPACE: u32 = 2615;
pub const PG_CLASS: u32 = 1259;
const RELFILENODE: usize = 88;
const PG_ATTRIBUTE: u32 = 1249;
const PG_DATABASE: u32 = 1262;
const TEMPLATE1_OID: u32 = 1;
const DEFAULT_DATABASE_OID: u32 = 5;
/// Of `t_hoff` in a heap tuple.
const HEADER_LENGTH_OFFSET: usize = 22;
/// The offset of the name in the catalogs whose rows start with an OID and a name.
pub const NAME_OFFSET: usize = 4;

/// The rows of all tables at one position.
#[async_trait::async_trait]
pub trait RowSource: Sync {
    async fn fetch_rows(&self, table: TableId, range: KeyRange) -> Result<Vec<Bytes>>;
}

#[async_trait::async_trait]
impl RowSource for View {
    async fn fetch_rows(&self, table: TableId, range: KeyRange) -> Result<Vec<Bytes>> {
        let rows = self.scan_rows(table, range, Direction::Forward, Projection::All).try_concat().await?;
        Ok(rows.into_iter().map(|row| row.row).collect())
    }
}

/// The columns of a heap tuple. Offsets are those of the catalog's `FormData` struct.
pub struct CatalogRow(Vec<u8>);

impl CatalogRow {
    fn get_bytes<const N: usize>(&self, offset: usize) -> Result<&[u8; N]> {
        let bytes = self.0.get(offset..).and_then(<[u8]>::first_chunk);
        bytes.ok_or_else(|| error!(Corrupt, "a catalog row of {} bytes has no column at offset {offset}", self.0.len()))
    }

    pub fn get_u8(&self, offset: usize) -> Result<u8> {
        Ok(self.get_bytes::<1>(offset)?[0])
    }

    pub fn get_u16(&self, offset: usize) -> Result<u16> {
        Ok(u16::from_ne_bytes(*self.get_bytes(offset)?))
    }

    pub fn get_u32(&self, offset: usize) -> Result<u32> {
        Ok(u32::from_ne_bytes(*self.get_bytes(offset)?))
    }

    pub fn get_name(&self, offset: usize) -> Result<&str> {
        let name = CStr::from_bytes_until_nul(self.get_bytes::<64>(offset)?).ok().and_then(|name| name.to_str().ok());
        name.ok_or_else(|| error!(Corrupt, "a catalog row has no valid name at offset {offset}"))
    }

    /// Iterates over the non-null `text` columns from `offset`, up to the first that has no one-byte header.
    pub fn iter_short_texts(&self, offset: usize) -> impl Iterator<Item = &[u8]> {
        let mut rest = self.0.get(offset..).unwrap_or_default();
        std::iter::from_fn(move || {
            let header = rest.first().filter(|&header| header & 1 == 1)?;
            rest.split_off(..usize::from(header >> 1))?.get(1..)
        })
    }
}

/// `class` is a row of `pg_class`. A partitioned table has no file, and its OID is its storage id.
fn get_storage_id(class: &CatalogRow) -> Result<u32> {
    match class.get_u32(RELFILENODE)? {
        0 => class.get_u32(0),
        file_number => Ok(file_number),
    }
}

/// Returns the OID and the row of the database `name`. The default database has a row only once it has been changed.
pub async fn fetch_database(snapshot: &dyn RowSource, name: &str) -> Result<(u32, Option<CatalogRow>)> {
    for row in scan_catalog(snapshot, 0, PG_DATABASE).await? {
        if row.get_name(NAME_OFFSET)? == name {
            return Ok((row.get_u32(0)?, Some(row)));
        }
    }
    if name != DEFAULT_DATABASE {
        return Err(error!(Unsupported, "not supported by the query server: the catalog of database {name:?}"));
    }
    Ok((DEFAULT_DATABASE_OID, None))
}

async fn list_database_oids(snapshot: &dyn RowSource) -> Result<BTreeSet<u32>> {
    let mut oids = BTreeSet::from([TEMPLATE1_OID, DEFAULT_DATABASE_OID]);
    for database in scan_catalog(snapshot, 0, PG_DATABASE).await? {
        oids.insert(database.get_u32(0)?);
    }
    Ok(oids)
}

pub async fn scan_catalog(snapshot: &dyn RowSource, database_oid: u32, catalog_oid: u32) -> Result<Vec<CatalogRow>> {
    let mut prefix = KeyBuilder::new();
    prefix.push_int(database_oid.into(), SortOrder::ASCENDING).push_int(catalog_oid.into(), SortOrder::ASCENDING);
    let rows = snapshot.fetch_rows(CATALOG_ROWS, KeyRange::for_prefix(&prefix.to_bytes())).await?;
    let rows: Option<Vec<_>> = rows.iter().map(|row| decode_row(row)).collect();
    let rows =
        rows.ok_or_else(|| error!(Corrupt, "a row of catalog {catalog_oid} is not in format {FORMAT_VERSION}"))?;
    Ok(rows.into_iter().flatten().collect())
}

/// Returns `Some(None)` for the tombstone of a built-in row, and `None` for a malformed row.
fn decode_row(row: &[u8]) -> Option<Option<CatalogRow>> {
    let [Value::Int(FORMAT_VERSION), Value::Bytes(payload)] = RowReader::new(row).collect::<Result<Vec<_>>>().ok()?[..]
    else {
        return None;
    };
    let (_database, _catalog, is_deleted, tuple): (u32, u32, bool, &[u8]) = postcard::from_bytes(payload).ok()?;
    if is_deleted {
        return Some(None);
    }
    Some(Some(CatalogRow(tuple.get(usize::from(*tuple.get(HEADER_LENGTH_OFFSET)?)..)?.to_vec())))
}
