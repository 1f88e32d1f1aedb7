//! Finds the rows that a partition replaces, and writes their deletes.
//!
//! Each source of positions gets the writes that the cheaper ones before it have left: the local key indexes, the page servers'
//! hints, indexes that are built for only a few rows, and the general search.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use waterline_columnar::{
    DataFileWriter, DeleteFile, FileId, LocatedRows, PositionDelete, RowLocation, VersionProbe, View,
};
use waterline_types::{Lsn, Replaced, Result, TableDescriptor, TableId, error};

use super::plan::{Entry, split_by_key};
use crate::TargetStore;

/// A row group with this many replaced rows gets a key index before the page servers are asked.
const MIN_EAGER_BUILD_ROW_COUNT: usize = 64;
/// One with this many that they do not know gets it afterwards. Searching for them would take more requests.
const MIN_BUILD_ROW_COUNT: usize = 4;

/// Writes the deletes of the versions in `view` that `entries` replace.
pub(super) async fn write_deletes(
    target: &TargetStore,
    view: &View,
    table: &TableDescriptor,
    entries: &[Entry<'_>],
    max_accepted_lsn: Lsn,
) -> Result<Vec<Arc<DeleteFile>>> {
    let deletes = locate_replaced_rows(target, view, table, entries, max_accepted_lsn).await?;
    let position_file = target.write_deletes(table.id, &deletes.positions).await?;
    Ok(position_file.into_iter().chain(write_key_deletes(target, table.id, deletes).await?).collect())
}

#[derive(Default)]
struct PartitionDeletes<'a> {
    positions: Vec<PositionDelete>,
    /// The deletes whose rows may be in `damaged_files`.
    lsns_by_key: BTreeMap<&'a [u8], Lsn>,
    damaged_files: BTreeSet<FileId>,
}

impl<'a> PartitionDeletes<'a> {
    /// Appends a delete for each of `writes` that has a location, and returns those with neither that nor a key delete.
    fn append_positions<'b>(
        &mut self,
        writes: Vec<&'b Entry<'a>>,
        locations: Vec<Option<RowLocation>>,
    ) -> Vec<&'b Entry<'a>> {
        let mut unmatched_writes = Vec::new();
        for (write, location) in writes.into_iter().zip(locations) {
            match location {
                Some(location) => self.positions.push(PositionDelete { location, lsn: write.lsn }),
                None if self.lsns_by_key.contains_key(write.key) => {}
                None => unmatched_writes.push(write),
            }
        }
        unmatched_writes
    }
}

async fn write_key_deletes(
    target: &TargetStore,
    table: TableId,
    deletes: PartitionDeletes<'_>,
) -> Result<Option<Arc<DeleteFile>>> {
    let mut writer = DataFileWriter::new_key_deletes(target.store.clone(), table, FileId::generate());
    for (key, lsn) in deletes.lsns_by_key {
        writer.append(key, lsn, &[]).await?;
    }
    let targets = deletes.damaged_files.into_iter().map(|id| (id, 0)).collect();
    Ok(writer.finish().await?.map(|file| Arc::new(DeleteFile { info: file.info, targets, root_digest: None })))
}

/// Returns, sorted, a delete for each version in `view` that a key's first write in the fold replaces.
async fn locate_replaced_rows<'a>(
    target: &TargetStore,
    view: &View,
    descriptor: &TableDescriptor,
    entries: &[Entry<'a>],
    max_accepted_lsn: Lsn,
) -> Result<PartitionDeletes<'a>> {
    let first_writes = split_by_key(entries).map(|writes| &writes[0]);
    let mut writes: Vec<&Entry> = first_writes.filter(|write| write.replaced != Replaced::Nothing).collect();
    let get_replaced_lsn = |write: &Entry| match write.replaced {
        Replaced::Version(lsn) => Some(lsn),
        _ => None,
    };
    let mut deletes = PartitionDeletes { positions: Vec::with_capacity(writes.len()), ..Default::default() };
    let table = descriptor.id;
    let locate_in_indexes = async |writes: &[&Entry<'a>], min_build_row_count| {
        let probes = build_probes(writes, get_replaced_lsn);
        let locations = target.locator.locate_versions(view, descriptor, probes, min_build_row_count).await;
        metrics::counter!("waterline_fold_indexed_rows_total").increment(locations.iter().flatten().count() as u64);
        locations
    };
    let locations = locate_in_indexes(&writes, MIN_EAGER_BUILD_ROW_COUNT).await;
    writes = deletes.append_positions(writes, locations);
    if let Some(hints) = &target.location_hints {
        let locations = hints.fetch_locations(view, table, &build_probes(&writes, get_replaced_lsn)).await;
        writes = deletes.append_positions(writes, locations);
    }
    let locations = locate_in_indexes(&writes, MIN_BUILD_ROW_COUNT).await;
    writes = deletes.append_positions(writes, locations);
    metrics::counter!("waterline_fold_searched_rows_total").increment(writes.len() as u64);
    writes = locate_writes(view, table, writes, get_replaced_lsn, &mut deletes).await?;
    writes.retain(|write| get_replaced_lsn(write).is_some());
    if let Some(write) = writes.iter().max_by_key(|write| write.lsn) {
        let Entry { lsn, replaced, .. } = **write;
        let count = writes.len();
        // Either the files have lost a row or the log has lost an update. Folding on would truncate the evidence.
        if lsn > max_accepted_lsn {
            return Err(error!(
                Corrupt,
                "{count} writes to table {table} replace versions that no column file holds, the last at LSN {lsn} \
                 ({replaced:?}); run `waterline verify`, then set settings.accept_missing_versions_through_lsn = {lsn} \
                 and restart the transcoder"
            ));
        }
        metrics::counter!("waterline_fold_unmatched_versions_total").increment(count as u64);
        // A write replaces whichever version is live, so a wrong LSN must not leave a duplicate.
        locate_writes(view, table, writes, |_| None, &mut deletes).await?;
    }
    deletes.positions.sort_unstable();
    Ok(deletes)
}

/// Appends a delete for each of `writes` whose replaced row is found or may be in a damaged file, and returns the others.
async fn locate_writes<'b, 'a>(
    view: &View,
    table: TableId,
    writes: Vec<&'b Entry<'a>>,
    get_replaced_lsn: impl Fn(&Entry) -> Option<Lsn>,
    deletes: &mut PartitionDeletes<'a>,
) -> Result<Vec<&'b Entry<'a>>> {
    let probes = build_probes(&writes, get_replaced_lsn);
    let LocatedRows { locations, damaged_candidates } = view.locate_readable_rows(table, &probes).await?;
    for (index, file) in damaged_candidates {
        deletes.lsns_by_key.insert(writes[index].key, writes[index].lsn);
        deletes.damaged_files.insert(file);
    }
    Ok(deletes.append_positions(writes, locations))
}

fn build_probes(writes: &[&Entry], get_replaced_lsn: impl Fn(&Entry) -> Option<Lsn>) -> Arc<[VersionProbe]> {
    let mut keys = Bytes::from(writes.iter().flat_map(|write| write.key).copied().collect::<Vec<u8>>());
    writes.iter().map(|write| (keys.split_to(write.key.len()), get_replaced_lsn(write))).collect()
}
