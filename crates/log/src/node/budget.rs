//! How a log node divides its disk budget.

/// Entries may fill 70% of the budget. The rest holds spare segments (12.5%), the unused ends of the first and last
/// segment (6%) and of the others (5%), and the records without row data. A log that grows beyond 70% has used up all
/// spares but one.
#[derive(Clone, Copy, Debug)]
pub struct DiskBudget(pub u64);

impl DiskBudget {
    pub fn get_segment_bytes(self) -> u64 {
        (self.0 / 32).clamp(4 << 10, 16 << 20) & !0xfff
    }

    pub fn get_max_spare_count(self) -> usize {
        (self.0 / 8 / self.get_segment_bytes()).clamp(1, 16) as usize
    }

    /// Writes are refused while the log is this large.
    pub fn get_max_log_bytes(self) -> u64 {
        self.0 / 10 * 7
    }

    /// No file of a bulk job starts while the log is this large. With that file it stays below the size that slows writes.
    pub fn get_max_job_log_bytes(self) -> u64 {
        self.0 / 100 * 31
    }

    /// Commits without writes and changes of sequences are refused while the log is this large.
    pub fn get_max_transaction_log_bytes(self) -> u64 {
        self.0 / 100 * 78
    }

    /// Only the records that lead to a truncation pass while the log is this large.
    pub fn get_max_control_log_bytes(self) -> u64 {
        self.0 / 100 * 84
    }

    /// This much of the log is kept even if it is tiered, so that a page server can restart without the manifest.
    pub fn get_min_log_bytes(self) -> u64 {
        (self.0 / 8).min(128 << 20)
    }

    /// Tiered records are kept for a slow reader until the log is this large.
    pub fn get_max_reader_bytes(self) -> u64 {
        self.0 / 4
    }
}
