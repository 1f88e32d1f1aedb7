//! The state of an index that its descriptor does not record.

use std::collections::BTreeSet;

use waterline_types::{Result, TableId};

use super::{PG_CLASS, RowSource, get_storage_id, list_database_oids, scan_catalog};

const PG_INDEX: u32 = 2610;
const INDISREADY: usize = 20;

/// Returns the indexes that writers do not maintain.
pub async fn list_unready_indexes(snapshot: &dyn RowSource) -> Result<BTreeSet<TableId>> {
    let mut ids = BTreeSet::new();
    for database_oid in list_database_oids(snapshot).await? {
        let mut oids = BTreeSet::new();
        for index in scan_catalog(snapshot, database_oid, PG_INDEX).await? {
            if index.get_u8(INDISREADY)? == 0 {
                oids.insert(index.get_u32(0)?);
            }
        }
        if oids.is_empty() {
            continue;
        }
        for class in scan_catalog(snapshot, database_oid, PG_CLASS).await? {
            if oids.contains(&class.get_u32(0)?) {
                ids.insert(TableId(get_storage_id(&class)?));
            }
        }
    }
    Ok(ids)
}
