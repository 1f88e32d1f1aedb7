//! Assembles the column files of bulk jobs from their blocks, and uploads them without decoding.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use waterline_columnar::{DataFile, Upload};
use waterline_types::job::{BulkState, FileBlock};
use waterline_types::versions::decode_payload;
use waterline_types::{ControlState, Lsn, Result, TransactionId, error};

use super::FoldInput;
use crate::TargetStore;

const CONCURRENT_UPLOAD_COUNT: usize = 16;

pub(super) struct JobFile {
    transaction: TransactionId,
    descriptor: DataFile,
    blocks: Vec<Bytes>,
}

impl JobFile {
    pub fn get_size_bytes(&self) -> u64 {
        self.descriptor.info.size_bytes
    }

    /// Each attempt uses a new id, like every other file of a fold, so the blocks may have waited for any time.
    async fn upload(&self, target: &TargetStore) -> Result<(TransactionId, Arc<DataFile>)> {
        let mut file = self.descriptor.clone();
        let checksum = self.blocks.iter().fold(0, |checksum, block| crc32c::crc32c_append(checksum, block));
        if file.info.checksum != Some(checksum) {
            return Err(error!(Corrupt, "the blocks of {} fail its checksum", file.info.name));
        }
        file.info.name.id = file.get_id().with_current_time();
        let mut upload = Upload::new(target.store.clone(), file.info.name);
        for block in &self.blocks {
            upload.write_bytes(block.clone()).await?;
        }
        upload.finish(Bytes::new()).await?;
        metrics::counter!("waterline_fold_staged_bytes_total").increment(file.info.size_bytes);
        Ok((self.transaction, Arc::new(file)))
    }
}

impl FoldInput {
    /// Returns the `files` of the fold's staging edit.
    pub async fn upload_job_files(&self, target: &TargetStore) -> Result<Vec<(TransactionId, Arc<DataFile>)>> {
        let uploads = futures::stream::iter(&self.job_files).map(|file| file.upload(target));
        uploads.buffered(CONCURRENT_UPLOAD_COUNT).try_collect().await
    }
}

/// The incomplete files. The log leader limits their number.
#[derive(Default)]
pub(super) struct FileAssembler(BTreeMap<TransactionId, JobFile>);

impl FileAssembler {
    /// Returns the file that `block` completes. `control` is the state before `lsn`, or else that at the watermark.
    pub fn push_block(&mut self, control: &ControlState, lsn: Lsn, block: &FileBlock) -> Result<Option<JobFile>> {
        let (transaction, transfer) = (block.transaction, control.bulk.get_transfer(block.transaction));
        let is_incomplete_at_watermark = transfer.remaining_bytes > 0 && transfer.first_lsn <= lsn;
        if lsn <= control.lsn && !is_incomplete_at_watermark {
            return Ok(None);
        }
        match self.0.get_mut(&transaction) {
            Some(file) => file.blocks.push(block.bytes.clone()),
            None => {
                let descriptor = decode_payload(control.version.0, &block.bytes)?;
                self.0.insert(transaction, JobFile { transaction, descriptor, blocks: Vec::new() });
            }
        }
        Ok(if block.remaining_bytes == 0 { self.0.remove(&transaction) } else { None })
    }

    pub fn discard_aborted_files(&mut self, state: &BulkState) {
        self.0.retain(|transaction, _| state.transfers.contains_key(transaction));
    }
}
