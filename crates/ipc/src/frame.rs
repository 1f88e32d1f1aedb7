//! A frame is a little-endian `u32` length and a postcard payload, padded to whole words.

use serde::{Deserialize, Serialize};
use waterline_transaction::request::Request;
use waterline_transaction::shared_memory::WORD_BYTES;
use waterline_types::Result;

use crate::dispatch;
use crate::doorbell::MAX_LOOP_COUNT;

pub const HEADER_BYTES: usize = size_of::<u32>();
/// The row cache, the mailbox, the doorbells' memory and each one's event.
pub const MAX_SHARED_FILE_COUNT: usize = 3 + MAX_LOOP_COUNT;

#[derive(Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant)]
pub enum Message {
    /// Has exactly one reply.
    Execute(Request),
    /// Makes the running request fail with `Canceled`, unless it has finished or its commit was submitted.
    Cancel,
    /// Is not sent as a frame, so that it need not wake the gateway: see `Mailbox::signal_end_of_reads`.
    EndReads,
    WaitForDeferredCommits,
    Backend(dispatch::BackendEvent),
}

pub fn encode_frame(output: &mut Vec<u8>, payload: &impl Serialize) -> Result<()> {
    output.clear();
    output.extend([0; HEADER_BYTES]);
    postcard::to_io(payload, &mut *output)?;
    output.resize(output.len().next_multiple_of(WORD_BYTES), 0);
    let length = u32::try_from(output.len() - HEADER_BYTES)
        .map_err(|_| waterline_types::error!(LimitExceeded, "message of {} bytes is too large", output.len()))?;
    output[..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(())
}

/// Returns the payload of the frame at the start of `input`, if it is complete.
pub fn get_payload(input: &[u8]) -> Option<&[u8]> {
    let (header, rest) = input.split_first_chunk()?;
    rest.get(..u32::from_le_bytes(*header) as usize)
}
