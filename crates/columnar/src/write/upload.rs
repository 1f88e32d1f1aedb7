//! Uploads a file with one put if it is small, and in parts otherwise.

use std::sync::Arc;

use bytes::Bytes;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt, PutPayloadMut};
use tokio::task::JoinSet;
use waterline_types::{Error, Result, error};

use crate::{FileName, convert_store_error};

/// S3 requires at least 5 MiB and allows 10,000 parts, so a file can reach 156 GiB. Some stores need equal parts.
const PART_BYTES: usize = 16 << 20;
const MAX_CONCURRENT_PARTS: usize = 4;

/// Dropping an unfinished upload aborts it. The object exists only after `finish`.
pub struct Upload {
    store: Arc<dyn ObjectStore>,
    name: FileName,
    next_part: PutPayloadMut,
    multipart: Option<Box<dyn MultipartUpload>>,
    running_parts: JoinSet<object_store::Result<()>>,
    /// A failure may have lost a part, so every later call must fail too.
    failure: Option<Error>,
}

impl Upload {
    pub const MAX_BUFFERED_BYTES: u64 = ((MAX_CONCURRENT_PARTS + 1) * PART_BYTES) as u64;

    pub fn new(store: Arc<dyn ObjectStore>, name: FileName) -> Self {
        let next_part = PutPayloadMut::new();
        Self { store, name, next_part, multipart: None, running_parts: JoinSet::new(), failure: None }
    }

    pub async fn write_bytes(&mut self, mut bytes: Bytes) -> Result<()> {
        let canceled = error!(Canceled, "the upload of {} was interrupted", self.name);
        if let Some(failure) = self.failure.replace(canceled) {
            return Err(self.failure.insert(failure).clone());
        }
        metrics::counter!("waterline_column_written_bytes_total").increment(bytes.len() as u64);
        while !bytes.is_empty() {
            if self.next_part.content_length() == PART_BYTES {
                self.start_part().await.inspect_err(|failure| self.failure = Some(failure.clone()))?;
            }
            let length = bytes.len().min(PART_BYTES - self.next_part.content_length());
            self.next_part.push(bytes.split_to(length));
        }
        self.failure = None;
        Ok(())
    }

    pub async fn finish(mut self, last_bytes: Bytes) -> Result<()> {
        self.write_bytes(last_bytes).await?;
        let name = self.name;
        if self.multipart.is_none() {
            let payload = std::mem::take(&mut self.next_part).freeze();
            return self.store.put(&name.to_path(), payload).await.map(drop).map_err(convert_error(name));
        }
        self.start_part().await?;
        self.wait_for_parts(0).await?;
        self.multipart.as_mut().expect("a part was started").complete().await.map_err(convert_error(name))?;
        self.multipart = None;
        Ok(())
    }

    async fn start_part(&mut self) -> Result<()> {
        self.wait_for_parts(MAX_CONCURRENT_PARTS - 1).await?;
        let multipart = match &mut self.multipart {
            Some(multipart) => multipart,
            empty => {
                empty.insert(self.store.put_multipart(&self.name.to_path()).await.map_err(convert_error(self.name))?)
            }
        };
        self.running_parts.spawn(multipart.put_part(std::mem::take(&mut self.next_part).freeze()));
        Ok(())
    }

    async fn wait_for_parts(&mut self, max_running_count: usize) -> Result<()> {
        while self.running_parts.len() > max_running_count {
            let joined = self.running_parts.join_next().await.expect("the set is not empty");
            let result = joined.map_err(|cause| error!(Internal, "an upload task of {} failed: {cause}", self.name))?;
            result.map_err(convert_error(self.name))?;
        }
        Ok(())
    }
}

fn convert_error(name: FileName) -> impl Fn(object_store::Error) -> Error {
    move |cause| convert_store_error(format_args!("writing {name}"), &cause)
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let (Some(mut multipart), Ok(runtime)) = (self.multipart.take(), tokio::runtime::Handle::try_current()) {
            let name = self.name;
            runtime.spawn(async move {
                if let Err(cause) = multipart.abort().await {
                    tracing::warn!(file = %name, %cause, "cannot abort a multipart upload");
                }
            });
        }
    }
}
