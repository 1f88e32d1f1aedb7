//! The manifest, Parquet writing, point reads and scans at a log position.
//!
//! Writers produce immutable files and their descriptors, which the [`manifest`] publishes. Readers start from a
//! [`ColumnStore`], take a [`View`] at an LSN, and look up keys or scan it. `docs/internals/column-files.md` has the format.

mod bucket;
pub mod clock;
mod decoder_panics;
mod file;
mod format;
mod interval_tree;
pub mod manifest;
mod outage;
pub mod postgres_catalog;
mod read;
mod statistics;
mod store;
mod table_files;
mod write;

/// The sections that a column file has beside its Parquet data, for tools that inspect or compute files.
pub mod sections {
    pub use crate::format::block_index::{IndexPage, IndexPageEntry, RowBlocks, encode_index_page};
    pub use crate::format::directory::*;
    pub use crate::format::key_filter::{FilterLayout, fill_filter};
    pub use crate::format::row_block::{
        FRAME_HEADER_BYTES, get_frame_payload, split_block, write_block_column, write_block_keys, write_frame,
    };
    pub use crate::format::schema::{ColumnFormat, HiddenColumn};
    pub use crate::write::encode_delete_key;
}

pub use bucket::{
    BRANCHES_PREFIX, BranchRecord, BranchState, ServerCopier, build_branch_config, compute_owner_index,
    convert_store_error, create_client_options, get_root_uri, open_object_store, parse_object_key,
};
pub use decoder_panics::is_catching_decoder_panic;
pub use file::{
    DataFile, DeleteFile, Extent, FileId, FileInfo, FileKind, FileName, ICEBERG_PREFIX, IcebergColumn, LookupSections,
    MAX_WHOLE_FILE_BYTES, PackLocation, PositionDelete, RowLocation, SYSTEM_TABLES_PREFIX, TABLES_PREFIX,
    compute_name_digest, compute_root_digest, get_table_prefix,
};
pub use format::iceberg_values::{Derivation, ScaleTracker, convert_to_iceberg_value, get_iceberg_type};
pub use format::rows_to_arrays::{Substitute, convert_rows};
pub use format::schema::{
    DELETE_FILE_PATH_FIELD_ID, DELETE_POSITION_FIELD_ID, Projection, assign_parquet_names, format_generated_name,
    get_arrow_schema, get_arrow_type,
};
pub use interval_tree::OverlappingFiles;
pub use outage::OutageLimit;
pub use read::{
    FileReader, GET_COUNTER, GreatestKeys, LocatedRows, OrderedScanOptions, ReserveMemory, Row, Scan, ScanOptions,
    SharedDiskBudget, SortedRows, View, find_leading_column, set_shared_disk_budget, set_spill_limit,
};
pub use read::{RowLocator, VersionProbe};
pub use statistics::{ColumnRange, ColumnStatistics, Scalar, Statistics};
pub use store::ColumnStore;
pub use table_files::TableFiles;
pub use write::{
    COLUMN_WRITER_BYTES, DataFileWriter, ENCODED_ROW_COPY_COUNT, MemoryFileWriter, Upload, WriterOptions,
    write_delete_file,
};
