//! How a log node divides its disk budget.

use waterline_protocol::config::LOG_LIMIT_PERCENT;

/// What entries may not fill holds spare segments (12.5%), the unused ends of the first and last
/// segment (6%), and the records that are never refused.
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
        self.0 / 100 * LOG_LIMIT_PERCENT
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
