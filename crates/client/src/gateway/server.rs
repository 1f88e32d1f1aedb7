//! The serving side of the gateway: one task and one [`Channel`] per connection.

use std::io::IoSlice;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;

use bytes::{Buf, BytesMut};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::{Builder, Handle};
use waterline_protocol::NodeContext;
use waterline_types::{Result, error};

use super::{HEADER_BYTES, Message, encode_frame, get_payload};
use crate::request::{Reply, Request};
use crate::{Channel, Client, Storage};

const READ_BYTES: usize = 4096;
const MAX_RETAINED_BYTES: usize = 64 * 1024;
const CORES_PER_REQUEST_THREAD: usize = 8;
/// The row cache and the caches of column files each get this share of the node's memory budget.
const CACHE_DIVISOR: u64 = 4;
const ACCEPT_RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);

/// Serves `listener` on its own threads. Returns only if the configuration is invalid.
pub fn run(context: &NodeContext, listener: std::os::unix::net::UnixListener) -> Result<()> {
    let core_count = std::thread::available_parallelism()?.get();
    let thread_count = core_count.div_ceil(CORES_PER_REQUEST_THREAD);
    let runtime =
        Builder::new_multi_thread().worker_threads(thread_count).thread_name("gateway").enable_all().build()?;
    let scan_runtime = Builder::new_multi_thread().thread_name("gateway-scan").enable_all().build()?;
    listener.set_nonblocking(true)?;
    runtime.block_on(async {
        let client = connect_client(context).await?;
        let listener = UnixListener::from_std(listener)?;
        loop {
            match listener.accept().await {
                Ok((socket, _)) => {
                    drop(tokio::spawn(serve_connection(client.clone(), scan_runtime.handle().clone(), socket)))
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a gateway connection");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            }
        }
    })
}

async fn connect_client(context: &NodeContext) -> Result<Client> {
    let cache_bytes = context.node.memory_budget.as_u64() / CACHE_DIVISOR;
    loop {
        let result =
            Client::connect_with_row_cache(&context.config, &context.node.name, cache_bytes, cache_bytes).await;
        context.status.lock().problem = result.as_ref().err().map(ToString::to_string);
        if !result.as_ref().is_err_and(|error| error.kind == waterline_types::ErrorKind::Unavailable) {
            return result;
        }
    }
}

struct MessageStream {
    socket: UnixStream,
    input: BytesMut,
}

impl MessageStream {
    /// Cancel safe.
    async fn read_message(&mut self) -> Result<Message> {
        loop {
            if let Some(payload) = get_payload(&self.input) {
                let (message, length) = (postcard::from_bytes(payload)?, payload.len());
                self.input.advance(HEADER_BYTES + length);
                if length > MAX_RETAINED_BYTES {
                    self.input = BytesMut::from(&self.input[..]);
                }
                return Ok(message);
            }
            self.input.reserve(READ_BYTES);
            if self.socket.read_buf(&mut self.input).await? == 0 {
                return Err(error!(Unavailable, "connection closed"));
            }
        }
    }
}

/// A new socket has room for one byte, so this does not block.
fn send_row_cache(client: &Client, socket: &UnixStream) -> Result<()> {
    let descriptors = [client.0.row_cache.as_ref().expect("the gateway has a row cache").file.as_fd()];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL).map_err(std::io::Error::from)?;
    Ok(())
}

async fn serve_connection(client: Client, scan_runtime: Handle, socket: UnixStream) -> Result<()> {
    send_row_cache(&client, &socket)?;
    let mut channel = Channel::new(client, scan_runtime);
    let mut stream = MessageStream { socket, input: BytesMut::new() };
    let mut output = Vec::new();
    loop {
        match stream.read_message().await? {
            Message::Execute(request) => {
                encode_frame(&mut output, &execute_until_canceled(&mut channel, request, &mut stream).await)?;
                stream.socket.write_all(&output).await?;
                output.clear();
                output.shrink_to(MAX_RETAINED_BYTES);
            }
            Message::EndReads => channel.end_reads(),
            // The request finished first.
            Message::Cancel => {}
        }
    }
}

/// The only message that can arrive during a request is `Cancel`, and a closed socket cancels too.
async fn execute_until_canceled(channel: &mut Channel, request: Request, stream: &mut MessageStream) -> Result<Reply> {
    let canceled = || Err(error!(Canceled, "the request was canceled"));
    match request {
        Request::Release(_) | Request::Rollback => channel.execute(request).await,
        Request::Commit(request) => {
            let prepared = tokio::select! {
                biased;
                prepared = channel.prepare_commit(request) => prepared?,
                _ = stream.read_message() => return canceled(),
            };
            channel.submit_commit(prepared).await
        }
        _ => tokio::select! {
            biased;
            reply = channel.execute(request) => reply,
            _ = stream.read_message() => canceled(),
        },
    }
}
