//! The format of a column file, and the conversion between rows and columns.
//!
//! A column file is a Parquet file sorted by the hidden column `_key`. Between its row groups and before its footer
//! it carries sections that Parquet readers skip: a page index and a key filter for each row group, and a directory.
//! Waterline reads those instead of the footer, because they hold a checksum of every page.

pub(crate) mod arrays_to_rows;
pub(crate) mod decode;
pub(crate) mod directory;
pub(crate) mod iceberg_values;
pub(crate) mod key_filter;
pub(crate) mod rows_to_arrays;
pub(crate) mod schema;
