//! The packets that a client sends before authentication.

use bytes::Bytes;
use waterline_ipc::sessions::ScramKeys;

use super::replication::parse_replication_mode;
use super::wire::{ErrorResponse, PROTOCOL_VIOLATION, split_string};

/// `MAX_STARTUP_PACKET_LENGTH`, which does not count the length field.
pub const MAX_PACKET_BYTES: usize = 10_000;
pub const PROTOCOL_3_0: u32 = 3 << 16;
pub const PROTOCOL_3_2: u32 = PROTOCOL_3_0 | 2;
pub const CANCEL_REQUEST_CODE: u32 = 1234 << 16 | 5678;
pub const TLS_REQUEST_CODE: u32 = 1234 << 16 | 5679;
pub const GSS_REQUEST_CODE: u32 = 1234 << 16 | 5680;
/// Compute nodes connect to each other as this role, which cannot be altered.
pub const PEER_ROLE: &[u8] = b"pg_waterline_peer";
pub const APPLICATION_NAME: &str = "application_name";
/// PostgreSQL truncates longer names.
const MAX_NAME_BYTES: usize = 63;

/// Everything about an authenticated client that decides how its backend starts.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Startup {
    pub database: Bytes,
    pub user: Bytes,
    /// The other names and values of the startup packet, in its order.
    pub parameters: Vec<(Bytes, Bytes)>,
    pub database_oid: u32,
    pub role_oid: u32,
    /// The client has connected with `replication=database`.
    pub is_replication: bool,
    pub(super) scram_keys: ScramKeys,
}

impl Startup {
    pub fn is_peer(&self) -> bool {
        self.user == PEER_ROLE
    }

    /// Returns whether the CONNECTION LIMIT of the role and the database counts and refuses this session.
    pub fn has_connection_limit(&self) -> bool {
        !self.is_peer() && !self.is_replication
    }

    /// Returns `application_name`, unless PostgreSQL would truncate it or escape some of its bytes.
    pub fn get_plain_application_name(&self) -> Option<&Bytes> {
        let is_plain =
            |name: &&Bytes| name.len() <= MAX_NAME_BYTES && name.iter().all(|byte| (b' '..=b'~').contains(byte));
        self.get_parameter(APPLICATION_NAME).filter(is_plain)
    }

    /// Returns a value that is equal for the logins which may share backends. `application_name` follows each session instead.
    pub fn build_pool_key(&self) -> Self {
        let mut key = self.clone();
        if self.get_plain_application_name().is_some() {
            key.parameters.iter_mut().filter(|(name, _)| name == APPLICATION_NAME).for_each(|(_, value)| value.clear());
        }
        key
    }

    pub fn get_parameter(&self, name: &str) -> Option<&Bytes> {
        self.parameters.iter().rfind(|parameter| parameter.0 == name).map(|(_, value)| value)
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct StartupPacket {
    pub protocol_version: u32,
    pub database: Bytes,
    pub user: Bytes,
    pub parameters: Vec<(Bytes, Bytes)>,
    pub is_replication: bool,
    /// The names of the requested protocol extensions. None is supported.
    pub protocol_options: Vec<Bytes>,
}

impl StartupPacket {
    /// `body` follows the packet's length and `protocol_version`.
    pub fn parse(protocol_version: u32, body: &Bytes) -> Result<Self, ErrorResponse> {
        if protocol_version >> 16 != PROTOCOL_3_0 >> 16 {
            let version = format!("{}.{}", protocol_version >> 16, protocol_version & 0xffff);
            let message = format!("unsupported frontend protocol {version}: server supports 3.0 to 3.2");
            return Err(ErrorResponse::fatal("0A000", message));
        }
        let build_layout_error = || {
            ErrorResponse::fatal(PROTOCOL_VIOLATION, "invalid startup packet layout: expected terminator as last byte")
        };
        let mut packet = Self { protocol_version, ..Self::default() };
        let mut rest = &body[..];
        while rest != [0] {
            let (name, after_name) =
                split_string(rest).filter(|(name, _)| !name.is_empty()).ok_or_else(build_layout_error)?;
            let (value, after_value) = split_string(after_name).ok_or_else(build_layout_error)?;
            let truncated_value = &value[..value.len().min(MAX_NAME_BYTES)];
            match name {
                b"database" => packet.database = body.slice_ref(truncated_value),
                b"user" => packet.user = body.slice_ref(truncated_value),
                b"replication" => packet.is_replication = parse_replication_mode(value)?,
                _ if name.starts_with(b"_pq_.") => packet.protocol_options.push(body.slice_ref(name)),
                _ => packet.parameters.push((body.slice_ref(name), body.slice_ref(value))),
            }
            rest = after_value;
        }
        if packet.user.is_empty() {
            return Err(ErrorResponse::fatal("28000", "no PostgreSQL user name specified in startup packet"));
        }
        if packet.database.is_empty() {
            packet.database = packet.user.clone();
        }
        Ok(packet)
    }
}
