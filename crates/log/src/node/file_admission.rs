//! Admits the column files of bulk jobs into the part of the log that transactions do not need.
//!
//! Invariant: a file is admitted as a whole, at its first block. An incomplete file holds back the truncation of the log,
//! so making its later blocks wait for room could deadlock.

use waterline_types::control::ValidationOutcome;
use waterline_types::job::FileBlock;
use waterline_types::{ControlState, error};

use super::DiskBudget;

/// Bounds the blocks that a commit can queue behind, and the memory of the transcoder.
const MAX_INCOMPLETE_FILE_COUNT: usize = 4;

#[derive(Debug, Default)]
pub(super) struct FileAdmission {
    /// Includes the uncommitted records.
    log_bytes: u64,
    max_log_bytes: u64,
    /// Only a very large row makes a larger file. It does not wait, because folding may never free enough room.
    max_awaited_bytes: u64,
}

impl FileAdmission {
    pub fn update_usage(&mut self, log_bytes: u64, budget: DiskBudget) {
        *self = Self { log_bytes, max_log_bytes: budget.get_max_job_log_bytes(), max_awaited_bytes: budget.0 / 4 };
    }

    pub fn charge_block(&mut self, byte_count: usize) {
        self.log_bytes += byte_count as u64;
    }

    /// `block` is valid. `free_bytes` is the room for bulk writes on the fullest disk, and `cause` explains it.
    pub fn decide_block(
        &self,
        control: &ControlState,
        block: &FileBlock,
        free_bytes: u64,
        cause: &str,
    ) -> ValidationOutcome {
        let (state, file_bytes) = (&control.bulk, block.remaining_bytes);
        if state.get_transfer(block.transaction).remaining_bytes > 0 {
            return ValidationOutcome::Append;
        }
        if file_bytes > self.max_awaited_bytes.max(free_bytes) {
            let reason =
                error!(DiskFull, "the disk budget is too small for the writes: a column file has {file_bytes} bytes");
            return ValidationOutcome::Abort(block.transaction, reason);
        }
        let reserved_bytes: u64 = state.iter_incomplete_files().map(|file| file.remaining_bytes).sum();
        // Transactions alone may keep the log above `max_log_bytes`. Jobs then get one file for each fold.
        let are_files_tiered = reserved_bytes == 0 && state.last_block_lsn <= control.watermark.lsn;
        let has_room = state.iter_incomplete_files().count() < MAX_INCOMPLETE_FILE_COUNT
            && (self.log_bytes + reserved_bytes < self.max_log_bytes || are_files_tiered)
            && reserved_bytes + file_bytes <= free_bytes;
        match has_room {
            true => ValidationOutcome::Append,
            false => ValidationOutcome::Reply(Err(error!(Overloaded, "the log has no room for a bulk load: {cause}"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use waterline_types::Lsn;

    use super::*;

    #[test]
    fn busy_log_admits_one_file_for_each_fold() {
        let (mut admission, mut control) = (FileAdmission::default(), ControlState::default());
        admission.update_usage(400 << 20, DiskBudget(1 << 30));
        let block = FileBlock {
            transaction: Default::default(),
            index: 0,
            remaining_bytes: 1 << 20,
            bytes: Default::default(),
        };
        let is_admitted = |control: &ControlState, free_bytes| {
            admission.decide_block(control, &block, free_bytes, "") == ValidationOutcome::Append
        };
        control.bulk.last_block_lsn = Lsn(5);
        assert!(!is_admitted(&control, 100 << 20));
        control.watermark.lsn = Lsn(5);
        assert!(is_admitted(&control, 100 << 20));
        assert!(!is_admitted(&control, 1 << 10));
    }
}
