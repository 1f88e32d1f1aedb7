//! The disk space of a compute node's temporary files, which the gateway and PostgreSQL's processes count together.
//!
//! **Invariant.** A reservation succeeds only if the sum of all counters is within the budget.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use waterline_types::{Result, error};

/// Each postmaster uses the next pair of counters, because a backend can outlive its postmaster and release space later.
const GENERATION_COUNT: usize = 256;
pub(crate) const WORD_COUNT: usize = 2 + 2 * GENERATION_COUNT;

const SCAN_BYTES: usize = 0;
const GENERATION: usize = 1;

#[derive(Clone, Copy)]
pub enum FileOwner {
    /// The gateway's merges of column files.
    Scan,
    /// Transactions and the change feed.
    Backend,
}

#[derive(Clone, Copy)]
pub struct DiskUsage<'a> {
    scan_bytes: &'a AtomicU64,
    backend_bytes: &'a AtomicU64,
    /// The sum of each session's last measurement, so it can include files that were removed since.
    temporary_table_bytes: &'a AtomicU64,
}

impl<'a> DiskUsage<'a> {
    /// Returns the counters of the gateway and of the newest postmaster.
    pub(crate) fn from_words(words: &'a [AtomicU64]) -> Self {
        let index = 2 + 2 * (words[GENERATION].load(SeqCst) as usize % GENERATION_COUNT);
        Self { scan_bytes: &words[SCAN_BYTES], backend_bytes: &words[index], temporary_table_bytes: &words[index + 1] }
    }

    pub(crate) fn begin_generation(words: &'a [AtomicU64]) -> Self {
        words[GENERATION].fetch_add(1, SeqCst);
        let usage = Self::from_words(words);
        usage.backend_bytes.store(0, SeqCst);
        usage.temporary_table_bytes.store(0, SeqCst);
        usage
    }

    fn get_counter(self, owner: FileOwner) -> &'a AtomicU64 {
        match owner {
            FileOwner::Scan => self.scan_bytes,
            FileOwner::Backend => self.backend_bytes,
        }
    }

    /// Measures the temporary tables in `base_directory`, which is PostgreSQL's `base`, before it fails.
    pub fn reserve_bytes(
        self,
        owner: FileOwner,
        byte_count: u64,
        budget_bytes: u64,
        base_directory: &Path,
    ) -> Result<()> {
        let try_reserve = |table_bytes: u64| {
            self.get_counter(owner).fetch_add(byte_count, SeqCst);
            let is_within_budget =
                self.scan_bytes.load(SeqCst) + self.backend_bytes.load(SeqCst) + table_bytes <= budget_bytes;
            if !is_within_budget {
                self.release_bytes(owner, byte_count);
            }
            is_within_budget
        };
        if try_reserve(self.temporary_table_bytes.load(SeqCst)) || try_reserve(measure_temporary_tables(base_directory))
        {
            return Ok(());
        }
        Err(error!(
            DiskFull,
            "temporary tables and the temporary files of open transactions and scans exceed the compute node's \
             disk_budget of {} MiB",
            budget_bytes >> 20
        ))
    }

    pub fn release_bytes(self, owner: FileOwner, byte_count: u64) {
        self.get_counter(owner).fetch_sub(byte_count, SeqCst);
    }

    /// Accounts for files that already exist, and so can take the node past its budget.
    pub fn replace_table_bytes(self, old_byte_count: u64, new_byte_count: u64) {
        self.temporary_table_bytes.fetch_add(new_byte_count.wrapping_sub(old_byte_count), SeqCst);
    }
}

pub fn sum_file_sizes(directory: impl AsRef<Path>, name_prefix: &str) -> u64 {
    (std::fs::read_dir(directory).into_iter().flatten().flatten())
        .filter(|entry| entry.file_name().as_encoded_bytes().starts_with(name_prefix.as_bytes()))
        .filter_map(|entry| Some(entry.metadata().ok()?.len()))
        .sum()
}

/// No other file of a database has a name that starts with `t`.
fn measure_temporary_tables(base_directory: &Path) -> u64 {
    let databases = std::fs::read_dir(base_directory).into_iter().flatten().flatten();
    databases.map(|database| sum_file_sizes(database.path(), "t")).sum()
}
