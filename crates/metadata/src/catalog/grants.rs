//! Credentials read every file of a table's storage, also those that were written after the position. So the grants
//! must also cover the storage's last descriptor: the current one, or the one with which it was dropped.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future};
use object_store::ObjectStore;
use quick_cache::sync::Cache;
use waterline_columnar::manifest::format::list_checkpoints;
use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_columnar::{FileId, FileName, convert_store_error, get_table_prefix};
use waterline_protocol::analytics::{Principal, Tables, iter_ancestors};
use waterline_types::{ErrorKind, Lsn, Result, TableId};

const CACHED_STATE_COUNT: usize = 4096;

#[derive(Clone)]
struct LastKnownState {
    /// The table and its ancestors.
    tables: Tables,
    /// Files that await collection. Their manifests are gone, so it is unknown under which name they were written.
    later_files: Vec<FileName>,
}

impl LastKnownState {
    fn new(id: TableId, tables: &Tables, later_files: Vec<FileName>) -> Self {
        Self {
            tables: iter_ancestors(&tables[&id], tables).map(|table| (table.id, table.clone())).collect(),
            later_files,
        }
    }
}

pub struct GrantChecker {
    store: Arc<dyn ObjectStore>,
    reader: Arc<ManifestReader>,
    /// For dropped storage, which gets no more files.
    states: Cache<TableId, LastKnownState>,
}

fn ignore_unreadable<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind, ErrorKind::SnapshotTooOld | ErrorKind::Corrupt) => Ok(None),
        result => result.map(Some),
    }
}

/// Removes from `ids` those that the fold of `manifest` dropped, and returns their states just before that.
fn extract_drops(ids: &mut Vec<TableId>, manifest: &Manifest) -> Vec<(TableId, LastKnownState)> {
    let (mut states, mut tables_by_lsn) = (Vec::new(), BTreeMap::new());
    ids.retain(|&id| {
        let edit = manifest.replaced_descriptors.iter().rfind(|edit| edit.table == id && edit.descriptor.is_some());
        let Some(edit) = edit.filter(|_| !manifest.control.tables.contains_key(&id)) else { return true };
        let tables = tables_by_lsn.entry(edit.lsn).or_insert_with(|| manifest.get_descriptors_at(Lsn(edit.lsn.0 - 1)));
        states.push((id, LastKnownState::new(id, tables, Vec::new())));
        false
    });
    states
}

impl GrantChecker {
    pub fn new(store: Arc<dyn ObjectStore>, reader: Arc<ManifestReader>) -> Self {
        Self { store, reader, states: Cache::new(CACHED_STATE_COUNT) }
    }

    /// Returns the files that credentials for `ids`, which exist in `position`, must not read. Returns `None` if one of
    /// `ids` has left the grants of `principal`.
    pub async fn list_excluded_files(
        &self,
        principal: &Principal,
        ids: Vec<TableId>,
        position: &Arc<Manifest>,
    ) -> Result<Option<Vec<FileName>>> {
        let latest = self.reader.get_cached_latest();
        let is_granted = |id, tables: &Tables| principal.can_read_rows(&tables[&id], tables);
        let (current_ids, mut dropped_ids): (Vec<_>, Vec<_>) =
            ids.into_iter().partition(|id| latest.control.tables.contains_key(id));
        let mut states: BTreeMap<_, _> =
            dropped_ids.iter().filter_map(|id| Some((*id, self.states.get(id)?))).collect();
        dropped_ids.retain(|id| !states.contains_key(id));
        if !dropped_ids.is_empty() {
            for (id, state) in self.search_history(dropped_ids, position.clone(), &latest).await? {
                if state.later_files.is_empty() {
                    self.states.insert(id, state.clone());
                }
                states.insert(id, state);
            }
        }
        let are_all_granted = current_ids.into_iter().all(|id| is_granted(id, &latest.control.tables))
            && states.iter().all(|(id, state)| is_granted(*id, &state.tables));
        Ok(are_all_granted.then(|| states.into_values().flat_map(|state| state.later_files).collect()))
    }

    /// `ids` exist at a position of `base`, and not in `latest`. Replays only the deltas before a checkpoint that lacks
    /// one of them.
    async fn search_history(
        &self,
        mut ids: Vec<TableId>,
        mut base: Arc<Manifest>,
        latest: &Arc<Manifest>,
    ) -> Result<Vec<(TableId, LastKnownState)>> {
        let mut checkpoints = list_checkpoints(&*self.store).await?.into_iter();
        let mut states = extract_drops(&mut ids, &base);
        while !ids.is_empty() {
            let next = match checkpoints.find(|name| (base.number + 1..latest.number).contains(&name.number)) {
                Some(name) => ignore_unreadable(self.reader.read_checkpoint(name).await)?,
                None => Some(latest.clone()),
            };
            let Some(next) = next else { continue };
            states.extend(extract_drops(&mut ids, &next));
            let dropped_ids: Vec<_> = ids.extract_if(.., |id| !next.control.tables.contains_key(id)).collect();
            states.extend(self.replay_drops(dropped_ids, &base, next.number).await?);
            base = next;
        }
        Ok(states)
    }

    /// `ids` were dropped after `base` and before manifest `end_number`.
    async fn replay_drops(
        &self,
        mut ids: Vec<TableId>,
        base: &Arc<Manifest>,
        end_number: u64,
    ) -> Result<Vec<(TableId, LastKnownState)>> {
        let (mut manifest, mut states) = (base.clone(), Vec::new());
        let mut deltas = self.reader.read_deltas(base.number + 1..=end_number - 1);
        while !ids.is_empty()
            && let Some(delta) = deltas.next().await
            && let Some(next) = ignore_unreadable(delta.and_then(|delta| manifest.apply_delta(&delta)))?
        {
            states.extend(extract_drops(&mut ids, &next));
            manifest = Arc::new(next);
        }
        for id in ids {
            let later_files = self.list_later_files(id, base).await?;
            states.push((id, LastKnownState::new(id, &base.control.tables, later_files)));
        }
        Ok(states)
    }

    async fn list_later_files(&self, table: TableId, base: &Manifest) -> Result<Vec<FileName>> {
        let files = base.tables.get(&table).cloned().unwrap_or_default();
        let is_later = |id: &FileId| {
            *id >= base.min_new_file_id
                && !files.get_data_files().contains_key(id)
                && !files.get_history_files().contains_key(id)
                && !files.get_delete_files().contains_key(id)
        };
        let objects = self.store.list(Some(&get_table_prefix(table).into()));
        let names = objects.try_filter_map(|object| {
            future::ok(FileName::parse_path(&object.location).filter(|name| is_later(&name.id)))
        });
        names.try_collect().await.map_err(|cause| convert_store_error("listing column files", &cause))
    }
}
