//! The calling side of a connection.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;
use waterline_types::{Error, ErrorKind, HistoryId, NodeName, Result, error};

use super::frame::{FlushPolicy, MAX_FRAME_BYTES, OutputQueue};
use super::handshake::HANDSHAKE_TIMEOUT;
use super::reply_backlog::deliver_paced_frame;
use super::server::ONE_WAY_ID;
use super::{Call, Service, Transport};

/// Requests fail while this many bytes wait for a peer that does not read.
const MAX_QUEUED_BYTES: usize = 128 * 1024 * 1024;

/// A handle to one remote listener. It connects on first use, and again on the first use after a failure.
///
/// A call is never resent. `Unavailable` means that the request may or may not have been executed.
pub struct Peer<S> {
    transport: Transport,
    address: Arc<str>,
    /// If set, each connection goes to the address that the configuration file has for this node by then.
    node_name: Option<NodeName>,
    is_paced: bool,
    runtime: tokio::runtime::Handle,
    connection: Mutex<Option<(Arc<Connection>, AbortHandle)>>,
    service: PhantomData<fn(S)>,
}

#[derive(Default)]
struct Connection {
    output: OutputQueue,
    calls: Mutex<PendingCalls>,
    /// That of the transport when the connection was opened.
    history: Option<HistoryId>,
    /// Set by the handshake.
    version: OnceLock<u32>,
}

/// The fixed hasher makes calls fail in a reproducible order.
#[derive(Default)]
struct PendingCalls {
    last_id: u64,
    senders: HashMap<u64, oneshot::Sender<Bytes>, FixedState>,
    stream_senders: HashMap<u64, mpsc::UnboundedSender<Bytes>, FixedState>,
    failure: Option<Error>,
}

impl Connection {
    /// `register` receives the request's id before the request is queued.
    fn register_call(&self, register: impl FnOnce(&mut PendingCalls, u64)) -> Result<u64> {
        let mut calls = self.calls.lock();
        calls.failure.clone().map_or(Ok(()), Err)?;
        calls.last_id += 1;
        let request_id = calls.last_id;
        register(&mut calls, request_id);
        Ok(request_id)
    }

    fn deliver_reply(&self, request_id: u64, reply: Bytes) {
        let mut calls = self.calls.lock();
        if let Some(sender) = calls.senders.remove(&request_id) {
            drop(calls);
            let _ = sender.send(reply);
        } else if let Some(sender) = calls.stream_senders.get(&request_id) {
            let _ = sender.send(reply);
        }
    }

    fn get_failure(&self) -> Error {
        self.calls.lock().failure.clone().expect("set before senders are dropped")
    }
}

/// The replies to one request. There is no flow control, so the request must bound them, and a reply must say when it
/// is the last.
pub struct ReplyStream<R> {
    connection: Arc<Connection>,
    request_id: u64,
    receiver: mpsc::UnboundedReceiver<Bytes>,
    reply_type: PhantomData<fn() -> R>,
}

impl<R: DeserializeOwned> ReplyStream<R> {
    /// Cancel safe.
    pub async fn receive_reply(&mut self) -> Result<R> {
        postcard::from_bytes(&self.receiver.recv().await.ok_or_else(|| self.connection.get_failure())?)?
    }

    /// Returns a reply that has already arrived.
    pub fn try_receive_reply(&mut self) -> Result<Option<R>> {
        let Ok(reply) = self.receiver.try_recv() else { return Ok(None) };
        postcard::from_bytes::<Result<R>>(&reply)?.map(Some)
    }
}

impl<R> Drop for ReplyStream<R> {
    fn drop(&mut self) {
        self.connection.calls.lock().stream_senders.remove(&self.request_id);
    }
}

/// Unregisters a call that is dropped before its reply.
struct PendingCall {
    connection: Arc<Connection>,
    request_id: u64,
    receiver: oneshot::Receiver<Bytes>,
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        if !self.receiver.is_terminated() {
            self.connection.calls.lock().senders.remove(&self.request_id);
        }
    }
}

