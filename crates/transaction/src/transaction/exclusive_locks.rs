//! Records which rows a transaction has locked FOR UPDATE, which decides how FOR KEY SHARE treats its updates.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use waterline_types::TableId;
use waterline_types::key::hash_table_key;

const MAX_RECORDED_KEYS: usize = 64 * 1024;
const MAX_RETAINED_KEYS: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ExclusiveLocks {
    /// By the hash of a key, the first request that locked it.
    request_numbers: HashMap<u32, u32>,
    has_overflowed: bool,
}

impl ExclusiveLocks {
    pub fn record_lock(&mut self, table: TableId, key: &[u8], request_number: u32) {
        self.has_overflowed |= self.request_numbers.len() == MAX_RECORDED_KEYS;
        if !self.has_overflowed {
            self.request_numbers.entry(hash_table_key(table, key)).or_insert(request_number);
        }
    }

    pub fn release_locks(&mut self, is_released: impl Fn(u32) -> bool) {
        self.request_numbers.retain(|_, request_number| !is_released(*request_number));
    }

    /// Returns `None` if that is not known.
    pub fn contains_key(&self, table: TableId, key: &[u8]) -> Option<bool> {
        let is_recorded =
            !self.request_numbers.is_empty() && self.request_numbers.contains_key(&hash_table_key(table, key));
        (is_recorded || !self.has_overflowed).then_some(is_recorded)
    }

    pub fn get_key_count(&self) -> usize {
        self.request_numbers.len()
    }

    pub fn clear(&mut self) {
        self.request_numbers.clear();
        self.request_numbers.shrink_to(MAX_RETAINED_KEYS);
        self.has_overflowed = false;
    }
}
