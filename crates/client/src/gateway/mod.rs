//! Shares one client among the single-threaded processes of a machine, such as PostgreSQL's backends.
//!
//! Each process has a blocking [`Connection`]. The gateway executes its requests, and batches them with those of all
//! other processes on one TCP connection per server. A frame is a little-endian `u32` length and a postcard payload,
//! padded to whole words.
//!
//! Frames travel through shared memory. A Unix socket controls access by its permissions, carries the descriptors of
//! that memory, and shows each side when the other has ended.

mod backend_link;
mod call;
mod connection;
mod deferred_commits;
pub mod dispatch;
mod dispatch_queue;
mod doorbell;
mod event_loops;
mod lock_expiry;
mod mailbox;
mod prefetch;
mod server;
mod stream;
pub mod wire;

use serde::{Deserialize, Serialize};
use waterline_types::Result;

pub use self::backend_link::{BackendLink, BackendMessage, QueueHandle};
pub use self::call::Call;
pub use self::connection::{Connection, block_on};
pub use self::deferred_commits::DeferredCommitGuard;
pub use self::dispatch_queue::MAX_QUEUED_DISPATCH_COUNT;
pub use self::event_loops::{EventLoops, get_loop_index};
pub use self::prefetch::get_monotonic_ns;
pub use self::server::{Gateway, run};
use crate::request::Request;

const HEADER_BYTES: usize = size_of::<u32>();
/// The row cache, the mailbox, the doorbells' memory and each one's event.
const MAX_SHARED_FILE_COUNT: usize = 3 + MAX_LOOP_COUNT;
const MAX_LOOP_COUNT: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant)]
enum Message {
    /// Has exactly one reply.
    Execute(Request),
    /// Makes the running request fail with `Canceled`, unless it has finished or its commit was submitted.
    Cancel,
    /// Is not sent as a frame, so that it need not wake the gateway: see `Mailbox::signal_end_of_reads`.
    EndReads,
    WaitForDeferredCommits,
    Backend(dispatch::BackendEvent),
}

fn encode_frame(output: &mut Vec<u8>, payload: &impl Serialize) -> Result<()> {
    output.clear();
    output.extend([0; HEADER_BYTES]);
    postcard::to_io(payload, &mut *output)?;
    output.resize(output.len().next_multiple_of(crate::shared_memory::WORD_BYTES), 0);
    let length = u32::try_from(output.len() - HEADER_BYTES)
        .map_err(|_| waterline_types::error!(LimitExceeded, "message of {} bytes is too large", output.len()))?;
    output[..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(())
}

/// Returns the payload of the frame at the start of `input`, if it is complete.
fn get_payload(input: &[u8]) -> Option<&[u8]> {
    let (header, rest) = input.split_first_chunk()?;
    rest.get(..u32::from_le_bytes(*header) as usize)
}
