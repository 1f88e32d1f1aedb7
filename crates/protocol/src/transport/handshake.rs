//! Connection set-up: TLS, the protocol version, authentication and the cluster id.
//!
//! The caller sends the versions that its build supports, and the reply is the highest that both builds support. A
//! connection serves requests only while that is at least the cluster version. Both frames may gain trailing fields.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use waterline_types::versions::{VersionRange, get_supported_versions};
use waterline_types::{ClusterId, ClusterVersion, Error, ErrorKind, HistoryId, Result, error};

use super::frame::{FrameReader, encode_frame};
use super::tls_files::{create_tls_reloader, load_tls};
use crate::config::{RequestBatching, Secret};
use crate::reloader::Reloader;
use crate::{ClusterConfig, NodeConfig};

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

#[derive(Default)]
struct VersionState {
    /// 0 until it is set.
    cluster_version: AtomicU32,
    /// Why a node refused this build, unless a connection has succeeded since.
    refusal: Mutex<Option<String>>,
}

#[derive(Clone)]
enum SecretSource {
    Config(Arc<ClusterConfig>),
    Fixed(Secret),
}

impl SecretSource {
    fn get_secret(&self) -> Secret {
        match self {
            Self::Config(config) => config.with_current(|config| config.credentials.cluster_secret.clone()),
            Self::Fixed(secret) => secret.clone(),
        }
    }

    fn accepts_secret(&self, candidate: &str) -> bool {
        match self {
            Self::Config(config) => config.with_current(|config| {
                config.credentials.iter_cluster_secrets().any(|secret| secret.matches(candidate))
            }),
            Self::Fixed(secret) => secret.matches(candidate),
        }
    }
}

/// The credentials with which a process makes and accepts connections.
#[derive(Clone)]
pub struct Transport {
    secrets: SecretSource,
    tls: Option<Arc<Reloader<(TlsConnector, TlsAcceptor)>>>,
    request_batching: RequestBatching,
    connector: Option<Connector>,
    /// Shared by clones.
    history: Arc<BoundHistory>,
    versions: Arc<VersionState>,
}

impl Transport {
    pub fn new(config: &ClusterConfig) -> Result<Self> {
        let tls = config.tls.clone().map(|files| create_tls_reloader(files, load_tls)).transpose()?.map(Arc::new);
        Ok(Self {
            secrets: SecretSource::Config(Arc::new(config.clone())),
            tls,
            request_batching: config.settings.request_batching,
            connector: None,
            history: Arc::default(),
            versions: Arc::default(),
        })
    }

    /// Returns a transport that is restricted to loopback.
    pub fn without_tls(secret: Secret) -> Self {
        Self {
            secrets: SecretSource::Fixed(secret),
            tls: None,
            request_batching: RequestBatching::Remote,
            connector: None,
            history: Arc::default(),
            versions: Arc::default(),
        }
    }

