//! Moves request and response bodies between sockets and files in bounded memory.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;
use s3s::dto::StreamingBlob;
use s3s::{Body, S3Result, s3_error};
use tempfile::NamedTempFile;
use waterline_columnar::manifest::format::is_manifest_key;

use crate::checksums::ObjectReader;
use crate::storage::{Storage, convert_io_error};

const CHUNK_BYTES: u64 = 1 << 20;
/// S3's limit for a single PUT or part.
const MAX_BODY_BYTES: u64 = 5 << 30;

/// Runs disk work on the blocking pool. It finishes even if the client disconnects.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> S3Result<T> + Send + 'static) -> S3Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| s3_error!(InternalError, "disk task failed: {error}"))?
}

pub async fn receive_body(storage: &Arc<Storage>, key: &str, body: Option<StreamingBlob>) -> S3Result<NamedTempFile> {
    let mut staged = storage.create_staging_file().map_err(convert_io_error)?;
    let Some(mut body) = body else { return Ok(staged) };
    let mut total_bytes = 0;
    let mut is_complete = false;
    while !is_complete {
        let mut chunks = Vec::new();
        let flush_threshold = total_bytes + CHUNK_BYTES;
        while !is_complete && total_bytes < flush_threshold {
            match body.try_next().await.map_err(|error| s3_error!(IncompleteBody, "{error}"))? {
                Some(chunk) => {
                    total_bytes += chunk.len() as u64;
                    chunks.push(chunk);
                }
                None => is_complete = true,
            }
        }
        if total_bytes > MAX_BODY_BYTES {
            return Err(s3_error!(EntityTooLarge, "the body exceeds {MAX_BODY_BYTES} bytes"));
        }
        let (storage, is_manifest) = (Arc::clone(storage), is_manifest_key(key));
        staged = run_blocking(move || {
            let byte_count = chunks.iter().map(|chunk| chunk.len() as u64).sum();
            storage.prepare_space(byte_count, is_manifest).map_err(convert_io_error)?;
            chunks.iter().try_for_each(|chunk| staged.write_all(chunk)).map_err(convert_io_error)?;
            Ok(staged)
        })
        .await?;
    }
    Ok(staged)
}

/// Damage fails the request for a range of one chunk, and ends the stream of a longer one early.
pub fn send_range(object: ObjectReader, range: Range<u64>) -> io::Result<StreamingBlob> {
    if range.end - range.start <= CHUNK_BYTES {
        // Point reads mostly hit the page cache, where the read costs less than a switch to the blocking pool.
        return Ok(Body::from(object.read_range(range.start, range.end - range.start)?).into());
    }
    let chunks = futures::stream::try_unfold((object, range.start), move |(object, offset)| async move {
        let length = (range.end - offset).min(CHUNK_BYTES);
        if length == 0 {
            return Ok(None);
        }
        let read_next = move || Ok(Some((object.read_range(offset, length)?, (object, offset + length))));
        tokio::task::spawn_blocking(read_next).await.unwrap_or_else(|error| Err(io::Error::other(error)))
    });
    Ok(StreamingBlob::wrap(chunks))
}
