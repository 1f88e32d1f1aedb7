//! Counts the temporary files of the gateway's scans together with those of PostgreSQL's processes.

use std::path::PathBuf;

use waterline_columnar::SharedDiskBudget;
use waterline_ipc::block_table::BlockTable;
use waterline_ipc::disk_usage::FileOwner;
use waterline_types::Result;

pub struct ScanDiskBudget {
    pub table: &'static BlockTable,
    pub budget_bytes: u64,
    /// PostgreSQL's `base`.
    pub base_directory: PathBuf,
}

impl SharedDiskBudget for ScanDiskBudget {
    fn reserve_bytes(&self, byte_count: u64) -> Result<()> {
        self.table.get_disk_usage().reserve_bytes(FileOwner::Scan, byte_count, self.budget_bytes, &self.base_directory)
    }

    fn release_bytes(&self, byte_count: u64) {
        self.table.get_disk_usage().release_bytes(FileOwner::Scan, byte_count);
    }
}