    /// Returns a transport for a simulated network. `connect` maps an address to a stream whose other end is passed to
    /// [`serve_stream`](super::serve_stream), so there is no handshake.
    pub fn with_connector(connect: impl Fn(&str) -> DuplexStream + Send + Sync + 'static) -> Self {
        Self {
            secrets: SecretSource::Fixed(Secret::generate()),
            tls: None,
            request_batching: RequestBatching::Remote,
            connector: Some(Arc::new(connect)),
            history: Arc::default(),
            versions: Arc::default(),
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

    /// Refuses the callers whose builds predate `version` from now on, also on open connections.
    pub fn set_cluster_version(&self, version: ClusterVersion) {
        // A store would invalidate the cache line that every request reads.
        if version.0 > self.get_cluster_version() {
            self.versions.cluster_version.store(version.0, Ordering::Relaxed);
        }
    }

    pub(super) fn accepts_version(&self, connection_version: u32) -> bool {
        connection_version >= self.get_cluster_version()
    }

    fn get_cluster_version(&self) -> u32 {
        self.versions.cluster_version.load(Ordering::Relaxed)
    }

    /// Returns why a node refused this build's versions, unless a connection has succeeded since.
    pub fn get_version_refusal(&self) -> Option<String> {
        self.versions.refusal.lock().clone()
    }

    /// Returns the nodes in the current version of the configuration file.
    pub fn list_nodes(&self) -> Arc<[NodeConfig]> {
        match &self.secrets {
            SecretSource::Config(config) => config.with_current(|config| config.nodes[..].into()),
            SecretSource::Fixed(_) => Arc::default(),
        }
    }

    fn get_tls(&self) -> Option<Arc<(TlsConnector, TlsAcceptor)>> {
        self.tls.as_ref().map(|tls| tls.get_current())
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

    /// Also returns the connection's version.
    pub(super) async fn connect(&self, address: &str, service: &str) -> Result<(Box<dyn Stream>, FrameReader, u32)> {
        if let Some(connect) = &self.connector {
            return Ok((Box::new(connect(address)), FrameReader::default(), get_supported_versions().max));
        }
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        self.check_address(socket.peer_addr()?)?;
        let mut stream: Box<dyn Stream> = match self.get_tls().as_deref() {
            Some((connector, _)) => {
                let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
                let name = ServerName::try_from(host).map_err(|cause| error!(InvalidInput, "{host}: {cause}"))?;
                Box::new(connector.connect(name.to_owned(), socket).await?)
            }
            None => Box::new(socket),
        };
        let hello = (MAGIC, get_supported_versions(), service, self.secrets.get_secret().0, self.get_history());
        write_frame(&mut stream, &hello).await?;
        let mut reader = FrameReader::default();
        match postcard::from_bytes::<Result<u32>>(&reader.read_frame(&mut stream, MAX_HANDSHAKE_BYTES).await?)? {
            Ok(version) => {
                *self.versions.refusal.lock() = None;
                Ok((stream, reader, version))
            }
            // Callers treat it like a wrong secret: they try the other nodes, and fail at once if all refuse.
            Err(error) if error.kind == ErrorKind::Unsupported => {
                *self.versions.refusal.lock() = Some(format!("{address}: {error}"));
                Err(Error::new(ErrorKind::Unauthorized, error.message))
            }
            Err(error) => Err(error),
        }
    }

    /// Also returns the connection's version.
    pub(super) async fn accept(&self, socket: TcpStream, service: &str) -> Result<(Box<dyn Stream>, FrameReader, u32)> {
        socket.set_nodelay(true)?;
        let mut stream: Box<dyn Stream> = match self.get_tls().as_deref() {
            Some((_, acceptor)) => Box::new(acceptor.accept(socket).await?),
            None => Box::new(socket),
        };
        let mut reader = FrameReader::default();
        let result = self.check_hello(&reader.read_frame(&mut stream, MAX_HANDSHAKE_BYTES).await?, service);
        write_frame(&mut stream, &result).await?;
        result.map(|version| (stream, reader, version))
    }

    fn negotiate_version(&self, caller_versions: VersionRange) -> Result<u32> {
        let own_versions = get_supported_versions();
        let Some(version) = own_versions.find_highest_common_version(caller_versions) else {
            let age = if caller_versions.min < own_versions.min { "old" } else { "new" };
            return Err(error!(
                Unsupported,
                "the caller's build is too {age}: it supports protocol {caller_versions}, and the node {own_versions}"
            ));
        };
        if !self.accepts_version(version) {
            let cluster_version = self.get_cluster_version();
            return Err(error!(
                Unsupported,
                "the caller's build is too old: it supports protocol {caller_versions}, and the cluster has version \
                 {cluster_version}"
            ));
        }
        Ok(version)
    }

    fn check_hello(&self, hello: &[u8], service: &str) -> Result<u32> {
        let (caller_versions, rest) = decode_caller_versions(hello)?;
        let version = self.negotiate_version(caller_versions)?;
        let (requested_service, secret, caller_id) = postcard::from_bytes::<(&str, &str, Option<HistoryId>)>(rest)?;
        if !self.secrets.accepts_secret(secret) {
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
        Ok(version)
    }
}

/// Also returns the rest of `hello`. Formats 1 to 3 send one version instead of a range.
fn decode_caller_versions(hello: &[u8]) -> Result<(VersionRange, &[u8])> {
    let fields =
        hello.strip_prefix(&MAGIC).ok_or_else(|| error!(InvalidInput, "the caller is no Waterline process"))?;
    let (min, rest) = postcard::take_from_bytes(fields)?;
    let has_range = min >= ClusterVersion::FIRST.0 && !rest.is_empty();
    let (max, rest) = if has_range { postcard::take_from_bytes(rest)? } else { (min, rest) };
    Ok((VersionRange { min, max }, rest))
}

pub fn is_loopback_address(address: &str) -> bool {
    address.parse().is_ok_and(|address: std::net::SocketAddr| address.ip().is_loopback())
}

async fn write_frame(stream: &mut Box<dyn Stream>, payload: &impl Serialize) -> Result<()> {
    let frame = encode_frame(payload)?;
    stream.write_all(&frame).await?;
    Ok(stream.flush().await?)
}
