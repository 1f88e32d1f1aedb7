//! A connection's compressed batches are consecutive parts of one Zstandard stream, so each refers to earlier ones.

use std::io::Write;

use bytes::Bytes;
use waterline_types::{Result, error};
use zstd::stream::raw::{CParameter, DParameter, Decoder, Operation};
use zstd::stream::write::Encoder;

use crate::batch::ZSTD_LEVEL;

/// Each side keeps 2^17 bytes of earlier batches.
const WINDOW_LOG: u32 = 17;

pub(super) struct BatchCompressor(Encoder<'static, Vec<u8>>);

impl Default for BatchCompressor {
    fn default() -> Self {
        let mut encoder = Encoder::new(Vec::new(), ZSTD_LEVEL).expect("the level is valid");
        encoder.set_parameter(CParameter::WindowLog(WINDOW_LOG)).expect("the window is valid");
        Self(encoder)
    }
}

impl BatchCompressor {
    /// Returns `prefix`, followed by the compressed `frames`.
    pub fn compress_frames(&mut self, prefix: Vec<u8>, frames: &[u8]) -> Result<Vec<u8>> {
        *self.0.get_mut() = postcard::to_io(&frames.len(), prefix)?;
        self.0.write_all(frames)?;
        self.0.flush()?;
        Ok(std::mem::take(self.0.get_mut()))
    }
}

pub(super) struct BatchDecompressor(Decoder<'static>);

impl Default for BatchDecompressor {
    fn default() -> Self {
        let mut decoder = Decoder::new().expect("a decoder without a dictionary is valid");
        decoder.set_parameter(DParameter::WindowLogMax(WINDOW_LOG)).expect("the window is valid");
        Self(decoder)
    }
}

impl BatchDecompressor {
    pub fn decompress_frames(&mut self, payload: &[u8], max_bytes: usize) -> Result<Bytes> {
        let (byte_count, input) = postcard::take_from_bytes::<usize>(payload)?;
        let mut frames = vec![0; byte_count.min(max_bytes)];
        match self.0.run_on_buffers(input, &mut frames) {
            Ok(status) if status.bytes_read == input.len() && status.bytes_written == byte_count => Ok(frames.into()),
            Ok(_) => Err(error!(Corrupt, "a compressed batch does not have its declared {byte_count} bytes")),
            Err(cause) => Err(error!(Corrupt, "cannot decompress a batch: {cause}")),
        }
    }
}
