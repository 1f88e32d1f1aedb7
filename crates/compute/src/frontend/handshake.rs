//! Takes a new connection through encryption and authentication.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use waterline_ipc::sessions::{LoginCatalog, Role, ScramKeys};
use waterline_protocol::reloader::Reloader;

use super::registry::get_current_time;
use super::scram::{self, Exchange, Verifier};
use super::session::Signal;
use super::startup::{
    CANCEL_REQUEST_CODE, GSS_REQUEST_CODE, MAX_PACKET_BYTES, PEER_ROLE, PROTOCOL_3_2, StartupPacket, TLS_REQUEST_CODE,
};
use super::tls::{ALPN_PROTOCOL, TlsServer};
use super::wire::{self, ErrorResponse, PROTOCOL_VIOLATION, put_message, put_string};
use super::{ClientStream, Frontend, Login, SessionGuard, Startup};
use crate::postgres::derive_peer_password;

const TLS_HANDSHAKE_RECORD: u8 = 0x16;
/// `PG_MAX_SASL_MESSAGE_LENGTH`.
const MAX_SASL_LENGTH: usize = 1024;
const AUTHENTICATION_OK: u32 = 0;
const AUTHENTICATION_SASL: u32 = 10;
const AUTHENTICATION_SASL_CONTINUE: u32 = 11;
const AUTHENTICATION_SASL_FINAL: u32 = 12;

enum Failure {
    /// The connection ends without a message.
    Closed,
    /// An encoded ErrorResponse.
    Refused(Bytes),
}

impl From<io::Error> for Failure {
    fn from(_: io::Error) -> Self {
        Self::Closed
    }
}

impl From<ErrorResponse> for Failure {
    fn from(error: ErrorResponse) -> Self {
        Self::Refused(error.into())
    }
}

/// A request code or protocol version, and the bytes after it.
type Packet = (u32, Bytes);

/// Returns `None` if the connection was refused, was lost or carried a cancel request.
pub async fn accept_login(frontend: &Frontend, socket: TcpStream, client_address: SocketAddr) -> Option<Login> {
    let tls = frontend.tls.as_ref().map(Reloader::get_current);
    let tls = tls.as_deref();
    let (stream, packet) = negotiate_encryption(tls, socket).await.ok()?;
    let mut handshake = Handshake { frontend, tls, stream, client_address, input: BytesMut::new(), output: Vec::new() };
    let result = match packet {
        Ok(packet) => handshake.authorize_session(packet).await,
        Err(error) => Err(error.into()),
    };
    let Handshake { mut stream, input, mut output, .. } = handshake;
    match result {
        Ok((session, catalog)) => {
            stream.configure_keepalive(&catalog.settings).ok()?;
            stream.send_bytes(&output).await.ok()?;
            let startup = session.startup.clone();
            let input = BytesMut::from(&input[..]);
            Some(Login { stream, input, startup, schema_lsn: catalog.schema_lsn, session })
        }
        Err(Failure::Refused(error)) => {
            let message = wire::get_error_field(&error[wire::HEADER_BYTES..], b'M').unwrap_or_default();
            tracing::info!(client = %client_address, "connection refused: {}", to_log_text(message));
            metrics::counter!("waterline_compute_refused_logins_total").increment(1);
            output.put(error);
            stream.close_with(&output).await;
            None
        }
        Err(Failure::Closed) => None,
    }
}

/// Returns `text` without control characters, so that a client cannot start a line of the log.
pub fn to_log_text(text: &[u8]) -> String {
    String::from_utf8_lossy(text).replace(char::is_control, "?")
}

/// Answers requests for encryption, and returns the first other packet. Nothing is read beyond a packet, so no byte
/// that arrived before the TLS handshake can be taken for an encrypted one.
async fn negotiate_encryption(
    tls: Option<&TlsServer>,
    socket: TcpStream,
) -> io::Result<(ClientStream, Result<Packet, ErrorResponse>)> {
    socket.set_nodelay(true)?;
    let mut first_byte = [0];
    socket.peek(&mut first_byte).await?;
    let mut stream = match tls {
        Some(tls) if first_byte == [TLS_HANDSHAKE_RECORD] => {
            let stream = tls.acceptor.accept(socket).await?;
            if stream.get_ref().1.alpn_protocol() != Some(ALPN_PROTOCOL) {
                return Err(io::ErrorKind::InvalidData.into());
            }
            ClientStream::Tls(Box::new(stream))
        }
        _ => ClientStream::Tcp(socket),
    };
    let mut allowed_requests = vec![TLS_REQUEST_CODE, GSS_REQUEST_CODE];
    loop {
        let (code, body) = read_packet(&mut stream).await?;
        if !allowed_requests.contains(&code) {
            return Ok((stream, Ok((code, body))));
        }
        allowed_requests.retain(|&allowed_code| allowed_code != code);
        let has_early_data = match &stream {
            ClientStream::Tcp(socket) => socket.try_read(&mut [0; 1024]).is_ok_and(|byte_count| byte_count > 0),
            ClientStream::Tls(_) => false,
        };
        stream = match (stream, tls) {
            (ClientStream::Tcp(mut socket), Some(tls)) if code == TLS_REQUEST_CODE => {
                allowed_requests.clear();
                socket.write_all(b"S").await?;
                ClientStream::Tls(Box::new(tls.acceptor.accept(socket).await?))
            }
            (mut stream, _) => {
                stream.send_bytes(b"N").await?;
                stream
            }
        };
        if has_early_data {
            let request_name = if code == TLS_REQUEST_CODE { "SSL" } else { "GSSAPI encryption" };
            let message = format!("received unencrypted data after {request_name} request");
            return Ok((stream, Err(ErrorResponse::fatal(PROTOCOL_VIOLATION, message))));
        }
    }
}

