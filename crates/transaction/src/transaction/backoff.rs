//! Disables a fast path for a table on which it keeps failing speculations.

use waterline_types::TableId;

const MAX_SKIPPED_USE_COUNT: u32 = 1024;

#[derive(Default)]
struct Backoff {
    remaining_skip_count: u32,
    /// Doubles with each failure and halves with each success, so a rare statement causes no long backoff for others.
    next_skip_count: u32,
}

/// Outlives a transaction.
#[derive(Default)]
pub(super) struct TableBackoffs(foldhash::HashMap<TableId, Backoff>);

impl TableBackoffs {
    /// Returns whether the next operation on `table` may use the fast path.
    pub fn try_use(&mut self, table: TableId) -> bool {
        let backoff = self.0.get_mut(&table).filter(|backoff| backoff.remaining_skip_count > 0);
        backoff.map(|backoff| backoff.remaining_skip_count -= 1).is_none()
    }

    pub fn record_failure(&mut self, table: TableId) {
        let backoff = self.0.entry(table).or_default();
        backoff.remaining_skip_count = backoff.next_skip_count;
        backoff.next_skip_count = (2 * backoff.next_skip_count).clamp(1, MAX_SKIPPED_USE_COUNT);
    }

    pub fn record_success(&mut self, table: TableId) {
        if let Some(backoff) = self.0.get_mut(&table) {
            backoff.next_skip_count /= 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 10,000 operations use the fast path, if every `failure_interval`th would fail on it.
    fn count_uses(failure_interval: u32) -> usize {
        let mut backoffs = TableBackoffs::default();
        let run_operation = |index: &u32| {
            let is_used = backoffs.try_use(TableId(1));
            if is_used && index.is_multiple_of(failure_interval) {
                backoffs.record_failure(TableId(1));
            } else if is_used {
                backoffs.record_success(TableId(1));
            }
            is_used
        };
        (0..10_000).filter(run_operation).count()
    }

    #[test]
    fn backoff_is_long_only_if_most_uses_fail() {
        assert_eq!(count_uses(10), 10_000);
        assert!(count_uses(1) < 25);
    }
}
