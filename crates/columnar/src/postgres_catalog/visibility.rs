//! Descriptors of format versions 1 and 2 link a partition whose detach is pending, and show an unpopulated materialized
//! view. An upgrade corrects them at a new position, so a reader of an earlier one consults PostgreSQL's catalog.

use std::collections::BTreeSet;
use std::sync::Arc;

use waterline_protocol::analytics::Tables;
use waterline_types::{Lsn, Result, TableId};

use super::{PG_CLASS, RowSource, get_storage_id, list_database_oids, scan_catalog};
use crate::View;

const RELISPOPULATED: usize = 129;
const PG_INHERITS: u32 = 2611;
const INHDETACHPENDING: usize = 12;

/// Returns whether `view` may precede the catalog change that corrects the descriptors. That change is the first commit
/// after the cluster got its identity, which no earlier format has. A restore by copy stores corrected descriptors.
pub fn may_predate_upgrade(view: &View) -> bool {
    let (control, lsn) = (&view.get_manifest().control, view.get_lsn());
    let Some(cluster) = &control.cluster else { return true };
    // A restore in place resets `first_lsn`, and can itself be the upgrade.
    let upgrade_lsn = control.skipped_ranges.first().map_or(cluster.first_lsn, |range| range.end);
    lsn.min(control.commit_lsn) <= upgrade_lsn || upgrade_lsn > Lsn(1) && lsn < control.schema_lsn
}

/// Returns `tables`, which are those of `snapshot`, with `parent` and `is_hidden` as the current format sets them.
pub async fn correct_visibility(snapshot: &dyn RowSource, tables: &Tables) -> Result<Tables> {
    let mut tables = tables.clone();
    for database_oid in list_database_oids(snapshot).await? {
        let mut detached_oids = BTreeSet::new();
        for link in scan_catalog(snapshot, database_oid, PG_INHERITS).await? {
            if link.get_u8(INHDETACHPENDING)? != 0 {
                detached_oids.insert(link.get_u32(0)?);
            }
        }
        for class in scan_catalog(snapshot, database_oid, PG_CLASS).await? {
            let Some(table) = tables.get_mut(&TableId(get_storage_id(&class)?)) else { continue };
            if detached_oids.contains(&class.get_u32(0)?) {
                Arc::make_mut(table).parent = None;
            }
            if class.get_u8(RELISPOPULATED)? == 0 {
                Arc::make_mut(table).is_hidden = true;
            }
        }
    }
    Ok(tables)
}