async fn read_packet(stream: &mut ClientStream) -> io::Result<Packet> {
    let byte_count = (stream.read_u32().await? as usize).saturating_sub(size_of::<u32>());
    if !(size_of::<u32>()..=MAX_PACKET_BYTES).contains(&byte_count) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut packet = BytesMut::zeroed(byte_count);
    stream.read_exact(&mut packet).await?;
    Ok((packet.get_u32(), packet.freeze()))
}

/// A connection from another machine needs TLS. Drivers recognize PostgreSQL's message, and retry with TLS.
pub fn check_unencrypted_connection(client_ip: IpAddr, packet: &StartupPacket) -> Result<(), ErrorResponse> {
    if client_ip.is_loopback() {
        return Ok(());
    }
    let message = format!(
        "no pg_hba.conf entry for host \"{client_ip}\", user \"{}\", database \"{}\", no encryption",
        String::from_utf8_lossy(&packet.user),
        String::from_utf8_lossy(&packet.database)
    );
    Err(ErrorResponse::fatal("28000", message))
}

struct Handshake<'a> {
    frontend: &'a Frontend,
    /// The channel binding must describe the certificate that this connection got.
    tls: Option<&'a TlsServer>,
    stream: ClientStream,
    client_address: SocketAddr,
    input: BytesMut,
    /// Is sent before the next read.
    output: Vec<u8>,
}

