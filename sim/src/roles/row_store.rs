//! A page server's production [`Store`], on real files that outlive its crashes. Every row that the server returns is
//! also read from it and compared.

use std::path::Path;
use std::time::SystemTime;

use bytes::Bytes;
use waterline_pageserver::store::{
    DiskAccess, HistoryLimit, KeyRead, Lineage, Lookup, RecordApplier, ReplayPosition, SavedStore, Store, StoreOptions,
};
use waterline_types::{ControlState, ErrorKind, Lsn, Record, Result, ShardSet};

use crate::model::{Account, Model, TABLE};

/// One step of maintenance follows each record whose LSN is a multiple of this.
const MAINTENANCE_PERIOD: u64 = 32;

pub struct RowStore {
    store: Store,
    applier: RecordApplier,
    watermark: ReplayPosition,
}

impl RowStore {
    /// Starts from the manifest whose state is `control`, and recovers the layers in `directory`.
    pub fn open(directory: &Path, control: &ControlState, model: &mut Model) -> Result<Self> {
        let (store, saved) = Store::open(StoreOptions {
            directory: directory.to_owned(),
            disk_budget_bytes: 1 << 30,
            eviction_bytes: 64 << 10,
            max_resident_bytes: 0,
            memory_table_bytes: 32 << 10,
            page_cache_bytes: 1 << 20,
            index_budget_bytes: 1 << 20,
        })?;
        let watermark = ReplayPosition::from_control(control, control.lsn);
        store.set_replay_position(watermark);
        store.freeze_memory_table();
        store.serve_shards(&ShardSet::ALL, watermark.lsn);
        if let Some(SavedStore { store: saved_store, position, .. }) = &saved {
            let mut applier = RecordApplier::new(*position, ShardSet::ALL);
            for index in position.restart_lsn.0..watermark.lsn.0 {
                applier.apply_record(saved_store, Lsn(index + 1), &model.log[index as usize])?;
            }
            saved_store.freeze_memory_table();
            while saved_store.flush_memory_table()? {}
            assert_eq!(store.link_older_store(saved_store, ShardSet::ALL, watermark.lsn), ShardSet::ALL);
            model.count_event("recovered row stores");
        }
        Ok(Self { store, applier: RecordApplier::new(watermark, ShardSet::ALL), watermark })
    }

    /// `control` has applied the record.
    pub fn apply_record(&mut self, lsn: Lsn, record: &Record, control: &ControlState) -> Result<()> {
        let store = &self.store;
        self.applier.apply_record(store, lsn, record)?;
        store.set_replay_position(ReplayPosition::from_control(control, control.lsn));
        if control.watermark.lsn > self.watermark.lsn {
            self.watermark = ReplayPosition { lsn: control.watermark.lsn, restart_lsn: control.watermark.restart_lsn };
        }
        if !lsn.0.is_multiple_of(MAINTENANCE_PERIOD) {
            return Ok(());
        }
        let limit =
            HistoryLimit { lsn: self.watermark.lsn, tables: [(TABLE, Vec::new())].into(), ..HistoryLimit::default() };
        match lsn.0 / MAINTENANCE_PERIOD % 5 {
            0 => while store.flush_memory_table()? {},
            1 => while store.merge_layers(&limit)? {},
            2 => while store.needs_eviction() && store.evict_oldest_layer(limit.lsn) {},
            3 => _ = store.purge_layer(&limit, SystemTime::now())?,
            _ => store.save_checkpoint(|| Lineage { watermark: self.watermark, ..Lineage::default() })?,
        }
        store.delete_unused_files();
        Ok(())
    }

    /// `expected` is the version of `key` at the applied position `lsn`.
    pub fn check_row(&self, key: &Bytes, lsn: Lsn, expected: Option<&Account>) {
        let read = KeyRead::new(TABLE, key, lsn, DiskAccess::Blocking);
        let lookup = match self.store.get_view().read_row(&read) {
            Err(error) if error.kind == ErrorKind::BelowHorizon && lsn < self.watermark.lsn => return,
            result => result.expect("a read at or above the watermark succeeds"),
        };
        let is_correct = match &lookup {
            Lookup::Found(version) => version.clone().map(|version| (version.lsn, version.row)).as_ref() == expected,
            Lookup::Cold { horizon, .. } => expected.is_none_or(|(version_lsn, _)| version_lsn <= horizon),
        };
        assert!(is_correct, "wrong row store at LSN {lsn}: {lookup:?}, expected {expected:?}");
    }
}
