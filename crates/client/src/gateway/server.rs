//! The serving side of the gateway: one task and one [`Channel`] per connection.

use std::sync::Arc;

use tokio::net::UnixListener;
use tokio::runtime::{Builder, Handle};
use waterline_protocol::NodeContext;
use waterline_protocol::priority::raise_thread_priority;
use waterline_types::{Result, error};

use super::Message;
use super::stream::{Dispatcher, MessageStream};
use crate::request::{Reply, Request};
use crate::{Channel, Client, Storage};

const CORES_PER_REQUEST_THREAD: usize = 8;
/// The row cache and the caches of column files each get this share of the node's memory budget.
const CACHE_DIVISOR: u64 = 4;
const ACCEPT_RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);

/// Serves `listener` on its own threads, in whose runtime it calls `on_connect`. Returns only
/// if the configuration is invalid.
pub fn run(
    context: &NodeContext,
    listener: std::os::unix::net::UnixListener,
    on_connect: impl FnOnce(Client),
) -> Result<()> {
    let core_count = std::thread::available_parallelism()?.get();
    let thread_count = core_count.div_ceil(CORES_PER_REQUEST_THREAD);
    let runtime = Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name("gateway")
        .on_thread_start(raise_thread_priority)
        .enable_all()
        .build()?;
    let scan_runtime = Builder::new_multi_thread().thread_name("gateway-scan").enable_all().build()?;
    listener.set_nonblocking(true)?;
    runtime.block_on(async {
        let client = connect_client(context).await?;
        on_connect(client.clone());
        let (listener, dispatcher) = (UnixListener::from_std(listener)?, Arc::new(Dispatcher::new()?));
        let mut dispatch_task = tokio::spawn(dispatcher.clone().dispatch_rings());
        let row_cache_file = &client.0.row_cache.as_ref().expect("the gateway has a row cache").file;
        loop {
            let accepted = tokio::select! {
                accepted = listener.accept() => accepted,
                result = &mut dispatch_task => {
                    return result.map_err(|cause| error!(Internal, "the gateway failed: {cause}"))?;
                }
            };
            match accepted.map(|(socket, _)| MessageStream::open(&dispatcher, socket, row_cache_file)) {
                Ok(Ok(stream)) => {
                    tokio::spawn(serve_connection(client.clone(), scan_runtime.handle().clone(), stream));
                }
                // Usually the client has given up. A delay here would make the next one give up too.
                Ok(Err(error)) => tracing::warn!(%error, "cannot set up a gateway connection"),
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

async fn serve_connection(client: Client, scan_runtime: Handle, mut stream: MessageStream) -> Result<()> {
    let mut channel = Channel::new(client, scan_runtime);
    channel.pid = stream.client_pid;
    loop {
        match stream.read_message().await? {
            Message::Execute(request) => {
                let reply = execute_until_canceled(&mut channel, request, &mut stream).await;
                stream.write_message(&reply).await?;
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
