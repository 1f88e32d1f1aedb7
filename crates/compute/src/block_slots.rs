//! Assigns the slots of the node's [`BlockTable`] to sessions.

use std::fs::File;
use std::sync::OnceLock;

use parking_lot::Mutex;
use waterline_ipc::block_table::{BlockSlot, BlockTable, TableLock};
use waterline_types::Result;

/// Outlives each postmaster.
static SLOTS: OnceLock<BlockSlots> = OnceLock::new();

struct BlockSlots {
    file: File,
    table: BlockTable,
    free_indexes: Mutex<Vec<u32>>,
}

/// Dropping it releases the table locks of the session's detached block.
pub struct SessionSlot {
    slots: &'static BlockSlots,
    pub slot: BlockSlot<'static>,
}

/// The first call creates the table.
fn open_slots() -> Result<&'static BlockSlots> {
    if let Some(slots) = SLOTS.get() {
        return Ok(slots);
    }
    let file = BlockTable::create_file()?;
    let slots = BlockSlots { table: BlockTable::map_file(&file)?, file, free_indexes: Mutex::default() };
    Ok(SLOTS.get_or_init(|| slots))
}

pub fn open_table() -> Result<&'static BlockTable> {
    Ok(&open_slots()?.table)
}

/// Returns the file of the table, for a postmaster.
pub fn open_table_file() -> Result<File> {
    Ok(open_slots()?.file.try_clone()?)
}

impl SessionSlot {
    /// Returns `None` if the table is full.
    pub fn assign(session_number: i32) -> Option<Self> {
        let slots = SLOTS.get()?;
        let mut free_indexes = slots.free_indexes.lock();
        let slot = match free_indexes.iter().rposition(|&index| slots.table.get_slot(index).try_assign(session_number))
        {
            Some(position) => slots.table.get_slot(free_indexes.swap_remove(position)),
            None => slots.table.add_slot().filter(|slot| slot.try_assign(session_number))?,
        };
        Some(Self { slots, slot })
    }

    /// Gives the session `lock`, which the proxy holds throughout `generation`. The slot must have capacity for it.
    ///
    /// A backend takes no lock without the catalog lease either, since another node may have skipped this one.
    pub fn try_list_lock(&self, database_oid: u32, lock: TableLock, generation: u64) -> bool {
        let lock_count = self.slot.get_lock_count();
        if self.slot.iter_locks().all(|listed_lock| listed_lock != lock) {
            self.slot.append_locks(database_oid, &[lock]);
        }
        let is_held = self.slots.table.has_catalog_lease() && self.slots.table.get_lock_generation() == generation;
        if !is_held {
            self.slot.truncate_locks(lock_count);
        }
        is_held
    }

    pub fn get_catalog_event_count(&self) -> u64 {
        self.slots.table.get_catalog_event_count()
    }
}

impl Drop for SessionSlot {
    fn drop(&mut self) {
        self.slot.end_session();
        self.slots.free_indexes.lock().push(self.slot.index);
    }
}
