//! A listener for protocols that other libraries speak, such as HTTP and gRPC, under the cluster's TLS rule.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use waterline_types::{Result, error};

use super::handshake::HANDSHAKE_TIMEOUT;
use super::tls_files::{create_tls_reloader, load_tls};
use crate::config::TlsConfig;
use crate::reloader::Reloader;

const MAX_PENDING_HANDSHAKE_COUNT: usize = 1024;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub type AcceptedStream = Either<TcpStream, TlsStream<TcpStream>>;

pub struct StreamListener {
    socket: TcpListener,
    acceptor: Option<Reloader<TlsAcceptor>>,
    handshakes: FuturesUnordered<BoxFuture<'static, Option<(AcceptedStream, SocketAddr)>>>,
}

impl From<TcpListener> for StreamListener {
    fn from(socket: TcpListener) -> Self {
        Self { socket, acceptor: None, handshakes: FuturesUnordered::new() }
    }
}

impl StreamListener {
    /// Refuses an address beyond loopback without `tls`. `alpn_protocol` is `http/1.1` or `h2`.
    pub async fn bind(address: &str, tls: Option<&TlsConfig>, alpn_protocol: &str) -> Result<Self> {
        let socket = TcpListener::bind(address).await.map_err(|cause| error!(Io, "cannot bind {address}: {cause}"))?;
        if tls.is_none() && !socket.local_addr()?.ip().is_loopback() {
            return Err(error!(InvalidInput, "{address} is not a loopback address, so it requires TLS"));
        }
        let alpn_protocol = alpn_protocol.as_bytes().to_vec();
        let create_reloader = |files: TlsConfig| {
            create_tls_reloader(files, move |files| -> Result<_> {
                let mut config = (**load_tls(files)?.1.config()).clone();
                config.alpn_protocols = vec![alpn_protocol.clone()];
                Ok(TlsAcceptor::from(Arc::new(config)))
            })
        };
        let acceptor = tls.cloned().map(create_reloader).transpose()?;
        Ok(Self { acceptor, ..socket.into() })
    }

    pub fn get_local_address(&self) -> std::io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the next connection that has completed its TLS handshake, if any is required. Cancel safe.
    pub async fn accept_stream(&mut self) -> (AcceptedStream, SocketAddr) {
        loop {
            let accepted = tokio::select! {
                accepted = self.socket.accept(), if self.handshakes.len() < MAX_PENDING_HANDSHAKE_COUNT => accepted,
                Some(finished) = self.handshakes.next() => match finished {
                    Some(connection) => return connection,
                    None => continue,
                },
            };
            let accepted = accepted.and_then(|connection| connection.0.set_nodelay(true).map(|()| connection));
            match (accepted, &self.acceptor) {
                (Ok((socket, peer)), None) => return (Either::Left(socket), peer),
                (Ok((socket, peer)), Some(acceptor)) => {
                    let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.get_current().accept(socket));
                    let finish = async move { Some((Either::Right(handshake.await.ok()?.ok()?), peer)) };
                    self.handshakes.push(Box::pin(finish));
                }
                (Err(cause), _) => {
                    tracing::warn!(%cause, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            }
        }
    }
}
