//! Fails a login unless the server's first message is an error or `AuthenticationSASL`, as libpq's `require_auth` does.
//!
//! `tokio_postgres` would send the password in clear text to whoever has taken the node's address. TLS does not prevent
//! that, since any certificate of the authority is accepted.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::TryFutureExt;
use futures::future::MapOk;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_postgres::tls::{ChannelBinding, TlsConnect, TlsStream};

pub struct ScramOnlyStream<S> {
    stream: S,
    /// The type, the length and the authentication method of the first message.
    header: Vec<u8>,
}

impl<S> ScramOnlyStream<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, header: Vec::new() }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ScramOnlyStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (start, missing_count) = (buffer.filled().len(), 9 - self.header.len());
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.header.extend(buffer.filled()[start..].iter().take(missing_count));
        Poll::Ready(match self.header[..] {
            [b'E', ..] | [b'R', _, _, _, _, 0, 0, 0, 10] => Ok(()),
            [_, _, _, _, _, _, _, _, _] => Err(io::Error::other("the server did not request SCRAM authentication")),
            _ => Ok(()),
        })
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ScramOnlyStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<S: TlsStream + Unpin> TlsStream for ScramOnlyStream<S> {
    fn channel_binding(&self) -> ChannelBinding {
        self.stream.channel_binding()
    }
}

/// Applies [`ScramOnlyStream`] to the decrypted stream.
pub struct ScramOnlyConnector<T>(pub T);

impl<S, T: TlsConnect<S>> TlsConnect<S> for ScramOnlyConnector<T> {
    type Error = T::Error;
    type Future = MapOk<T::Future, fn(T::Stream) -> Self::Stream>;
    type Stream = ScramOnlyStream<T::Stream>;

    fn connect(self, stream: S) -> Self::Future {
        self.0.connect(stream).map_ok(ScramOnlyStream::new)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn stream_accepts_only_scram_or_an_error() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (message_type, method, is_accepted) in
            [(b'R', 10, true), (b'E', 3, true), (b'R', 3, false), (b'R', 0, false)]
        {
            let socket = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            listener.accept().await.unwrap().0.write_all(&[message_type, 0, 0, 0, 8, 0, 0, 0, method]).await.unwrap();
            let result = ScramOnlyStream::new(socket).read_exact(&mut [0; 9]).await;
            assert_eq!(result.is_ok(), is_accepted, "message type {message_type}, method {method}");
        }
    }
}
