//! Reads the labels of enum types from PostgreSQL's catalog. Columns store only the label.

use std::collections::HashMap;

use waterline_columnar::postgres_catalog::{fetch_database, scan_catalog};
use waterline_types::Result;

use crate::snapshot::Snapshot;

const PG_ENUM: u32 = 3501;
const ENUMTYPID: usize = 4;
const ENUMSORTORDER: usize = 8;
const ENUMLABEL: usize = 12;

/// The labels of each type in ascending order, by the type's OID.
pub type EnumLabels = HashMap<u32, Vec<String>>;

pub async fn fetch_enum_labels(snapshot: &Snapshot, database: &str) -> Result<EnumLabels> {
    let (database_oid, _) = fetch_database(snapshot, database).await?;
    let mut rows = Vec::new();
    for row in scan_catalog(snapshot, database_oid, PG_ENUM).await? {
        rows.push((f32::from_bits(row.get_u32(ENUMSORTORDER)?), row));
    }
    rows.sort_by(|(left, _), (right, _)| left.total_cmp(right));
    let mut labels = EnumLabels::new();
    for (_, row) in rows {
        labels.entry(row.get_u32(ENUMTYPID)?).or_default().push(row.get_name(ENUMLABEL)?.to_owned());
    }
    Ok(labels)
}
