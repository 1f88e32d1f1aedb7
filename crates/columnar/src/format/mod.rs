//! The format of a column file, and the conversion between rows and columns.
//!
//! A column file is a Parquet file sorted by the hidden column `_key`. Between its row groups and before its footer
//! it carries sections that Parquet readers skip: row blocks, a page index and a key filter for each row group, then
//! a block index and a directory. Waterline reads those instead of the footer, because they hold checksums.

pub(crate) mod arrays_to_rows;
pub(crate) mod block_index;
pub(crate) mod decode;
pub(crate) mod directory;
pub(crate) mod iceberg_values;
pub(crate) mod key_filter;
pub(crate) mod row_block;
pub(crate) mod rows_to_arrays;
pub(crate) mod schema;
pub(crate) mod sequences;
