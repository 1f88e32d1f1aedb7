//! Connections to the node's PostgreSQL, which accepts them from this process only.

use std::io;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use waterline_ipc::sessions::{
    BackendRequest, ClientIdentity, LOGIN_CATALOG_TAG, LoginCatalog, PLACEHOLDER_ROLE, REQUEST_PARAMETER,
};
use waterline_types::Lsn;

use super::startup::{CANCEL_REQUEST_CODE, PEER_ROLE, PROTOCOL_3_0, TLS_REQUEST_CODE};
use super::wire::{self, ErrorResponse, put_packet, put_string};
use super::{Frontend, Startup};

const READ_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, Default)]
pub struct BackendKey {
    pub pid: i32,
    secret: u32,
}

impl BackendKey {
    pub(super) fn is_running(self) -> bool {
        Pid::from_raw(self.pid).is_some_and(|pid| test_kill_process(pid).is_ok())
    }
}

/// A backend that has sent its first ReadyForQuery.
pub struct StartedBackend {
    pub socket: UnixStream,
    pub key: BackendKey,
    /// Its ParameterStatus and NoticeResponse messages.
    pub greeting: Bytes,
}

impl Frontend {
    /// Starts a backend for any client with `startup`. The error is an ErrorResponse message.
    /// Only for a `login_client` does PostgreSQL check that the role may connect, and fire login event triggers.
    pub async fn start_backend(
        &self,
        startup: &Startup,
        login_client: Option<ClientIdentity>,
    ) -> Result<StartedBackend, Bytes> {
        let is_login = login_client.is_some();
        let result = self.start_backend_as(&startup.user, startup, is_login, login_client).await;
        let is_unknown_role =
            |error: &Bytes| wire::get_error_field(&error[wire::HEADER_BYTES..], b'C') == Some(b"28000");
        if is_login || !result.as_ref().is_err_and(is_unknown_role) {
            return result;
        }
        self.start_backend_as(PLACEHOLDER_ROLE, startup, false, None).await
    }

    /// `user` is the role that PostgreSQL looks up.
    pub(super) async fn start_backend_as(
        &self,
        user: &[u8],
        startup: &Startup,
        is_login: bool,
        client: Option<ClientIdentity>,
    ) -> Result<StartedBackend, Bytes> {
        let Startup { role_oid, database_oid, scram_keys, .. } = *startup;
        let request = BackendRequest::Serve {
            role_oid,
            role_name: startup.user.clone(),
            database_oid,
            scram_keys,
            is_login,
            client,
        };
        let names = [(&b"user"[..], user), (b"database", &startup.database)];
        let parameters = startup.parameters.iter().map(|(name, value)| (&name[..], &value[..]));
        let packet = build_startup_packet(&request, names.into_iter().chain(parameters));
        let mut socket = self.send_packet(&packet).await.map_err(convert_error)?;
        let mut input = BytesMut::new();
        let mut greeting = Vec::new();
        let (mut key, mut is_ready) = (BackendKey::default(), false);
        // A notice, or the error that ends the backend, can follow ReadyForQuery.
        while !(is_ready && input.is_empty()) {
            let message = read_message(&mut socket, &mut input).await?;
            let mut body = &message[wire::HEADER_BYTES..];
            match message[0] {
                b'S' | b'N' => greeting.put(message),
                b'K' => key = BackendKey { pid: body.get_i32(), secret: body.get_u32() },
                b'Z' => is_ready = true,
                _ => {}
            }
        }
        Ok(StartedBackend { socket, key, greeting: greeting.into() })
    }

    /// Returns once the backend has been sent the signal, or PostgreSQL has exited.
    pub async fn cancel_statement(&self, key: BackendKey) {
        let mut packet = Vec::new();
        put_packet(&mut packet, |packet| {
            packet.put_u32(CANCEL_REQUEST_CODE);
            packet.put_i32(key.pid);
            packet.put_u32(key.secret);
        });
        if let Ok(mut socket) = self.send_packet(&packet).await {
            let _ = socket.read_u8().await;
        }
    }

    /// Makes the backend send a FATAL error and exit. Its socket must be open, so that `key` names no other process.
    pub fn terminate_backend(&self, key: BackendKey) {
        if let Some(pid) = Pid::from_raw(key.pid) {
            // This fails only if the backend has exited.
            let _ = kill_process(pid, Signal::TERM);
        }
    }

    /// Reads the roles and databases, once the local catalog includes `schema_lsn`.
    pub(super) async fn read_login_catalog(&self, schema_lsn: Lsn) -> Result<LoginCatalog, Bytes> {
        let packet =
            build_startup_packet(&BackendRequest::ReadLoginCatalog { schema_lsn }, [(&b"user"[..], PEER_ROLE)]);
        let mut socket = self.send_packet(&packet).await.map_err(convert_error)?;
        let mut input = BytesMut::new();
        loop {
            let message = read_message(&mut socket, &mut input).await?;
            if message[0] == LOGIN_CATALOG_TAG {
                let catalog = postcard::from_bytes(&message[wire::HEADER_BYTES..]);
                return catalog.map_err(|cause| convert_error(io::Error::other(cause)));
            }
        }
    }

    async fn send_packet(&self, packet: &[u8]) -> io::Result<UnixStream> {
        let mut socket = UnixStream::connect(&self.postgres_socket).await?;
        socket.write_all(packet).await?;
        Ok(socket)
    }
}

/// Returns once the postmaster has started a process and that process has answered.
pub async fn probe_postmaster(socket_path: &Path) -> io::Result<()> {
    let mut packet = Vec::new();
    put_packet(&mut packet, |packet| packet.put_u32(TLS_REQUEST_CODE));
    let mut socket = UnixStream::connect(socket_path).await?;
    socket.write_all(&packet).await?;
    socket.read_u8().await.map(drop)
}

fn build_startup_packet<'a>(
    request: &BackendRequest,
    parameters: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
) -> Vec<u8> {
    let request = BASE64_STANDARD.encode(postcard::to_stdvec(request).expect("a request is serializable"));
    let mut packet = Vec::new();
    put_packet(&mut packet, |packet| {
        packet.put_u32(PROTOCOL_3_0);
        put_string(packet, REQUEST_PARAMETER.as_bytes());
        put_string(packet, request.as_bytes());
        for (name, value) in parameters {
            put_string(packet, name);
            put_string(packet, value);
        }
        packet.put_u8(0);
    });
    packet
}

/// Returns the next message with its header. An ErrorResponse is returned as the error.
async fn read_message(socket: &mut UnixStream, input: &mut BytesMut) -> Result<Bytes, Bytes> {
    loop {
        if let Some(message) = wire::parse_message(input, wire::MAX_LARGE_LENGTH)? {
            let byte_count = message.bytes.len();
            let message = input.split_to(byte_count).freeze();
            return if message[0] == b'E' { Err(message) } else { Ok(message) };
        }
        input.reserve(READ_BYTES);
        if socket.read_buf(input).await.map_err(convert_error)? == 0 {
            return Err(convert_error(io::ErrorKind::UnexpectedEof.into()));
        }
    }
}

fn convert_error(cause: io::Error) -> Bytes {
    let message = match cause.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused => "the database system is starting up".into(),
        _ => format!("could not start a backend: {cause}"),
    };
    ErrorResponse::fatal("57P03", message).into()
}
