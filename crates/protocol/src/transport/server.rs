//! The accepting side of a connection.

use std::marker::PhantomData;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::DuplexStream;
use tokio::net::{TcpListener, TcpStream};
use waterline_types::versions::get_supported_versions;
use waterline_types::{Error, Result, error};

use super::frame::{FlushPolicy, FrameReader, MAX_FRAME_BYTES, OutputQueue};
use super::handshake::{HANDSHAKE_TIMEOUT, Stream};
use super::{Service, Transport};

/// The request id of a message that expects no reply.
pub(super) const ONE_WAY_ID: u64 = 0;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// No request is read while more than this waits for a caller that does not read its replies.
pub const MAX_QUEUED_REPLY_BYTES: usize = 8 << 20;

pub struct UntypedResponder {
    output: Weak<OutputQueue>,
    request_id: u64,
    connection_version: u32,
}

impl UntypedResponder {
    pub fn decode<Q: DeserializeOwned, R>(self, payload: &[u8]) -> Result<(Q, Responder<R>)> {
        Ok((postcard::from_bytes(payload)?, Responder { inner: self, reply_type: PhantomData }))
    }

    /// Returns the connection's queue, if the reply is in it.
    fn send<R: Serialize>(
        &mut self,
        result: Result<R>,
        shared_buffers: &[Bytes],
        flush_policy: FlushPolicy,
    ) -> Option<Arc<OutputQueue>> {
        let request_id = std::mem::replace(&mut self.request_id, ONE_WAY_ID);
        let output = self.output.upgrade().filter(|_| request_id != ONE_WAY_ID)?;
        if let Err(error) = output.push_shared_frame(&(request_id, result), shared_buffers, flush_policy) {
            output.push_frame(&(request_id, Err::<(), _>(error)), flush_policy).expect("an error fits in a frame");
        }
        Some(output)
    }
}

impl Drop for UntypedResponder {
    fn drop(&mut self) {
        if self.request_id != ONE_WAY_ID {
            self.send::<()>(Err(error!(Unavailable, "the node dropped the request")), &[], FlushPolicy::Normal);
        }
    }
}

/// Holds replies until it is dropped, so that those of one connection leave in one packet.
#[derive(Default)]
pub struct ReplyBatch(Vec<Arc<OutputQueue>>);

impl ReplyBatch {
    pub fn add_reply<R: Serialize>(&mut self, mut responder: Responder<R>, result: Result<R>) {
        self.0.extend(responder.inner.send(result, &[], FlushPolicy::Deferred));
    }

    /// For replies that cannot exceed the size of a frame. Consecutive ones on a connection take its lock once.
    pub fn add_small_replies<R: Serialize>(&mut self, replies: impl Iterator<Item = (Responder<R>, Result<R>)>) {
        let mut replies = replies.filter(|(responder, _)| responder.inner.request_id != ONE_WAY_ID).peekable();
        while let Some((responder, _)) = replies.peek() {
            let Some(output) = responder.inner.output.upgrade() else {
                replies.next();
                continue;
            };
            output.defer_frames(std::iter::from_fn(|| {
                let (mut responder, result) =
                    replies.next_if(|(responder, _)| responder.inner.output.as_ptr() == Arc::as_ptr(&output))?;
                Some((std::mem::replace(&mut responder.inner.request_id, ONE_WAY_ID), result))
            }));
            self.0.push(output);
        }
    }
}

impl Drop for ReplyBatch {
    fn drop(&mut self) {
        self.0.iter().for_each(|output| output.flush_deferred_frames());
    }
}

/// Sends the reply to one request, from any thread and without blocking. Dropping it replies `Unavailable`.
pub struct Responder<R> {
    inner: UntypedResponder,
    reply_type: PhantomData<fn(R)>,
}

impl<R: Serialize> Responder<R> {
    pub fn send(mut self, result: Result<R>) {
        self.inner.send(result, &[], FlushPolicy::Normal);
    }

    /// As [`Self::send`], without a copy of the large ones of `shared_buffers`, which are fields of `reply`.
    pub fn send_shared(mut self, reply: &R, shared_buffers: &[Bytes]) {
        self.inner.send(Ok(reply), shared_buffers, FlushPolicy::Normal);
    }

    /// The same for [`Self::send_partial`].
    pub fn send_shared_partial(&self, reply: &R, shared_buffers: &[Bytes]) -> Result<()> {
        self.push_partial(reply, shared_buffers, FlushPolicy::Normal)
    }

    /// Sends one of the replies to a [`Peer::call_stream`](super::Peer::call_stream). [`Self::send`] sends the last.
    pub fn send_partial(&self, reply: &R) -> Result<()> {
        self.push_partial(reply, &[], FlushPolicy::Normal)
    }

    /// As [`Self::send_partial`], but costs no packet: `reply` waits for the connection's next reply, and precedes it.
    pub fn defer_partial(&self, reply: &R) -> Result<()> {
        self.push_partial(reply, &[], FlushPolicy::Deferred)
    }

