//! Reads column files. Every byte is verified against a checksum before it is decoded.

mod block;
mod changed_keys;
mod cursor;
mod delete_set;
mod deletes;
pub(crate) mod disk_cache;
mod file_reader;
mod filter_probes;
mod insert_checks;
mod key_deletes;
mod key_splits;
mod locator;
mod lookup;
mod ordered_scan;
mod packed_rows;
mod partition_prefetch;
mod preload;
mod row_blocks;
mod row_group;
mod scan;
mod spill;
mod staged_keys;
mod verification;
mod view;
mod zone_maps;

pub use block::Row;
pub use file_reader::{FileReader, GET_COUNTER};
pub use insert_checks::GreatestKeys;
pub use key_deletes::LocatedRows;
pub use locator::{RowLocator, VersionProbe};
pub use lookup::ReserveMemory;
pub use ordered_scan::OrderedScanOptions;
pub use packed_rows::SortedRows;
pub use scan::{Scan, ScanOptions, find_leading_column};
pub use spill::{SharedDiskBudget, set_shared_disk_budget, set_spill_limit};
pub use view::View;
