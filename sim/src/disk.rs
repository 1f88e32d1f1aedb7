//! A log node's disk, at the level of entries. The segment format has its own tests with real files.

use std::collections::VecDeque;

use parking_lot::Mutex;
use waterline_log::consensus::{DiskWrite, EntryId, EntrySource, HardState, RecoveredLog};
use waterline_log::entry::{Checkpoint, Entry};
use waterline_types::{Result, error};

use crate::world::World;

#[derive(Clone, Default)]
struct DiskImage {
    hard_state: HardState,
    checkpoint: Checkpoint,
    /// The entries above the checkpoint, each with the commit index that was written beside it.
    entries: Vec<(Entry, u64)>,
}

impl DiskImage {
    fn apply_write(&mut self, write: DiskWrite) {
        match write {
            DiskWrite::SetHardState(hard_state) => self.hard_state = hard_state,
            DiskWrite::Append { previous, entries, commit_index } => {
                self.entries.truncate((previous.index - self.checkpoint.index) as usize);
                self.entries.extend(entries.into_iter().map(|entry| (entry.clone(), commit_index.min(entry.index))));
            }
            DiskWrite::InstallCheckpoint(checkpoint) => (self.checkpoint, self.entries) = (checkpoint, Vec::new()),
            DiskWrite::EndSegment | DiskWrite::SetSoleCopy(_) => {}
            DiskWrite::Truncate(checkpoint) => {
                self.entries.retain(|(entry, _)| entry.index > checkpoint.index);
                self.checkpoint = checkpoint;
            }
        }
    }
}

#[derive(Default)]
pub struct Disk {
    durable: Mutex<DiskImage>,
    unsynced_writes: Mutex<VecDeque<DiskWrite>>,
    backups: Mutex<Vec<DiskImage>>,
}

impl Disk {
    pub fn queue_writes(&self, writes: Vec<DiskWrite>) {
        self.unsynced_writes.lock().extend(writes);
    }

    pub fn get_unsynced_count(&self) -> usize {
        self.unsynced_writes.lock().len()
    }

    pub fn sync_writes(&self, write_count: usize) {
        let mut image = self.durable.lock();
        self.unsynced_writes.lock().drain(..write_count).for_each(|write| image.apply_write(write));
    }

    /// Keeps a prefix of the unsynced writes, the last of which may be torn.
    pub fn lose_power(&self, world: &World) {
        self.sync_writes(world.draw_number(0..self.get_unsynced_count() as u64 + 1) as usize);
        let torn_write = std::mem::take(&mut *self.unsynced_writes.lock()).pop_front();
        if let Some(DiskWrite::Append { previous, mut entries, commit_index }) = torn_write {
            entries.truncate(world.draw_number(0..entries.len() as u64) as usize);
            self.durable.lock().apply_write(DiskWrite::Append { previous, entries, commit_index });
        }
    }

    pub fn take_backup(&self) {
        self.backups.lock().push(self.durable.lock().clone());
    }

    pub fn restore_last_backup(&self) {
        self.durable.lock().clone_from(self.backups.lock().last().expect("a backup was taken"));
    }

    /// Empties the disk, restores a backup, cuts off the end of the log, or loses the term and vote.
    pub fn damage_contents(&self, world: &World) {
        let (mut image, backups) = (self.durable.lock(), self.backups.lock());
        match world.draw_number(0..5) {
            0 => *image = DiskImage::default(),
            1 => image.hard_state = HardState::default(),
            2 | 3 if !backups.is_empty() => {
                *image = world.choose_item(&backups[backups.len().saturating_sub(5)..]).clone()
            }
            _ => {
                let kept_count = world.draw_number(0..image.entries.len() as u64 + 1);
                image.entries.truncate(kept_count as usize);
            }
        }
    }

    pub fn recover_log(&self) -> RecoveredLog {
        let DiskImage { hard_state, checkpoint, entries } = self.durable.lock().clone();
        let mut term_starts: Vec<EntryId> =
            entries.iter().map(|(entry, _)| EntryId { index: entry.index, term: entry.term }).collect();
        term_starts.dedup_by_key(|id| id.term);
        let commit_index = entries.iter().map(|(_, commit_index)| *commit_index).max().unwrap_or(0);
        RecoveredLog {
            hard_state,
            last_index: checkpoint.index + entries.len() as u64,
            checkpoint,
            term_starts,
            commit_index,
        }
    }
}

impl EntrySource for Disk {
    fn read_entries(&self, first_index: u64, end_index: u64, _max_bytes: usize) -> Result<Vec<Entry>> {
        const MAX_ENTRY_COUNT: usize = 50;
        let image = self.durable.lock();
        let entries =
            first_index.checked_sub(image.checkpoint.index + 1).and_then(|start| image.entries.get(start as usize..));
        let entries = entries.filter(|entries| !entries.is_empty());
        let entries = entries.ok_or_else(|| error!(Unavailable, "entry {first_index} is not on disk"))?;
        let entry_count = MAX_ENTRY_COUNT.min((end_index - first_index) as usize);
        Ok(entries.iter().take(entry_count).map(|(entry, _)| entry.clone()).collect())
    }
}
