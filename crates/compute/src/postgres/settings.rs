//! The generated `postgresql.conf` and `pg_hba.conf`.

use anyhow::Context;
use waterline_protocol::NodeContext;
use waterline_protocol::config::split_address;

use super::{GATEWAY_SOCKET_FILE, Installation};

pub const CERTIFICATE_FILE: &str = "server.crt";
pub const PRIVATE_KEY_FILE: &str = "server.key";
pub const CA_CERTIFICATE_FILE: &str = "ca.crt";

const FIXED_SETTINGS: &[(&str, &str)] = &[
    // The first library loads libpq, which the extension uses to reach other compute nodes.
    ("shared_preload_libraries", "libpqwalreceiver,libwaterline"),
    ("unix_socket_directories", ""),
    ("max_connections", "1000"),
    // Sessions of other compute nodes use these connections.
    ("superuser_reserved_connections", "20"),
    ("max_worker_processes", "24"),
    ("max_locks_per_transaction", "128"),
    // The data directory is rebuilt at every start, so nothing in it needs to survive a crash.
    ("fsync", "off"),
    ("full_page_writes", "off"),
    ("restart_after_crash", "off"),
    ("max_wal_senders", "0"),
    ("max_replication_slots", "0"),
    ("max_logical_replication_workers", "0"),
    ("min_wal_size", "32MB"),
    ("max_wal_size", "256MB"),
    ("allow_alter_system", "off"),
    // Shared buffers hold only the catalog.
    ("shared_buffers", "128MB"),
    ("io_method", "sync"),
    // Segments in the data directory cannot outlive it, unlike those in /dev/shm.
    ("dynamic_shared_memory_type", "mmap"),
    ("max_parallel_maintenance_workers", "0"),
    ("jit", "off"),
    // `pg_stat_activity` shows more, and the title would be rewritten several times for each statement.
    ("update_process_title", "off"),
    ("timezone", "UTC"),
    ("log_timezone", "UTC"),
    ("datestyle", "iso, mdy"),
    ("default_text_search_config", "pg_catalog.english"),
    ("log_checkpoints", "off"),
];

/// Returns `value` as a string literal of SQL with `E` in front, or of the configuration file.
pub fn quote_literal(value: &str) -> String {
    format!("'{}'", value.replace('\\', r"\\").replace('\'', "''").replace('\n', r"\n").replace('\r', r"\r"))
}

pub fn render_settings(context: &NodeContext, installation: &Installation) -> anyhow::Result<String> {
    let address = context.node.get_listen_address();
    let (host, port) = split_address(address).with_context(|| format!("address {address:?} is not host:port"))?;
    let library_directory = installation.extension_library.parent().context("the library has no directory")?;
    let work_memory_kib = (context.node.memory_budget.as_u64() / 1024 / 128).clamp(4 * 1024, 256 * 1024);
    let mut settings = vec![
        ("listen_addresses", host.to_owned()),
        ("port", port.to_string()),
        ("cluster_name", context.node.name.to_string()),
        ("log_line_prefix", format!("{} %m [%p] ", context.node.name)),
        ("work_mem", format!("{work_memory_kib}kB")),
        ("dynamic_library_path", format!("$libdir:{}", library_directory.display())),
        ("waterline.gateway_socket", format!("../{GATEWAY_SOCKET_FILE}")),
        ("waterline.node_address", context.node.address.clone()),
    ];
    if context.config.tls.is_some() {
        settings.push(("ssl", "on".to_owned()));
        settings.push(("ssl_cert_file", CERTIFICATE_FILE.to_owned()));
        settings.push(("ssl_key_file", PRIVATE_KEY_FILE.to_owned()));
    }
    let settings = FIXED_SETTINGS.iter().copied().chain(settings.iter().map(|(name, value)| (*name, value.as_str())));
    let generated_lines = settings.map(|(name, value)| format!("{name} = {}", quote_literal(value)));
    // The last line that names a parameter takes effect.
    Ok(generated_lines.chain(context.node.postgres_settings.iter().cloned()).map(|line| line + "\n").collect())
}

/// Every connection needs a password, and one from another machine needs TLS as well.
pub fn render_authentication_rules(has_tls: bool) -> String {
    let remote_rule = if has_tls { "hostssl all all all scram-sha-256\n" } else { "" };
    format!("host all all 127.0.0.0/8 scram-sha-256\nhost all all ::1/128 scram-sha-256\n{remote_rule}")
}