    fn push_partial(&self, reply: &R, shared_buffers: &[Bytes], flush_policy: FlushPolicy) -> Result<()> {
        let output = self.inner.output.upgrade().ok_or_else(|| error!(Unavailable, "connection closed"))?;
        output.push_shared_frame(&(self.inner.request_id, Ok::<_, Error>(reply)), shared_buffers, flush_policy)
    }

    pub fn get_queue(&self) -> ReplyQueue {
        ReplyQueue(self.inner.output.clone())
    }

    /// Returns the highest version that this build and the caller's both support, which may be above the cluster's.
    pub fn get_connection_version(&self) -> u32 {
        self.inner.connection_version
    }

    pub fn is_disconnected(&self) -> bool {
        self.inner.output.strong_count() == 0
    }
}

/// The unsent replies of one connection.
pub struct ReplyQueue(Weak<OutputQueue>);

impl ReplyQueue {
    /// Returns 0 once the connection is closed.
    pub fn get_byte_count(&self) -> usize {
        self.0.upgrade().map_or(0, |output| output.get_byte_count())
    }
}

pub struct Listener {
    socket: TcpListener,
    transport: Transport,
}

impl Listener {
    pub async fn bind(transport: &Transport, address: &str) -> Result<Self> {
        let socket =
            TcpListener::bind(address).await.map_err(|cause| error!(Io, "cannot listen on {address}: {cause}"))?;
        transport.check_address(socket.local_addr()?)?;
        Ok(Self { socket, transport: transport.clone() })
    }

    pub fn get_address(&self) -> Result<SocketAddr> {
        Ok(self.socket.local_addr()?)
    }

    /// Serves until the future is dropped. `handler` runs on the connection's task, in request order, and must not
    /// block: it answers at once or passes the request on.
    pub async fn serve<S: Service>(self, handler: impl Fn(S) + Send + Sync + 'static) {
        let handler = Arc::new(handler);
        let create_handler = || {
            let handler = handler.clone();
            move |request, _| handler(request)
        };
        self.serve_connections(create_handler).await;
    }

    /// As [`Self::serve`], with a handler for each connection. Its second argument is whether the next request has
    /// already arrived, so it can pass on together what the caller wrote together.
    pub async fn serve_connections<S: Service, H: FnMut(S, bool) + Send + 'static>(
        self,
        create_handler: impl Fn() -> H,
    ) {
        let mut connections = tokio::task::JoinSet::new();
        loop {
            match self.socket.accept().await {
                Ok((socket, address)) => {
                    let (transport, handler) = (self.transport.clone(), create_handler());
                    connections.spawn(async move {
                        let result = serve_connection(&transport, socket, handler).await;
                        tracing::debug!(%address, ?result, "connection ended");
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }
}

async fn serve_connection<S: Service>(
    transport: &Transport,
    socket: TcpStream,
    handler: impl FnMut(S, bool),
) -> Result<()> {
    let checked_id = transport.get_history();
    let (stream, reader, version) = tokio::time::timeout(HANDSHAKE_TIMEOUT, transport.accept(socket, S::NAME))
        .await
        .map_err(|_| error!(Unavailable, "handshake timed out"))??;
    serve_frames(stream, reader, version, handler, || {
        transport.get_history() == checked_id && transport.accepts_version(version)
    })
    .await
}

/// Serves one connection of [`Transport::with_connector`], as [`Listener::serve_connections`] does.
pub async fn serve_stream<S: Service>(stream: DuplexStream, handler: impl FnMut(S, bool)) -> Result<()> {
    serve_frames(Box::new(stream), FrameReader::default(), get_supported_versions().max, handler, || true).await
}

async fn serve_frames<S: Service>(
    stream: Box<dyn Stream>,
    mut reader: FrameReader,
    connection_version: u32,
    mut handler: impl FnMut(S, bool),
    is_handshake_current: impl Fn() -> bool,
) -> Result<()> {
    let (mut input, output_stream) = tokio::io::split(stream);
    let output = Arc::new(OutputQueue::default());
    let read_requests = async {
        loop {
            output.wait_for_capacity(MAX_QUEUED_REPLY_BYTES).await;
            let frame = reader.read_frame(&mut input, MAX_FRAME_BYTES).await?;
            if !is_handshake_current() {
                return Err(error!(Unavailable, "the handshake predates the node's cluster id, timeline or version"));
            }
            let ((request_id, name_hash), payload) = postcard::take_from_bytes(&frame)?;
            let responder = UntypedResponder { output: Arc::downgrade(&output), request_id, connection_version };
            handler(S::decode_request(name_hash, payload, responder)?, reader.has_buffered_frame());
        }
    };
    tokio::select! {
        biased;
        result = read_requests => result,
        result = output.run_writer(output_stream, false) => result,
    }
}
