//! Streaming writers of column files. A writer holds one row group and a few upload parts in memory.

mod chunk;
mod data_file;
mod delete_file;
mod encoder;
mod encodings;
mod footer;
mod large_values;
mod memory_file;
mod page_copies;
mod row_blocks;
mod upload;

pub use data_file::DataFileWriter;
pub(crate) use delete_file::decode_delete_key;
pub use delete_file::{encode_delete_key, write_delete_file};
pub(crate) use footer::FooterVerifier;
pub use memory_file::MemoryFileWriter;
pub use upload::Upload;

/// About the memory of a writer for each column, apart from the row group: a compressor, a dictionary and an open page.
pub const COLUMN_WRITER_BYTES: usize = 160 << 10;
/// How many copies of a row may exist at once while it is encoded. Most of them are inside the Parquet library.
pub const ENCODED_ROW_COPY_COUNT: usize = 9;

/// The layout of a file. Readers accept any layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriterOptions {
    /// Large row groups let engines scan with few requests. Small ones let a point read fetch its row in one.
    pub row_group_row_count: usize,
    /// A row group also ends when it takes this much memory.
    pub row_group_bytes: usize,
    /// A point read fetches and decodes one page of each column. With page copies, the size of the rows decides.
    pub page_row_count: usize,
    /// The share of a row group's bytes that is stored again in row order, which saves point reads requests.
    pub page_copy_percent: u8,
    /// Replaces page copies, if `page_copy_percent` is not 0, by row blocks of all columns. Requires cluster version 6.
    pub uses_row_blocks: bool,
    /// Gives even dense keys a filter. For files whose bounds contain mostly keys that they lack.
    pub requires_key_filters: bool,
    /// The Zstandard level.
    pub compression_level: i32,
}

impl Default for WriterOptions {
    fn default() -> Self {
        Self {
            row_group_row_count: 1 << 20,
            row_group_bytes: 96 << 20,
            page_row_count: 4096,
            page_copy_percent: 0,
            uses_row_blocks: false,
            requires_key_filters: false,
            compression_level: 1,
        }
    }
}
