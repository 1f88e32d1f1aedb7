//! Finds the virtual generated columns, which a descriptor does not distinguish from dropped ones.

use std::collections::HashMap;

use waterline_types::{Result, TableId};

use super::{NAME_OFFSET, PG_ATTRIBUTE, PG_CLASS, RowSource, fetch_database, get_storage_id, scan_catalog};

const ATTNUM: usize = 74;
const ATTGENERATED: usize = 90;
const ATTISDROPPED: usize = 91;

/// The name of each column, by its table and its position in the descriptor.
pub type VirtualColumns = HashMap<(TableId, usize), String>;

pub async fn fetch_virtual_columns(snapshot: &dyn RowSource, database: &str) -> Result<VirtualColumns> {
    let (database_oid, _) = fetch_database(snapshot, database).await?;
    let mut storage_ids = HashMap::new();
    for class in scan_catalog(snapshot, database_oid, PG_CLASS).await? {
        storage_ids.insert(class.get_u32(0)?, TableId(get_storage_id(&class)?));
    }
    let mut columns = VirtualColumns::new();
    for row in scan_catalog(snapshot, database_oid, PG_ATTRIBUTE).await? {
        if (row.get_u8(ATTGENERATED)?, row.get_u8(ATTISDROPPED)?) == (b'v', 0)
            && let Some(&table) = storage_ids.get(&row.get_u32(0)?)
        {
            columns.insert((table, usize::from(row.get_u16(ATTNUM)?) - 1), row.get_name(NAME_OFFSET)?.to_owned());
        }
    }
    Ok(columns)
}
