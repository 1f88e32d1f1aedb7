//! The generated `postgresql.conf` and `pg_hba.conf`.

use anyhow::Context;
use waterline_protocol::NodeContext;
use waterline_protocol::config::find_setting;

use super::connection_settings::ConnectionSettings;
use super::{GATEWAY_SOCKET_FILE, Installation};

pub const CA_CERTIFICATE_FILE: &str = "ca.crt";
/// The extension refuses every process but the gateway, which authenticates the clients.
pub const AUTHENTICATION_RULES: &str = "local all all trust\n";
/// The first library loads libpq, which the extension uses to reach other compute nodes.
const PRELOADED_LIBRARIES: &str = "libpqwalreceiver,libwaterline";
const UNTESTED_VERSION_SETTING: &str = "waterline.allow_untested_version";
/// For other compute nodes, for reading the roles, and for backends that are exiting.
const INTERNAL_BACKEND_COUNT: usize = 50;
/// The intents of a smaller load also fit in the default `disk_budget` of the transcoder, however large the log is.
const MAX_BULK_THRESHOLD_KIB: u64 = 4 << 20;
const DEFAULT_WORKER_COUNT: u32 = 24;
/// The extension's five permanent workers, and the two that they start.
const INTERNAL_WORKER_COUNT: u32 = 7;
/// PostgreSQL's default.
const DEFAULT_PARALLEL_WORKER_COUNT: u32 = 8;

const FIXED_SETTINGS: &[(&str, &str)] = &[
    ("listen_addresses", ""),
    // The data directory, which is closed to other users.
    ("unix_socket_directories", "."),
    ("unix_socket_permissions", "0700"),
    ("superuser_reserved_connections", "20"),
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
    // A reused segment would keep the samples of replaced planner statistics.
    ("wal_recycle", "off"),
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

fn render_line(name: &str, value: &str) -> String {
    format!("{name} = {}\n", quote_literal(value))
}

fn get_library_path(installation: &Installation) -> anyhow::Result<String> {
    let library_directory = installation.extension_library.parent().context("the library has no directory")?;
    Ok(format!("$libdir:{}", library_directory.display()))
}

/// The extension needs this setting to load at all, so it applies wherever the node's other settings are omitted.
fn get_untested_version_value(context: &NodeContext) -> &str {
    find_setting(&context.node.postgres_settings, UNTESTED_VERSION_SETTING).unwrap_or("off")
}

/// Returns the settings for the scripts that prepare a data directory. Their result depends on no node.
pub fn render_script_settings(context: &NodeContext, installation: &Installation) -> anyhow::Result<String> {
    let library_path = get_library_path(installation)?;
    let settings = [
        ("dynamic_library_path", library_path.as_str()),
        ("shared_preload_libraries", PRELOADED_LIBRARIES),
        (UNTESTED_VERSION_SETTING, get_untested_version_value(context)),
        // A script's time goes mostly into initializing shared memory.
        ("shared_buffers", "16MB"),
        ("superuser_reserved_connections", "0"),
        ("max_connections", "1"),
    ];
    Ok(FIXED_SETTINGS.iter().chain(&settings).map(|(name, value)| render_line(name, value)).collect())
}

pub fn render_settings(
    context: &NodeContext,
    installation: &Installation,
    connections: &ConnectionSettings,
    user_lines: &[String],
) -> anyhow::Result<String> {
    let work_memory_kib = (context.node.memory_budget.as_u64() / 1024 / 128).clamp(4 * 1024, 256 * 1024);
    let log_budgets = context.config.iter_nodes(waterline_protocol::Role::Log).map(|node| node.disk_budget.as_u64());
    // Rows that commit as files are cold, so only a load that would occupy much of the log takes that path.
    let bulk_load_threshold_kib = log_budgets.map(|budget| budget / 4 / 1024).fold(MAX_BULK_THRESHOLD_KIB, u64::min);
    let settings = [
        (UNTESTED_VERSION_SETTING, get_untested_version_value(context).to_owned()),
        ("waterline.bulk_load_threshold", bulk_load_threshold_kib.to_string()),
        ("port", connections.port.to_string()),
        ("cluster_name", context.node.name.to_string()),
        ("log_line_prefix", format!("{} %m [%p] ", context.node.name)),
        ("work_mem", format!("{work_memory_kib}kB")),
        ("temp_file_limit", (context.node.disk_budget.as_u64() >> 10).min(i32::MAX as u64).to_string()),
        ("waterline.disk_budget", (context.node.disk_budget.as_u64() >> 20).min(i32::MAX as u64).to_string()),
        ("waterline.max_report_wait", context.config.settings.max_staleness_seconds.min(i32::MAX as u64).to_string()),
        ("dynamic_library_path", get_library_path(installation)?),
        ("waterline.max_purge_delay", context.config.settings.max_purge_delay_seconds.min(i32::MAX as u64).to_string()),
    ];
    let libraries = match find_setting(user_lines, "shared_preload_libraries") {
        None | Some("") => PRELOADED_LIBRARIES.to_owned(),
        Some(user_libraries) => format!("{PRELOADED_LIBRARIES},{user_libraries}"),
    };
    let get_count = |name, default| {
        // PostgreSQL rounds a fraction.
        let count = find_setting(user_lines, name)
            .map_or(Ok(default), |text| text.parse::<f64>().map(|count| count.round() as u32));
        count.with_context(|| format!("{name} in postgres_settings is not a decimal number"))
    };
    let worker_count = get_count("max_worker_processes", DEFAULT_WORKER_COUNT)?;
    let parallel_worker_count = get_count("max_parallel_workers", DEFAULT_PARALLEL_WORKER_COUNT)?.min(worker_count);
    let derived_settings = [
        ("max_worker_processes", worker_count.saturating_add(INTERNAL_WORKER_COUNT).to_string()),
        ("max_parallel_workers", parallel_worker_count.to_string()),
        ("shared_preload_libraries", libraries),
        ("max_connections", (connections.max_backend_count + INTERNAL_BACKEND_COUNT).to_string()),
        ("waterline.gateway_socket", format!("../{GATEWAY_SOCKET_FILE}")),
        ("waterline.node_address", context.node.address.clone()),
        ("waterline.node_name", context.node.name.to_string()),
        // Without a pool, ending a wait frees no backend.
        (
            "waterline.max_backends",
            match context.config.settings.backend_pool_size {
                Some(0) => i32::MAX.to_string(),
                _ => connections.max_backend_count.to_string(),
            },
        ),
        ("waterline.max_sessions", connections.max_session_count.to_string()),
        ("waterline.has_tls", if connections.tls.is_some() { "on" } else { "off" }.to_owned()),
    ];
    let settings = FIXED_SETTINGS.iter().copied().chain(settings.iter().map(|(name, value)| (*name, value.as_str())));
    // The last line that names a parameter takes effect.
    let lines = (settings.map(|(name, value)| render_line(name, value)))
        .chain(user_lines.iter().map(|line| format!("{line}\n")))
        .chain(derived_settings.iter().map(|(name, value)| render_line(name, value)));
    Ok(lines.collect())
}
