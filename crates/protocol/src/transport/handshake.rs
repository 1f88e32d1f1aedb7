//! Connection set-up: TLS, the protocol version, authentication and the cluster id.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde::Serialize;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::{TlsAcceptor, TlsConnector, rustls};
use waterline_types::{ClusterId, Error, HistoryId, Result, error};

use super::frame::{FrameReader, encode_frame};
use super::node_list::NodeList;
use crate::config::{RequestBatching, Secret, TlsConfig};
use crate::{ClusterConfig, NodeConfig};

pub const PROTOCOL_VERSION: u32 = 3;
const MAGIC: [u8; 4] = *b"WTRL";
const MAX_HANDSHAKE_BYTES: usize = 4096;
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

type Connector = Arc<dyn Fn(&str) -> DuplexStream + Send + Sync>;

/// A [`HistoryId`] that every request can read without a lock. `cluster` is 0 until it is set, and then never changes.
#[derive(Default)]
struct BoundHistory {
    cluster: AtomicU64,
    timeline: AtomicU64,
}

/// The credentials with which a process makes and accepts connections.
#[derive(Clone)]
pub struct Transport {
    secret: Secret,
    tls: Option<(TlsConnector, TlsAcceptor)>,
    request_batching: RequestBatching,
    connector: Option<Connector>,
    /// Shared by clones.
    history: Arc<BoundHistory>,
    node_list: Arc<NodeList>,
}

impl Transport {
    pub fn new(config: &ClusterConfig) -> Result<Self> {
        let tls = config.tls.as_ref().map(load_tls).transpose()?;
        Ok(Self {
            secret: config.credentials.cluster_secret.clone(),
            tls,
            request_batching: config.settings.request_batching,
            connector: None,
            history: Arc::default(),
            node_list: Arc::new(NodeList::new(config)),
        })
    }

    /// Returns a transport that is restricted to loopback.
    pub fn without_tls(secret: Secret) -> Self {
        Self {
            secret,
            tls: None,
            request_batching: RequestBatching::Remote,
            connector: None,
            history: Arc::default(),
            node_list: Arc::default(),
        }
    }

    /// Returns a transport for a simulated network. `connect` maps an address to a stream whose other end is passed to
    /// [`serve_stream`](super::serve_stream), so there is no handshake.
    pub fn with_connector(connect: impl Fn(&str) -> DuplexStream + Send + Sync + 'static) -> Self {
        Self {
            secret: Secret::generate(),
            tls: None,
            request_batching: RequestBatching::Remote,
            connector: Some(Arc::new(connect)),
            history: Arc::default(),
            node_list: Arc::default(),
        }
    }

    #[must_use]
    pub fn with_request_batching(self, request_batching: RequestBatching) -> Self {
        Self { request_batching, ..self }
    }

    /// Refuses the processes of other histories from now on. Earlier connections were not checked, so they are replaced.
    /// Only the timeline may differ between two calls.
    pub fn bind_to_history(&self, history: HistoryId) {
        if !self.is_simulated() && self.get_history() != Some(history) {
            self.history.timeline.store(history.timeline, Ordering::Release);
            self.history.cluster.store(history.cluster.0, Ordering::Release);
        }
    }

    /// Returns the nodes in the current version of the configuration file.
    pub fn list_nodes(&self) -> Arc<[NodeConfig]> {
        self.node_list.get_nodes()
    }

    pub(super) fn get_history(&self) -> Option<HistoryId> {
        let cluster = ClusterId(self.history.cluster.load(Ordering::Acquire));
        (cluster.0 != 0).then(|| HistoryId { cluster, timeline: self.history.timeline.load(Ordering::Acquire) })
    }

    pub fn should_batch_requests(&self, address: &str) -> bool {
        match self.request_batching {
            RequestBatching::Always => true,
            RequestBatching::Remote => !is_loopback_address(address),
            RequestBatching::Never => false,
        }
    }

    /// Fails if the secret and the data would cross a network in plain text.
    pub(super) fn check_address(&self, address: std::net::SocketAddr) -> Result<()> {
        if self.tls.is_none() && !address.ip().is_loopback() {
            return Err(error!(InvalidInput, "{address} is not a loopback address, so it requires the [tls] section"));
        }
        Ok(())
    }

