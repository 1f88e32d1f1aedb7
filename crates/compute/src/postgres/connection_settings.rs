//! The parameters in `postgres_settings` that the gateway needs before PostgreSQL starts.

use std::ops::RangeInclusive;

use anyhow::{Context, bail};
use rustix::process::{Resource, getrlimit};
use waterline_protocol::NodeContext;
use waterline_protocol::config::{TlsConfig, find_setting, split_address};

const DEFAULT_MAX_SESSION_COUNT: usize = 50_000;
/// A session that cannot share a backend needs its own, so a higher `max_connections` raises their number up to this.
const BACKEND_COUNT_RANGE: RangeInclusive<usize> = waterline_protocol::config::DEFAULT_MAX_BACKENDS..=10_000;
/// Its socket, and its connections for transactions, sequences and advisory locks.
const DESCRIPTORS_PER_BACKEND: usize = 4;
/// Descriptors for files and for connections to other roles.
const STORAGE_DESCRIPTOR_COUNT: usize = 1000;
/// Sockets beyond `max_connections`, for logins in progress and cancel requests.
const MAX_HANDSHAKE_COUNT: usize = 10_000;
/// PostgreSQL would accept these, but they would not restrict clients, which connect to the gateway.
const UNSUPPORTED_PARAMETERS: &[&str] = &[
    "hba_file",
    "ident_file",
    "listen_addresses",
    "port",
    "ssl",
    "ssl_ca_file",
    "ssl_ciphers",
    "ssl_crl_dir",
    "ssl_crl_file",
    "ssl_ecdh_curve",
    "ssl_groups",
    "ssl_max_protocol_version",
    "ssl_tls13_ciphers",
    "unix_socket_directories",
];

pub struct ConnectionSettings {
    pub port: u16,
    /// `max_connections`, or less if the process may not open that many descriptors.
    pub max_session_count: usize,
    pub max_socket_count: usize,
    pub max_backend_count: usize,
    pub tls: Option<TlsConfig>,
    pub requires_tls13: bool,
}

impl ConnectionSettings {
    pub fn new(context: &NodeContext) -> anyhow::Result<Self> {
        let get_value = |name| find_setting(&context.node.postgres_settings, name);
        if let Some(name) = UNSUPPORTED_PARAMETERS.iter().find(|name| get_value(name).is_some()) {
            bail!("postgres_settings cannot set {name}, because the node accepts connections in PostgreSQL's place");
        }
        let configured_count = get_value("max_connections")
            .map(|value| {
                let count = value.parse::<i32>().ok().filter(|&count| count > 0);
                count.with_context(|| format!("max_connections = {value:?} is not a positive integer"))
            })
            .transpose()?
            .map(|count| count as usize);
        let default_backend_count =
            configured_count.unwrap_or(0).clamp(*BACKEND_COUNT_RANGE.start(), *BACKEND_COUNT_RANGE.end());
        let max_backend_count =
            context.config.settings.max_backends.map_or(default_backend_count, |count| count.get().into());
        let descriptor_limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let reserved_count =
            (DESCRIPTORS_PER_BACKEND * max_backend_count + STORAGE_DESCRIPTOR_COUNT).min(descriptor_limit / 2);
        let available_count = descriptor_limit - reserved_count;
        let requested_count = configured_count.unwrap_or(DEFAULT_MAX_SESSION_COUNT);
        let max_session_count = requested_count.min(available_count - available_count / 50);
        if max_session_count < requested_count {
            tracing::warn!(
                "max_connections is {max_session_count} instead of {requested_count}, because the limit on open \
                 files (ulimit -Hn) is {descriptor_limit}"
            );
        }
        let tls = context.config.tls.clone().map(|files| TlsConfig {
            certificate: get_value("ssl_cert_file").map_or(files.certificate, Into::into),
            private_key: get_value("ssl_key_file").map_or(files.private_key, Into::into),
            ca_certificate: files.ca_certificate,
            // Clients may know the node's own certificate by other names.
            required_hosts: if get_value("ssl_cert_file").is_some() { Vec::new() } else { files.required_hosts },
        });
        let address = context.node.get_listen_address();
        Ok(Self {
            port: split_address(address).with_context(|| format!("address {address:?} is not host:port"))?.1,
            max_session_count,
            max_socket_count: available_count.min(max_session_count + MAX_HANDSHAKE_COUNT),
            max_backend_count,
            tls,
            requires_tls13: get_value("ssl_min_protocol_version")
                .is_some_and(|name| name.eq_ignore_ascii_case("TLSv1.3")),
        })
    }
}
