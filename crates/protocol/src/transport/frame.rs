//! Frame reading, and the output queue that batches frames into writes.

use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use waterline_types::{Result, error};

use crate::rate::RateMeter;

/// Holds a row of the maximum size beside a full batch of other rows.
pub const MAX_FRAME_BYTES: usize = 384 * 1024 * 1024;
const HEADER_BYTES: usize = size_of::<u32>();
const READ_BYTES: usize = 64 * 1024;
/// A larger output buffer is freed after its write.
const MAX_RETAINED_BYTES: usize = 4 * 1024 * 1024;

/// Below this rate, waiting for a millisecond would save few packets.
const BUSY_FRAMES_PER_SECOND: u64 = 1500;
const FULL_BATCH_BYTES: usize = 32 * 1024;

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

/// When a queued frame is written. A frame never overtakes an earlier one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// With the next frame that is not deferred, or once a full batch is queued.
    #[default]
    Deferred,
    /// At once, unless the writer batches and the connection is busy.
    Normal,
    Immediate,
}

#[derive(Default)]
pub(super) struct OutputQueue {
    frames: Mutex<QueuedFrames>,
    has_frames: Notify,
    /// Ends the writer's wait for more frames.
    is_urgent: Notify,
}

#[derive(Default)]
struct QueuedFrames {
    bytes: Vec<u8>,
    /// Excludes the deferred frames, which cause no write.
    frame_count: u64,
    urgency: Urgency,
}

impl OutputQueue {
    pub fn push_frame(&self, payload: &impl Serialize, urgency: Urgency) -> Result<()> {
        let mut frames = self.frames.lock();
        encode_frame(&mut frames.bytes, payload)?;
        frames.frame_count += u64::from(urgency > Urgency::Deferred);
        let urgency = if frames.bytes.len() >= FULL_BATCH_BYTES { Urgency::Immediate } else { urgency };
        self.raise_urgency(frames, urgency);
        Ok(())
    }

    pub fn flush_deferred_frames(&self) {
        let frames = self.frames.lock();
        if !frames.bytes.is_empty() {
            self.raise_urgency(frames, Urgency::Normal);
        }
    }

    fn raise_urgency(&self, mut frames: MutexGuard<'_, QueuedFrames>, urgency: Urgency) {
        if urgency > frames.urgency {
            let previous_urgency = std::mem::replace(&mut frames.urgency, urgency);
            drop(frames);
            match previous_urgency {
                Urgency::Deferred => self.has_frames.notify_one(),
                _ => self.is_urgent.notify_waiters(),
            }
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.frames.lock().bytes.len()
    }

    /// Writes queued frames until the stream fails. With `is_batching`, a busy connection writes once per millisecond.
    pub async fn run_writer(&self, mut stream: impl AsyncWrite + Unpin, is_batching: bool) -> Result<()> {
        let (mut batch, mut rate, mut is_busy) = (QueuedFrames::default(), RateMeter::new(Instant::now()), false);
        loop {
            self.has_frames.notified().await;
            let urgency = self.is_urgent.notified();
            if is_busy && self.frames.lock().urgency < Urgency::Immediate {
                metrics::counter!("waterline_transport_delayed_writes_total").increment(1);
                // The runtime rounds the deadline up to its next millisecond, at which all connections write together.
                let _ = tokio::time::timeout(Duration::from_nanos(1), urgency).await;
            } else {
                // Tasks that are already runnable add their frames to this write.
                tokio::task::yield_now().await;
            }
            std::mem::swap(&mut batch, &mut self.frames.lock());
            stream.write_all(&batch.bytes).await?;
            stream.flush().await?;
            is_busy = is_batching && rate.add_events(batch.frame_count, Instant::now()) >= BUSY_FRAMES_PER_SECOND;
            batch.bytes.clear();
            batch.bytes.shrink_to(MAX_RETAINED_BYTES);
            (batch.frame_count, batch.urgency) = (0, Urgency::Deferred);
        }
    }
}
