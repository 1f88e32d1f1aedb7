//! Serves a session with a backend of its own, by copying bytes in both directions.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use super::replication::rewrite_commands;
use super::stream::CLOSE_TIMEOUT;
use super::wire::{ErrorResponse, HEADER_BYTES, READY_FOR_QUERY, put_message};
use super::{Frontend, Login, Session, Signal};
use crate::notifications::Listener;

const BUFFER_BYTES: usize = 16 * 1024;

pub async fn serve_dedicated_session(frontend: Arc<Frontend>, login: Login) {
    let Login { mut stream, input, startup, session, .. } = login;
    let mut startup = Arc::unwrap_or_clone(startup);
    // The client's own options precede this one.
    startup.parameters.push(("waterline.is_pooled".into(), "off".into()));
    // DDL on another node and `waterline verify` also need a database with ALLOW_CONNECTIONS false.
    let mut backend =
        match frontend.start_backend_as(&startup.user, &startup, !startup.is_peer(), Some(session.identity)).await {
            Ok(backend) => backend,
            Err(error) => {
                drop(session);
                return stream.close_with(&error).await;
            }
        };
    session.set_backend(Some(backend.key.pid));
    session.dedicated_backend_key.get_or_init(|| backend.key);
    let mut output = backend.greeting.to_vec();
    session.put_key_data(&mut output);
    put_message(&mut output, b'Z', |output| output.push(b'I'));
    if stream.send_bytes(&output).await.is_err() {
        return;
    }

    let relay = Relay { is_idle: AtomicBool::new(true), drain_request: Notify::new() };
    let (client_reader, client_writer) = tokio::io::split(&mut stream);
    let (backend_reader, mut backend_writer) = backend.socket.split();
    // The session lasts until the backend has exited and released its locks.
    let forward_input = async {
        let _ = relay.forward_input(&session, client_reader, &mut backend_writer, input).await;
        let _ = backend_writer.shutdown().await;
        std::future::pending().await
    };
    let handle_signals = async {
        loop {
            match session.wait_for_signal().await {
                Signal::Cancel => frontend.cancel_statement(backend.key).await,
                // A consumer resumes from its slot on another node.
                Signal::Drain if startup.is_replication => break,
                Signal::Drain => relay.drain_request.notify_one(),
                Signal::Terminate => break,
                Signal::Disconnect => return,
            }
        }
        frontend.terminate_backend(backend.key);
        // The backend's last output ends the session sooner, unless the client does not read it.
        while backend.key.is_running() {
            tokio::time::sleep(CLOSE_TIMEOUT).await;
        }
        tokio::time::sleep(CLOSE_TIMEOUT).await;
    };
    let last_message = tokio::select! {
        result = relay.forward_output(&session, backend_reader, client_writer) => result.unwrap_or_default(),
        () = forward_input => Bytes::new(),
        () = handle_signals => Bytes::new(),
    };
    drop(session);
    stream.close_with(&last_message).await;
}

struct Relay {
    /// The last output was a ReadyForQuery outside of a transaction, and no input that has a reply has followed it.
    is_idle: AtomicBool,
    drain_request: Notify,
}

impl Relay {
    async fn forward_input(
        &self,
        session: &Session,
        mut client: impl AsyncRead + Unpin,
        mut backend: impl AsyncWrite + Unpin,
        mut buffer: BytesMut,
    ) -> io::Result<()> {
        buffer.reserve(BUFFER_BYTES);
        let mut has_early_input = !buffer.is_empty();
        let (mut scanner, mut scanned_bytes) = (MessageScanner::default(), 0);
        while std::mem::take(&mut has_early_input) || client.read_buf(&mut buffer).await? > 0 {
            let mut has_request = false;
            // Between batches PostgreSQL ignores Flush and the messages of COPY.
            scanner.scan_messages(&buffer[scanned_bytes..], |tag| has_request |= !b"Hdcf".contains(&tag));
            if has_request {
                // The input may remove a channel.
                if let Some(listener) = session.listener.get().filter(|_| self.is_idle.load(Ordering::Relaxed)) {
                    listener.wait_for_acknowledged_commits().await;
                    listener.retain_queued_notifications();
                }
                self.is_idle.store(false, Ordering::Relaxed);
            }
            if session.startup.is_replication {
                let messages = rewrite_commands(&mut buffer).map_err(|_| io::ErrorKind::InvalidData)?;
                backend.write_all(&messages).await?;
                buffer.reserve(BUFFER_BYTES);
            } else {
                backend.write_all(&buffer).await?;
                buffer.clear();
            }
            scanned_bytes = buffer.len();
        }
        Ok(())
    }

