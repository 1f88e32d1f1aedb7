//! A client's connection.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio_rustls::rustls::SupportedCipherSuite;
use tokio_rustls::server::TlsStream;
use waterline_ipc::sessions::LoginSettings;

/// How long a client has to accept the last message of its connection.
pub(super) const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// TLS buffers what the socket does not accept at once, so a write must be followed by a flush.
pub enum ClientStream {
    Tcp(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

pub(super) struct ConnectionInfo {
    pub client_address: SocketAddr,
    pub server_address: SocketAddr,
    pub cipher_suite: Option<SupportedCipherSuite>,
    pub protocol_version: u32,
}

impl ClientStream {
    pub fn get_socket(&mut self) -> &mut TcpStream {
        match self {
            Self::Tcp(socket) => socket,
            Self::Tls(stream) => stream.get_mut().0,
        }
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes).await?;
        self.flush().await
    }

    /// Sends `last_message` unless the client has left or does not read, and ends the output.
    pub async fn close_with(&mut self, last_message: &[u8]) {
        let close = async {
            self.write_all(last_message).await?;
            self.shutdown().await
        };
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, close).await;
    }

    pub(super) fn describe_connection(
        &mut self,
        client_address: SocketAddr,
        protocol_version: u32,
    ) -> io::Result<ConnectionInfo> {
        let cipher_suite = match self {
            Self::Tcp(_) => None,
            Self::Tls(stream) => stream.get_ref().1.negotiated_cipher_suite(),
        };
        Ok(ConnectionInfo {
            client_address,
            server_address: self.get_socket().local_addr()?,
            cipher_suite,
            protocol_version,
        })
    }

    /// Makes the threads of `runtime` poll the socket.
    pub(super) fn move_to_runtime(&mut self, runtime: &Handle) -> io::Result<()> {
        let socket = self.get_socket();
        let _guard = runtime.enter();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    pub(super) fn configure_keepalive(&mut self, settings: &LoginSettings) -> io::Result<()> {
        let mut keepalive = TcpKeepalive::new();
        if settings.keepalive_idle_seconds > 0 {
            keepalive = keepalive.with_time(Duration::from_secs(settings.keepalive_idle_seconds.into()));
        }
        if settings.keepalive_interval_seconds > 0 {
            keepalive = keepalive.with_interval(Duration::from_secs(settings.keepalive_interval_seconds.into()));
        }
        if settings.keepalive_count > 0 {
            keepalive = keepalive.with_retries(settings.keepalive_count);
        }
        let socket = SockRef::from(&*self.get_socket());
        socket.set_tcp_keepalive(&keepalive)?;
        socket.set_tcp_user_timeout(Some(Duration::from_millis(settings.user_timeout_ms.into())))
    }
}

macro_rules! delegate {
    ($stream:ident.$method:ident($($argument:expr),*)) => {
        match $stream.get_mut() {
            Self::Tcp(stream) => Pin::new(stream).$method($($argument),*),
            Self::Tls(stream) => Pin::new(stream).$method($($argument),*),
        }
    };
}

impl AsyncRead for ClientStream {
    #[inline]
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        delegate!(self.poll_read(context, buffer))
    }
}

impl AsyncWrite for ClientStream {
    #[inline]
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        delegate!(self.poll_write(context, bytes))
    }

    #[inline]
    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        delegate!(self.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        delegate!(self.poll_shutdown(context))
    }
}