    pub(crate) fn is_simulated(&self) -> bool {
        self.connector.is_some()
    }

    pub(super) async fn connect(&self, address: &str, service: &str) -> Result<(Box<dyn Stream>, FrameReader)> {
        if let Some(connect) = &self.connector {
            return Ok((Box::new(connect(address)), FrameReader::default()));
        }
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        self.check_address(socket.peer_addr()?)?;
        let mut stream: Box<dyn Stream> = match &self.tls {
            Some((connector, _)) => {
                let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
                let name = ServerName::try_from(host).map_err(|cause| error!(InvalidInput, "{host}: {cause}"))?;
                Box::new(connector.connect(name.to_owned(), socket).await?)
            }
            None => Box::new(socket),
        };
        write_frame(&mut stream, &(MAGIC, PROTOCOL_VERSION, service, &self.secret.0, self.get_history())).await?;
        let mut reader = FrameReader::default();
        postcard::from_bytes::<Result<()>>(&reader.read_frame(&mut stream, MAX_HANDSHAKE_BYTES).await?)??;
        Ok((stream, reader))
    }

    pub(super) async fn accept(&self, socket: TcpStream, service: &str) -> Result<(Box<dyn Stream>, FrameReader)> {
        socket.set_nodelay(true)?;
        let mut stream: Box<dyn Stream> = match &self.tls {
            Some((_, acceptor)) => Box::new(acceptor.accept(socket).await?),
            None => Box::new(socket),
        };
        let mut reader = FrameReader::default();
        let result = self.check_hello(&reader.read_frame(&mut stream, MAX_HANDSHAKE_BYTES).await?, service);
        write_frame(&mut stream, &result).await?;
        result.map(|()| (stream, reader))
    }

    fn check_hello(&self, hello: &[u8], service: &str) -> Result<()> {
        let ((magic, version), rest) = postcard::take_from_bytes::<([u8; 4], u32)>(hello)?;
        if (magic, version) != (MAGIC, PROTOCOL_VERSION) {
            return Err(error!(Unsupported, "peer has protocol version {version}, expected {PROTOCOL_VERSION}"));
        }
        let (requested_service, secret, caller_id) = postcard::from_bytes::<(&str, &str, Option<HistoryId>)>(rest)?;
        if !self.secret.matches(secret) {
            return Err(error!(Unauthorized, "credentials.cluster_secret does not match"));
        }
        if let Some((own_id, caller_id)) = self.get_history().zip(caller_id).filter(|(own, caller)| own != caller) {
            return Err(error!(
                Unauthorized,
                "the node belongs to {own_id}, and its caller to {caller_id}; check the addresses in the configuration, \
                 and restart any process that was started before a restore or on another timeline"
            ));
        }
        if requested_service != service {
            return Err(error!(InvalidInput, "listener serves {service}, not {requested_service}"));
        }
        Ok(())
    }
}

pub fn is_loopback_address(address: &str) -> bool {
    address.parse().is_ok_and(|address: std::net::SocketAddr| address.ip().is_loopback())
}

async fn write_frame(stream: &mut Box<dyn Stream>, payload: &impl Serialize) -> Result<()> {
    let frame = encode_frame(payload)?;
    stream.write_all(&frame).await?;
    Ok(stream.flush().await?)
}

fn convert_pem_error(path: &Path) -> impl Fn(pem::Error) -> Error {
    move |cause| error!(InvalidInput, "cannot load {}: {cause}", path.display())
}

fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(convert_pem_error(path))
}

pub(super) fn load_tls(config: &TlsConfig) -> Result<(TlsConnector, TlsAcceptor)> {
    let convert_error = |cause: rustls::Error| error!(InvalidInput, "invalid [tls] section: {cause}");
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut roots = rustls::RootCertStore::empty();
    for certificate in load_certificates(&config.ca_certificate)? {
        roots.add(certificate).map_err(convert_error)?;
    }
    let client = rustls::ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .map_err(convert_error)?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let key = PrivateKeyDer::from_pem_file(&config.private_key).map_err(convert_pem_error(&config.private_key))?;
    let server = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .map_err(convert_error)?
        .with_no_client_auth()
        .with_single_cert(load_certificates(&config.certificate)?, key)
        .map_err(convert_error)?;
    Ok((Arc::new(client).into(), Arc::new(server).into()))
}
