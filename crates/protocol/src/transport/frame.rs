//! Frame reading, and the output queue that batches frames into writes.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use waterline_types::{Result, error};

use super::compression::{BatchCompressor, BatchDecompressor};
use crate::rate::RateMeter;

/// Holds a row of the maximum size beside a full batch of other rows.
pub const MAX_FRAME_BYTES: usize = 384 * 1024 * 1024;
const HEADER_BYTES: usize = size_of::<u32>();
const READ_BYTES: usize = 64 * 1024;
const MAX_RESERVED_BYTES: usize = 4 * 1024 * 1024;
/// A larger output buffer is freed after its write.
const MAX_RETAINED_BYTES: usize = 4 * 1024 * 1024;

/// Below this rate, waiting for a millisecond would save few packets.
const BUSY_FRAMES_PER_SECOND: u64 = 1500;
/// A busy connection stays so down to this rate, since the rate of a short window is noisy.
const MIN_BUSY_FRAMES_PER_SECOND: u64 = 1000;
const FULL_BATCH_BYTES: usize = 32 * 1024;
/// Smaller batches gain too little from compression, and larger ones would be delayed by it.
const COMPRESSED_BATCH_SIZES: RangeInclusive<usize> = 512..=512 * 1024;
/// Set in the length of a frame that is a compressed batch of other frames.
const COMPRESSED_FLAG: u32 = 1 << 31;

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
    decompressor: Option<BatchDecompressor>,
    /// The frames of the last compressed batch that are not returned yet.
    decompressed: Bytes,
}

impl FrameReader {
    /// Beyond `MAX_RESERVED_BYTES`, the buffer grows with the bytes received, not with the length that a header claims.
    pub async fn read_frame(&mut self, stream: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> Result<Bytes> {
        loop {
            if !self.decompressed.is_empty() {
                return self.take_decompressed_frame();
            }
            if let Some(&header) = self.buffer.first_chunk() {
                let header = u32::from_le_bytes(header);
                let length = (header & !COMPRESSED_FLAG) as usize;
                if length > max_bytes {
                    return Err(error!(LimitExceeded, "frame of {length} bytes exceeds the limit of {max_bytes}"));
                }
                if self.buffer.len() >= HEADER_BYTES + length {
                    self.buffer.advance(HEADER_BYTES);
                    let payload = self.buffer.split_to(length).freeze();
                    if header & COMPRESSED_FLAG == 0 {
                        return Ok(payload);
                    }
                    let decompressor = self.decompressor.get_or_insert_default();
                    self.decompressed = decompressor.decompress_frames(&payload, *COMPRESSED_BATCH_SIZES.end())?;
                    continue;
                }
                // Growing in steps would copy the start of a large frame at each one.
                if length > READ_BYTES {
                    self.buffer
                        .reserve((length.min(MAX_RESERVED_BYTES) + READ_BYTES).saturating_sub(self.buffer.len()));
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

    fn take_decompressed_frame(&mut self) -> Result<Bytes> {
        match self.decompressed.try_get_u32_le().map(|length| length as usize) {
            Ok(length) if length <= self.decompressed.len() => Ok(self.decompressed.split_to(length)),
            _ => Err(error!(Corrupt, "a compressed batch ends inside a frame")),
        }
    }
}

/// Returns one frame that holds `frames`.
fn compress_batch(frames: &[u8], compressor: &mut Option<BatchCompressor>) -> Result<Vec<u8>> {
    let mut frame = compressor.get_or_insert_default().compress_frames(vec![0; HEADER_BYTES], frames)?;
    let header = (frame.len() - HEADER_BYTES) as u32 | COMPRESSED_FLAG;
    frame[..HEADER_BYTES].copy_from_slice(&header.to_le_bytes());
    Ok(frame)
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
    is_drained: Notify,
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

    pub async fn wait_for_capacity(&self, max_bytes: usize) {
        while self.get_byte_count() > max_bytes {
            self.is_drained.notified().await;
        }
    }

    /// Writes queued frames until the stream fails. With `is_batching`, a busy connection writes once per millisecond,
    /// and compresses what it writes.
    pub async fn run_writer(&self, mut stream: impl AsyncWrite + Unpin, is_batching: bool) -> Result<()> {
        let (mut batch, mut rate, mut is_busy) = (QueuedFrames::default(), RateMeter::new(Instant::now()), false);
        let mut compressor = None;
        loop {
            self.has_frames.notified().await;
            let urgency = self.is_urgent.notified();
            let can_wait = self.frames.lock().urgency < Urgency::Immediate;
            if can_wait && is_busy {
                metrics::counter!("waterline_transport_delayed_writes_total").increment(1);
                // The runtime rounds the deadline up to its next millisecond, at which all connections write together.
                let _ = tokio::time::timeout(Duration::from_nanos(1), urgency).await;
            } else if can_wait {
                // Tasks that are already runnable add their frames to this write.
                tokio::task::yield_now().await;
            }
            std::mem::swap(&mut batch, &mut self.frames.lock());
            self.is_drained.notify_one();
            if is_busy && COMPRESSED_BATCH_SIZES.contains(&batch.bytes.len()) {
                metrics::counter!("waterline_transport_compressed_writes_total").increment(1);
                stream.write_all(&compress_batch(&batch.bytes, &mut compressor)?).await?;
            } else {
                stream.write_all(&batch.bytes).await?;
            }
            stream.flush().await?;
            let busy_rate = if is_busy { MIN_BUSY_FRAMES_PER_SECOND } else { BUSY_FRAMES_PER_SECOND };
            is_busy = is_batching && rate.add_events(batch.frame_count, Instant::now()) >= busy_rate;
            batch.bytes.clear();
            batch.bytes.shrink_to(MAX_RETAINED_BYTES);
            (batch.frame_count, batch.urgency) = (0, Urgency::Deferred);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns the payloads of some batches, and the stream that holds them, in which most are compressed.
    fn generate_stream(random: &mut StdRng) -> (Vec<String>, Vec<u8>) {
        let (mut payloads, mut stream, mut compressor) = (Vec::new(), Vec::new(), None);
        for _ in 0..20 {
            let mut frames = Vec::new();
            for _ in 0..random.random_range(1..10) {
                payloads.push(random.random_range(0..20).to_string().repeat(random.random_range(0..200)));
                encode_frame(&mut frames, payloads.last().unwrap()).unwrap();
            }
            if random.random_bool(0.7) {
                stream.extend(compress_batch(&frames, &mut compressor).unwrap());
            } else {
                stream.extend(frames);
            }
        }
        (payloads, stream)
    }

    #[tokio::test]
    async fn compressed_and_plain_frames_arrive_in_order() {
        for seed in 0..50 {
            let (payloads, stream) = generate_stream(&mut StdRng::seed_from_u64(seed));
            let (mut reader, mut input) = (FrameReader::default(), &stream[..]);
            for expected in payloads {
                let frame = reader.read_frame(&mut input, MAX_FRAME_BYTES).await.unwrap();
                assert_eq!(postcard::from_bytes::<&str>(&frame).unwrap(), expected);
            }
        }
    }

    #[tokio::test]
    async fn a_damaged_stream_ends_in_an_error_without_a_panic() {
        for seed in 0..500 {
            let random = &mut StdRng::seed_from_u64(seed);
            let (_, mut stream) = generate_stream(random);
            let index = random.random_range(0..stream.len());
            stream[index] = random.random();
            let (mut reader, mut input) = (FrameReader::default(), &stream[..]);
            while reader.read_frame(&mut input, MAX_FRAME_BYTES).await.is_ok() {}
        }
    }
}