impl<S: Service> Peer<S> {
    /// Must be called inside a Tokio runtime, which then drives the connection. Any thread may use the peer.
    pub fn new(transport: &Transport, address: &str) -> Self {
        Self {
            transport: transport.clone(),
            address: address.into(),
            node_name: None,
            is_paced: false,
            runtime: tokio::runtime::Handle::current(),
            connection: Mutex::default(),
            service: PhantomData,
        }
    }

    /// Follows the node to a new address. `address` is used while the configuration file does not list `name`.
    pub fn for_node(transport: &Transport, name: &NodeName, address: &str) -> Self {
        let mut peer = Self::new(transport, address);
        peer.node_name = Some(name.clone());
        peer
    }

    /// Makes large replies obey [`set_reply_backlog_limit`](super::set_reply_backlog_limit).
    #[must_use]
    pub fn enable_pacing(mut self) -> Self {
        self.is_paced = true;
        self
    }

    /// Returns the address that the peer was created with.
    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Returns the highest version that both builds support, while a connection is established.
    pub fn get_connection_version(&self) -> Option<u32> {
        let current = self.connection.lock();
        let (connection, _) = current.as_ref().filter(|(connection, _)| connection.calls.lock().failure.is_none())?;
        connection.version.get().copied()
    }

    /// Queues `request` at once, before the returned future is polled. The future has no timeout.
    pub fn call<C: Call<S>>(&self, request: &C) -> impl Future<Output = Result<C::Reply>> + Send + use<S, C> {
        let pending_call = self.start_call(request);
        async move {
            let mut call = pending_call?;
            match (&mut call.receiver).await {
                Ok(reply) => postcard::from_bytes(&reply)?,
                Err(_) => Err(call.connection.get_failure()),
            }
        }
    }

    pub async fn call_with_timeout<C: Call<S>>(&self, request: &C, timeout: Duration) -> Result<C::Reply> {
        let reply = tokio::time::timeout(timeout, self.call(request)).await;
        reply.map_err(|_| error!(Unavailable, "{} did not reply within {timeout:?}", self.address))?
    }

    /// Queues a request that has several replies.
    pub fn call_stream<C: Call<S>>(&self, request: &C) -> Result<ReplyStream<C::Reply>> {
        let (connection, (sender, receiver)) = (self.get_connection()?, mpsc::unbounded_channel());
        let request_id = connection.register_call(|calls, id| drop(calls.stream_senders.insert(id, sender)))?;
        let stream = ReplyStream { connection, request_id, receiver, reply_type: PhantomData };
        stream.connection.output.push_frame(&(request_id, C::NAME_HASH, request), FlushPolicy::Normal).map(|()| stream)
    }

    /// Queues a request whose reply is not sent. It never waits for a batch, and is lost if the connection fails.
    pub fn send<C: Call<S>>(&self, request: &C) -> Result<()> {
        self.send_with_flush_policy(request, FlushPolicy::Immediate)
    }

    /// As [`Self::send`], without a copy of the large ones of `shared_buffers`, which are fields of `request`.
    pub fn send_shared<C: Call<S>>(&self, request: &C, shared_buffers: &[Bytes]) -> Result<()> {
        let frame = (ONE_WAY_ID, C::NAME_HASH, request);
        self.get_connection()?.output.push_shared_frame(&frame, shared_buffers, FlushPolicy::Immediate)
    }

    pub fn send_with_flush_policy<C: Call<S>>(&self, request: &C, flush_policy: FlushPolicy) -> Result<()> {
        self.get_connection()?.output.push_frame(&(ONE_WAY_ID, C::NAME_HASH, request), flush_policy)
    }