impl Handshake<'_> {
    async fn authorize_session(
        &mut self,
        (code, mut body): Packet,
    ) -> Result<(SessionGuard, Arc<LoginCatalog>), Failure> {
        if code == CANCEL_REQUEST_CODE {
            if let Ok(session_number) = body.try_get_i32()
                && let Some(session) = self.frontend.sessions.find_session_by_key(session_number, &body)
            {
                // The client may send its next statement once this connection closes. A dedicated backend receives that at once,
                // whereas a pooled session takes its pending signals before it reads input.
                match session.dedicated_backend_key.get() {
                    Some(&key) => self.frontend.cancel_statement(key).await,
                    None => session.send_signal(Signal::Cancel),
                }
            }
            return Err(Failure::Closed);
        }
        let packet = StartupPacket::parse(code, &body)?;
        self.negotiate_protocol_version(&packet);
        self.frontend.sessions.check_is_open(&packet.user)?;
        if let ClientStream::Tcp(_) = self.stream {
            check_unencrypted_connection(self.client_address.ip(), &packet)?;
        }
        let catalog = self.frontend.fetch_login_catalog(&packet.user).await.map_err(Failure::Refused)?;
        let (role, scram_keys) = self.authenticate_role(&packet.user, &catalog).await?;
        self.put_authentication(AUTHENTICATION_OK, &[]);

        let StartupPacket { protocol_version, database: database_name, user, parameters, is_replication, .. } = packet;
        if !role.can_login {
            let message = format!("role \"{}\" is not permitted to log in", String::from_utf8_lossy(&user));
            return Err(ErrorResponse::fatal("28000", message).into());
        }
        if is_replication && !role.can_replicate {
            let error = ErrorResponse::fatal("42501", "permission denied to start WAL sender");
            return Err(error
                .with_hint("Only roles with the REPLICATION attribute may start a WAL sender process.")
                .into());
        }
        let Some(database) = catalog.databases.iter().find(|database| database.name == database_name) else {
            let message = format!("database \"{}\" does not exist", String::from_utf8_lossy(&database_name));
            return Err(ErrorResponse::fatal("3D000", message).into());
        };
        let startup = Startup {
            database: database_name,
            user,
            parameters,
            database_oid: database.oid,
            role_oid: role.oid,
            is_replication,
            scram_keys,
        };
        let connection = self.stream.describe_connection(self.client_address, protocol_version)?;
        let session =
            self.frontend.sessions.register_session(startup, connection, role, database, &catalog.settings)?;
        Box::pin(self.frontend.sessions.check_cluster_limits(&session, role, database)).await?;
        Ok((session, catalog))
    }

    fn negotiate_protocol_version(&mut self, packet: &StartupPacket) {
        if packet.protocol_version > PROTOCOL_3_2 || !packet.protocol_options.is_empty() {
            put_message(&mut self.output, b'v', |output| {
                output.put_u32(packet.protocol_version.min(PROTOCOL_3_2));
                output.put_u32(packet.protocol_options.len() as u32);
                packet.protocol_options.iter().for_each(|name| put_string(output, name));
            });
        }
    }

    /// A client cannot tell a wrong password from a missing role, or from a missing or expired password.
    async fn authenticate_role<'c>(
        &mut self,
        user: &[u8],
        catalog: &'c LoginCatalog,
    ) -> Result<(&'c Role, ScramKeys), Failure> {
        let role =
            catalog.roles.binary_search_by(|role| role.name[..].cmp(user)).ok().map(|index| &catalog.roles[index]);
        let role = role.filter(|role| role.valid_until.is_none_or(|time| time >= get_current_time()));
        let (verifier, mock_verifier) = self.frontend.config.with_current(|config| {
            let verifier = if user == PEER_ROLE {
                Some(Verifier::derive_from_passwords(
                    config.credentials.iter_cluster_secrets().map(derive_peer_password),
                ))
            } else {
                role.and_then(|role| Verifier::parse(role.password_verifier.as_ref()?))
            };
            // It is the same on every node, because the salt of an existing role is.
            let mock_secret = config.credentials.cluster_secret.0.as_bytes();
            (verifier, Verifier::create_mock(user, mock_secret, catalog.settings.scram_iterations))
        });
        let role = role.filter(|_| verifier.is_some());
        match role.zip(self.run_scram(verifier.unwrap_or(mock_verifier)).await?) {
            Some((role, (server_final, scram_keys))) => {
                self.put_authentication(AUTHENTICATION_SASL_FINAL, server_final.as_bytes());
                Ok((role, scram_keys))
            }
            None => {
                let message = format!("password authentication failed for user \"{}\"", String::from_utf8_lossy(user));
                Err(ErrorResponse::fatal("28P01", message).into())
            }
        }
    }

    async fn run_scram(&mut self, verifier: Verifier) -> Result<Option<(String, ScramKeys)>, Failure> {
        let tls = self.tls.filter(|_| matches!(self.stream, ClientStream::Tls(_)));
        let certificate_hash = tls.and_then(|tls| tls.certificate_hash.as_deref());
        let mechanisms = [scram::list_mechanisms(certificate_hash).join(&0), vec![0, 0]].concat();
        let response = self.request_sasl_response(AUTHENTICATION_SASL, &mechanisms).await?;
        let build_format_error = || ErrorResponse::fatal(PROTOCOL_VIOLATION, "invalid message format");
        let (mechanism, mut rest) = wire::split_string(&response).ok_or_else(build_format_error)?;
        let client_first = match rest.try_get_i32() {
            Ok(-1) if rest.is_empty() => self.request_sasl_response(AUTHENTICATION_SASL_CONTINUE, &[]).await?,
            Ok(length) if usize::try_from(length) == Ok(rest.len()) => response.slice_ref(rest),
            _ => return Err(build_format_error().into()),
        };
        let exchange = Exchange::begin(verifier, certificate_hash, mechanism, &client_first)?;
        let client_final =
            self.request_sasl_response(AUTHENTICATION_SASL_CONTINUE, exchange.server_first.as_bytes()).await?;
        Ok(exchange.finish(&client_final)?)
    }

    fn put_authentication(&mut self, request_type: u32, data: &[u8]) {
        put_message(&mut self.output, b'R', |output| {
            output.put_u32(request_type);
            output.put_slice(data);
        });
    }

    async fn request_sasl_response(&mut self, request_type: u32, data: &[u8]) -> Result<Bytes, Failure> {
        self.put_authentication(request_type, data);
        self.stream.send_bytes(&std::mem::take(&mut self.output)).await?;
        loop {
            if let Some(tag) = self.input.first().filter(|&&tag| tag != b'p') {
                let message = format!("expected SASL response, got message type {tag}");
                return Err(ErrorResponse::fatal(PROTOCOL_VIOLATION, message).into());
            }
            if let Some(message) = wire::parse_message(&self.input, MAX_SASL_LENGTH)? {
                let byte_count = message.bytes.len();
                return Ok(self.input.split_to(byte_count).freeze().slice(wire::HEADER_BYTES..));
            }
            self.input.reserve(MAX_SASL_LENGTH);
            if self.stream.read_buf(&mut self.input).await? == 0 {
                return Err(Failure::Closed);
            }
        }
    }
}
