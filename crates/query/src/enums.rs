//! Reads the labels of enum types from the system table that holds PostgreSQL's catalog. Columns store only the label.

use std::collections::HashMap;

use waterline_client::ScanOptions;
use waterline_protocol::analytics::DEFAULT_DATABASE;
use waterline_types::{KeyBuilder, KeyRange, Result, RowReader, SortOrder, TableId, Value, error};

use crate::snapshot::Snapshot;

/// Its keys start with the OIDs of the database and the catalog. A row holds a format version and a heap tuple.
const CATALOG_ROWS: TableId = TableId(1);
const FORMAT_VERSION: i64 = 1;
const PG_DATABASE: u32 = 1262;
const PG_ENUM: u32 = 3501;
/// The row of the default database is stored only once it has been changed.
const DEFAULT_DATABASE_OID: u32 = 5;
/// Of `t_hoff` in a heap tuple.
const HEADER_LENGTH_OFFSET: usize = 22;
const NAME_BYTES: usize = 64;

/// The labels of each type in ascending order, by the type's OID.
pub type EnumLabels = HashMap<u32, Vec<String>>;

pub async fn fetch_enum_labels(snapshot: &Snapshot, database: &str) -> Result<EnumLabels> {
    let databases = scan_catalog::<1>(snapshot, 0, PG_DATABASE).await?;
    let stored_oid = databases.into_iter().find_map(|([oid], name)| (name == database).then_some(oid));
    let Some(database_oid) = stored_oid.or((database == DEFAULT_DATABASE).then_some(DEFAULT_DATABASE_OID)) else {
        return Err(error!(Unsupported, "not supported by the query server: enums in database {database:?}"));
    };
    let mut rows = scan_catalog::<3>(snapshot, database_oid, PG_ENUM).await?;
    rows.sort_by(|([.., left], _), ([.., right], _)| f32::from_bits(*left).total_cmp(&f32::from_bits(*right)));
    let mut labels = EnumLabels::new();
    for ([_, type_oid, _], label) in rows {
        labels.entry(type_oid).or_default().push(label);
    }
    Ok(labels)
}

/// Returns the leading columns of a catalog that starts with `N` columns of four bytes and a name.
async fn scan_catalog<const N: usize>(
    snapshot: &Snapshot,
    database_oid: u32,
    catalog_oid: u32,
) -> Result<Vec<([u32; N], String)>> {
    let mut prefix = KeyBuilder::new();
    prefix.push_int(database_oid.into(), SortOrder::ASCENDING).push_int(catalog_oid.into(), SortOrder::ASCENDING);
    let mut transaction = snapshot.client.open_transaction();
    let range = KeyRange::for_prefix(&prefix.to_bytes());
    let mut scan = transaction.open_scan(
        CATALOG_ROWS,
        range,
        waterline_client::Snapshot::at(snapshot.lsn),
        ScanOptions::default(),
    );
    let mut rows = Vec::new();
    while let Some(mut batch) = transaction.next_batch(&mut scan).await? {
        while let Some(row) = batch.next_row() {
            let columns = decode_row(row.row);
            rows.extend(
                columns.ok_or_else(|| {
                    error!(Corrupt, "a row of catalog {catalog_oid} is not in format {FORMAT_VERSION}")
                })?,
            );
        }
    }
    Ok(rows)
}

/// Returns `Some(None)` for the tombstone of a built-in row, and `None` for a malformed row.
fn decode_row<const N: usize>(row: &[u8]) -> Option<Option<([u32; N], String)>> {
    let [Value::Int(FORMAT_VERSION), Value::Bytes(payload)] = RowReader::new(row).collect::<Result<Vec<_>>>().ok()?[..]
    else {
        return None;
    };
    let (_database, _catalog, is_deleted, tuple): (u32, u32, bool, &[u8]) = postcard::from_bytes(payload).ok()?;
    if is_deleted {
        return Some(None);
    }
    let (numbers, rest) = tuple.get(usize::from(*tuple.get(HEADER_LENGTH_OFFSET)?)..)?.split_at_checked(4 * N)?;
    let name = std::ffi::CStr::from_bytes_until_nul(rest.get(..NAME_BYTES)?).ok()?.to_str().ok()?;
    Some(Some((std::array::from_fn(|index| u32::from_ne_bytes(numbers.as_chunks().0[index])), name.to_owned())))
}
