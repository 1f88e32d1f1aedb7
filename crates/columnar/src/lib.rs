//! The manifest, Parquet writing, point reads and scans at a log position.
