//! Frame reading, and the output queue that batches frames into writes.

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use waterline_types::{Result, error};

/// Holds a row of the maximum size beside a full batch of other rows.
pub const MAX_FRAME_BYTES: usize = 384 * 1024 * 1024;
const HEADER_BYTES: usize = size_of::<u32>();
const READ_BYTES: usize = 64 * 1024;
/// A larger output buffer is freed after its write.
const MAX_RETAINED_BYTES: usize = 4 * 1024 * 1024;

/// Appends one frame. On an error, `output` is unchanged.
pub(super) fn encode_frame(output: &mut Vec<u8>, payload: &impl Serialize) -> Result<()> {
    let start = output.len();
    output.extend([0; HEADER_BYTES]);
    let result = postcard::to_io(payload, &mut *output).map(drop);
    let length = output.len() - start - HEADER_BYTES;
    if result.is_err() || length > MAX_FRAME_BYTES {
        output.truncate(start);
        result?;
        return Err(error!(LimitExceeded, "message of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}"));
    }
    output[start..start + HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(())
}

#[derive(Default)]
pub(super) struct FrameReader {
    buffer: BytesMut,
}

impl FrameReader {
    /// The buffer grows with the bytes received, not with the length that a header claims.
    pub async fn read_frame(&mut self, stream: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> Result<Bytes> {
        loop {
            if let Some(header) = self.buffer.first_chunk() {
                let length = u32::from_le_bytes(*header) as usize;
                if length > max_bytes {
                    return Err(error!(LimitExceeded, "frame of {length} bytes exceeds the limit of {max_bytes}"));
                }
                if self.buffer.len() >= HEADER_BYTES + length {
                    self.buffer.advance(HEADER_BYTES);
                    return Ok(self.buffer.split_to(length).freeze());
                }
            }
            if self.buffer.capacity() - self.buffer.len() < READ_BYTES / 4 {
                self.buffer.reserve(READ_BYTES);
            }
            if stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(error!(Unavailable, "connection closed"));
            }
        }
    }
}

#[derive(Default)]
pub(super) struct OutputQueue {
    buffer: Mutex<Vec<u8>>,
    has_frames: Notify,
}

impl OutputQueue {
    pub fn push_frame(&self, payload: &impl Serialize) -> Result<()> {
        let mut buffer = self.buffer.lock();
        let was_empty = buffer.is_empty();
        encode_frame(&mut buffer, payload)?;
        drop(buffer);
        if was_empty {
            self.has_frames.notify_one();
        }
        Ok(())
    }

    pub fn get_byte_count(&self) -> usize {
        self.buffer.lock().len()
    }

    /// Writes queued frames until the stream fails.
    pub async fn run_writer(&self, mut stream: impl AsyncWrite + Unpin) -> Result<()> {
        let mut batch = Vec::new();
        loop {
            self.has_frames.notified().await;
            // Tasks that are already runnable add their frames to this write.
            tokio::task::yield_now().await;
            std::mem::swap(&mut batch, &mut self.buffer.lock());
            stream.write_all(&batch).await?;
            stream.flush().await?;
            batch.clear();
            batch.shrink_to(MAX_RETAINED_BYTES);
        }
    }
}
