//! The manifest, Parquet writing, point reads and scans at a log position.

mod bucket;
mod file;
mod interval_tree;
pub mod manifest;
mod statistics;
mod table_files;

pub use bucket::{convert_store_error, get_root_uri, open_object_store};
pub use file::{
    DataFile, DeleteFile, Extent, FileId, FileInfo, FileKind, FileName, PositionDelete, RowLocation, TABLES_PREFIX,
};
pub use interval_tree::OverlappingFiles;
pub use statistics::{ColumnRange, ColumnStatistics, Scalar, Statistics};
pub use table_files::TableFiles;
