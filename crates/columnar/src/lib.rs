//! The manifest, Parquet writing, point reads and scans at a log position.

mod file;
mod interval_tree;
mod statistics;
mod table_files;

pub use file::{
    DataFile, DeleteFile, Extent, FileId, FileInfo, FileKind, FileName, PositionDelete, RowLocation, TABLES_PREFIX,
};
pub use interval_tree::OverlappingFiles;
pub use statistics::{ColumnRange, ColumnStatistics, Scalar, Statistics};
pub use table_files::TableFiles;
