//! The ids of the indexes that have storage. The launcher copies them from each new control state to shared memory.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use waterline_types::{ControlState, TableId};

/// A prime, because the OID ranges of the nodes start at multiples of a power of two.
const SLOT_COUNT: usize = 65_521;

/// A direct-mapped cache of the ids of indexes that have storage. All zeros is the initial state.
pub struct StoredIndexes([AtomicU32; SLOT_COUNT]);

impl StoredIndexes {
    fn get_slot(&self, id: TableId) -> &AtomicU32 {
        &self.0[id.0 as usize % SLOT_COUNT]
    }

    #[inline]
    pub fn contains_id(&self, id: TableId) -> bool {
        self.get_slot(id).load(Relaxed) == id.0
    }

    pub fn update_ids(&self, control: &ControlState) {
        let is_dropped = |id| id != 0 && !control.tables.contains_key(&TableId(id));
        self.0.iter().filter(|slot| is_dropped(slot.load(Relaxed))).for_each(|slot| slot.store(0, Relaxed));
        iter_index_ids(control).for_each(|id| self.get_slot(id).store(id.0, Relaxed));
    }
}

/// Formats 1 and 2 described an index only as a hidden table.
pub fn iter_index_ids(control: &ControlState) -> impl Iterator<Item = TableId> {
    control.tables.values().filter(|table| table.is_hidden).map(|table| table.id)
}