    /// Returns the message that ends the session, which is empty if the backend ended it.
    async fn forward_output(
        &self,
        session: &Session,
        mut backend: impl AsyncRead + Unpin,
        mut client: impl AsyncWrite + Unpin,
    ) -> io::Result<Bytes> {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        let mut scanner = MessageScanner::default();
        let mut is_draining = false;
        while !(is_draining && self.is_idle.load(Ordering::Relaxed)) {
            buffer.clear();
            let listener = session.listener.get().filter(|_| self.is_idle.load(Ordering::Relaxed));
            tokio::select! {
                Some(listener) = async { listener?.wait_for_output().await; listener } => {
                    if self.is_idle.load(Ordering::Relaxed) {
                        write_notifications(listener, &mut client).await?;
                        client.flush().await?;
                        // After new input the client must first learn the outcome of its transaction.
                        if let (true, Err(error)) = (self.is_idle.load(Ordering::Relaxed), listener.check_error()) {
                            return Ok(error.into());
                        }
                    }
                }
                byte_count = backend.read_buf(&mut buffer) => {
                    if byte_count? == 0 {
                        return Ok(Bytes::new());
                    }
                    let (is_idle, mut output) = (scanner.scan_for_idle_state(&buffer), &buffer[..]);
                    self.is_idle.store(is_idle, Ordering::Relaxed);
                    if let Some(listener) = session.listener.get().filter(|_| is_idle)
                        && let Some(replies) = output.strip_suffix(READY_FOR_QUERY)
                    {
                        listener.wait_for_acknowledged_commits().await;
                        client.write_all(replies).await?;
                        write_notifications(listener, &mut client).await?;
                        output = READY_FOR_QUERY;
                    }
                    client.write_all(output).await?;
                    client.flush().await?;
                }
                () = self.drain_request.notified() => is_draining = true,
            }
        }
        Ok(build_drain_error().into())
    }
}

async fn write_notifications(listener: &Listener, client: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    for chunk in listener.drain_output() {
        client.write_all(&chunk).await?;
    }
    Ok(())
}

/// Returns the error that ends a session after [`Signal::Drain`].
pub fn build_drain_error() -> ErrorResponse {
    ErrorResponse::fatal("57P05", "terminating connection due to idle-session timeout")
        .with_detail("The compute node is shutting down.")
}

/// Follows the message boundaries in one direction of a connection, without buffering any body.
#[derive(Default)]
pub(super) struct MessageScanner {
    header: [u8; HEADER_BYTES],
    header_byte_count: usize,
    remaining_body_bytes: usize,
}

impl MessageScanner {
    /// Calls `observe_tag` for each message that starts in `chunk`.
    fn scan_messages(&mut self, chunk: &[u8], mut observe_tag: impl FnMut(u8)) {
        let mut rest = chunk;
        loop {
            let skipped_bytes = self.remaining_body_bytes.min(rest.len());
            self.remaining_body_bytes -= skipped_bytes;
            let Some((&byte, after_byte)) = rest[skipped_bytes..].split_first() else { break };
            rest = after_byte;
            if self.header_byte_count == 0 {
                observe_tag(byte);
            }
            self.header[self.header_byte_count] = byte;
            self.header_byte_count = (self.header_byte_count + 1) % HEADER_BYTES;
            if self.header_byte_count == 0 {
                let [_, length @ ..] = self.header;
                self.remaining_body_bytes = (u32::from_be_bytes(length) as usize).saturating_sub(length.len());
            }
        }
    }

    /// Returns whether `chunk` of a backend's output ends with a ReadyForQuery outside of a transaction.
    pub fn scan_for_idle_state(&mut self, chunk: &[u8]) -> bool {
        self.scan_messages(chunk, drop);
        self.header_byte_count == 0 && self.remaining_body_bytes == 0 && self.header[0] == b'Z' && chunk.ends_with(b"I")
    }
}
