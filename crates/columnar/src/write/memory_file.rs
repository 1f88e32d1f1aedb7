//! Encodes the file of a bulk job in memory, because it reaches the object store through the log.

use std::sync::Arc;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use waterline_types::{Lsn, Result, TableDescriptor, error};

use super::{DataFileWriter, WriterOptions};
use crate::{DataFile, FileId, convert_store_error};

/// A process encodes several files at once.
const ROW_GROUP_BYTES: usize = 32 << 20;

pub struct MemoryFileWriter {
    store: Arc<InMemory>,
    writer: DataFileWriter,
}

impl MemoryFileWriter {
    pub fn new(table: &TableDescriptor) -> Self {
        let store = Arc::new(InMemory::new());
        let options = WriterOptions { row_group_bytes: ROW_GROUP_BYTES, ..WriterOptions::default() };
        Self { writer: DataFileWriter::new(store.clone(), table, FileId::generate(), options), store }
    }

    /// Keys must strictly ascend. The LSN of the commit is not known yet, so 0 is stored.
    pub async fn append_row(&mut self, key: &[u8], row: &[u8]) -> Result<()> {
        self.writer.append(key, Lsn::ZERO, row).await.map(drop)
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.writer.get_size_bytes()
    }

    /// At least one row must have been appended.
    pub async fn finish(self) -> Result<(DataFile, Bytes)> {
        let file = self.writer.finish().await?.ok_or_else(|| error!(Internal, "the file of a job has no row"))?;
        let content = async { self.store.get(&file.info.name.to_path()).await?.bytes().await }.await;
        Ok((file, content.map_err(|cause| convert_store_error("reading an encoded file", &cause))?))
    }
}