    /// Fails all pending calls and closes the connection. After a partition, a new connection recovers sooner than
    /// the retransmissions of the old one.
    pub fn disconnect(&self) {
        if let Some((_, task)) = self.connection.lock().take() {
            task.abort();
        }
    }

    fn start_call<C: Call<S>>(&self, request: &C) -> Result<PendingCall> {
        let connection = self.get_connection()?;
        let (sender, receiver) = oneshot::channel();
        let request_id = connection.register_call(|calls, id| drop(calls.senders.insert(id, sender)))?;
        let call = PendingCall { connection, request_id, receiver };
        call.connection.output.push_frame(&(request_id, C::NAME_HASH, request), FlushPolicy::Normal)?;
        Ok(call)
    }

    fn get_connection(&self) -> Result<Arc<Connection>> {
        let (mut current, history) = (self.connection.lock(), self.transport.get_history());
        if let Some((_, task)) = current.take_if(|(connection, _)| connection.history != history) {
            task.abort();
        }
        if let Some((connection, _)) = &*current
            && connection.calls.lock().failure.is_none()
        {
            if connection.output.get_byte_count() > MAX_QUEUED_BYTES {
                return Err(error!(Unavailable, "{} is not reading its requests", self.address));
            }
            return Ok(connection.clone());
        }
        let connection = Arc::new(Connection { history, ..Connection::default() });
        let mut task = ConnectionTask { connection: connection.clone(), address: self.address.clone(), cause: None };
        let (transport, node_name, is_paced) = (self.transport.clone(), self.node_name.clone(), self.is_paced);
        let handle = self.runtime.spawn(async move {
            if let Some(name) = node_name
                && let Some(node) = transport.list_nodes().iter().find(|node| node.name == name)
            {
                task.address = node.address.as_str().into();
            }
            task.cause = task.run(&transport, S::NAME, is_paced).await.err();
            drop(task);
        });
        *current = Some((connection.clone(), handle.abort_handle()));
        Ok(connection)
    }
}

impl<S> Drop for Peer<S> {
    fn drop(&mut self) {
        if let Some((_, task)) = self.connection.get_mut() {
            task.abort();
        }
    }
}

/// Fails the pending calls when it ends or is aborted.
struct ConnectionTask {
    connection: Arc<Connection>,
    address: Arc<str>,
    cause: Option<Error>,
}

impl ConnectionTask {
    async fn run(&self, transport: &Transport, service: &str, is_paced: bool) -> Result<()> {
        let (stream, mut reader, version) =
            tokio::time::timeout(HANDSHAKE_TIMEOUT, transport.connect(&self.address, service))
                .await
                .map_err(|_| error!(Unavailable, "handshake timed out"))??;
        self.connection.version.get_or_init(|| version);
        let (mut input, output) = tokio::io::split(stream);
        let read_replies = async {
            loop {
                let frame = reader.read_frame(&mut input, MAX_FRAME_BYTES).await?;
                let (request_id, reply) = postcard::take_from_bytes::<u64>(&frame)?;
                let deliver_reply = |reply| self.connection.deliver_reply(request_id, reply);
                match is_paced {
                    true => deliver_paced_frame(frame.slice_ref(reply), deliver_reply).await,
                    false => deliver_reply(frame.slice_ref(reply)),
                }
            }
        };
        tokio::select! {
            biased;
            result = read_replies => result,
            result = self.connection.output.run_writer(output, transport.should_batch_requests(&self.address)) => result,
        }
    }
}

impl Drop for ConnectionTask {
    fn drop(&mut self) {
        let cause = self.cause.take().unwrap_or_else(|| error!(Unavailable, "connection closed"));
        let kind = if cause.kind == ErrorKind::Unauthorized { cause.kind } else { ErrorKind::Unavailable };
        let mut calls = self.connection.calls.lock();
        calls.failure = Some(Error::new(kind, format!("{}: {cause}", self.address)));
        calls.senders.clear();
        calls.stream_senders.clear();
    }
}
