//! Reports a mistake in the configuration with its key and line, and without the line's text, which may hold a secret.

use std::collections::HashSet;
use std::path::{Component, Path, PathBuf};

use anyhow::{Result, anyhow};
use bytesize::ByteSize;

use super::object_store::is_request_url;
use super::parsing::{list_keys, parse_toml};
use super::{ClusterConfig, NodeConfig, Role, is_loopback_host, split_address};

const MIN_SECRET_LENGTH: usize = 16;
/// A smaller budget is most likely a number without its unit.
const MIN_BUDGET: ByteSize = ByteSize::mib(1);
/// An upload has at most 10,000 parts of 16 MiB, which is 156.25 GiB. A file may exceed its target, so this leaves a margin.
const MAX_TARGET_FILE_SIZE: ByteSize = ByteSize::gib(128);

/// A key's path, such as `node[2].address`, and what is wrong with its value.
type Mistake = (String, String);

pub fn parse_config(text: &str, directory: &Path) -> Result<ClusterConfig> {
    let config = parse_toml(text)?;
    check_config(&config, directory).map_err(|(path, message)| {
        // An absent key is reported at its table.
        let enclosing_keys = list_keys(text).into_iter().filter(|key| path.starts_with(&key.format_path()));
        let line = enclosing_keys.max_by_key(|key| key.format_path().len()).map_or(1, |key| key.line);
        anyhow!("line {line}, {path}: {message}")
    })?;
    Ok(config)
}

impl ClusterConfig {
    /// Fails if this machine's symbolic links make two data directories overlap. Loading a file omits this check, so
    /// that a wrong link fails only the node that finds its directory locked.
    pub fn check_symbolic_links(&self) -> Result<()> {
        let resolve_path = |path: &Path| normalize_path(path, |prefix| prefix.canonicalize().unwrap_or(prefix));
        check_data_directories(&self.nodes, resolve_path).map_err(|(path, message)| anyhow!("{path}: {message}"))
    }
}

fn require(condition: bool, path: &str, message: impl ToString) -> Result<(), Mistake> {
    if condition { Ok(()) } else { Err((path.to_owned(), message.to_string())) }
}

fn check_config(config: &ClusterConfig, directory: &Path) -> Result<(), Mistake> {
    check_credentials(config)?;
    check_access_keys(config)?;
    check_object_store(config)?;
    let settings = &config.settings;
    for (key, value) in [
        ("fold_interval_ms", settings.fold_interval_ms),
        ("max_staleness_seconds", settings.max_staleness_seconds),
        ("target_file_size", settings.target_file_size.as_u64()),
        ("session_timeout_ms", settings.session_timeout_ms),
        ("retry_timeout_ms", settings.retry_timeout_ms),
    ] {
        require(value > 0, &format!("settings.{key}"), "must be greater than 0")?;
    }
    require(
        settings.target_file_size <= MAX_TARGET_FILE_SIZE,
        "settings.target_file_size",
        format!("must be at most {MAX_TARGET_FILE_SIZE}, because an upload to S3 has at most 10,000 parts"),
    )?;
    require(
        (1..=45).contains(&settings.resident_disk_percent),
        "settings.resident_disk_percent",
        "must be from 1 to 45, because a refresh needs space for a second copy",
    )?;
    for (index, node) in config.nodes.iter().enumerate() {
        check_node(config, node, &config.nodes[..index])
            .map_err(|(key, message)| (format!("node[{index}].{key}"), message))?;
    }
    check_data_directories(&config.nodes, |path| normalize_path(&directory.join(path), |prefix| prefix))?;
    for role in [Role::Log, Role::Pageserver, Role::Transcoder, Role::Metadata] {
        require(config.iter_nodes(role).next().is_some(), "node", format!("no node has the role \"{role}\""))?;
    }
    Ok(())
}

fn check_object_store(config: &ClusterConfig) -> Result<(), Mistake> {
    let store = &config.object_store;
    store.check_url(&store.endpoint).or_else(|message| require(false, "object_store.endpoint", message))?;
    let is_bucket_name = !store.bucket.is_empty() && !store.bucket.contains('/');
    require(is_bucket_name, "object_store.bucket", "expected a bucket name; a path belongs in object_store.prefix")?;
    require(!store.region.is_empty(), "object_store.region", "is empty; a store without regions takes \"us-east-1\"")?;
    for (path, name) in [("object_store.bucket", &store.bucket), ("object_store.region", &store.region)] {
        require(!name.contains(char::is_whitespace), path, "contains whitespace")?;
    }
    let bucket_url = format!("{}/{}", store.endpoint.trim_end_matches('/'), store.bucket);
    require(is_request_url(&bucket_url), "object_store.bucket", "contains a character that a URL cannot hold")?;
    let keys = [("read_write", store.read_write.get_key()), ("read_only", store.read_only.as_ref())];
    let key_ids =
        keys.into_iter().filter_map(|(name, key)| Some((format!("{name}.access_key_id"), &key?.access_key_id)));
    for (key, text) in key_ids.chain([("region".to_owned(), &store.region)]) {
        let is_valid = http::HeaderValue::from_str(text).is_ok();
        require(is_valid, &format!("object_store.{key}"), "contains a line break or another control character")?;
    }
    object_store::path::Path::parse(&store.prefix)
        .map_err(|cause| ("object_store.prefix".to_owned(), cause.to_string()))?;
    require(!store.prefix.contains(['*', '?', '$']), "object_store.prefix", "*, ? and $ are special in access policies")
}

fn check_credentials(config: &ClusterConfig) -> Result<(), Mistake> {
    let credentials = &config.credentials;
    let mut seen_secrets = HashSet::new();
    let secrets = [
        ("cluster_secret", Some(&credentials.cluster_secret)),
        ("postgres_password", Some(&credentials.postgres_password)),
        ("analytics_token", Some(&credentials.analytics_token)),
        ("secondary_cluster_secret", credentials.secondary_cluster_secret.as_ref()),
        ("secondary_analytics_token", credentials.secondary_analytics_token.as_ref()),
        ("monitoring_token", credentials.monitoring_token.as_ref()),
    ];
    let secrets = secrets.into_iter().filter_map(|(key, secret)| Some((format!("credentials.{key}"), secret?)));
    let users = config.analytics.users.iter().enumerate();
    for (path, secret) in
        secrets.chain(users.map(|(index, user)| (format!("analytics.user[{index}].token"), &user.token)))
    {
        require(secret.0.len() >= MIN_SECRET_LENGTH, &path, format!("needs at least {MIN_SECRET_LENGTH} characters"))?;
        require(seen_secrets.insert(secret.encode_token()), &path, "must differ from the other credentials")?;
    }
    Ok(())
}

fn check_access_keys(config: &ClusterConfig) -> Result<(), Mistake> {
    let store = &config.object_store;
    let [read_write_id, read_only_id, engine_key_id] =
        [store.read_write.get_key(), store.read_only.as_ref(), config.analytics.engine_key.as_ref()]
            .map(|key| key.map(|key| &key.access_key_id));
    require(
        config.iter_nodes(Role::ObjectStore).next().is_none() || read_write_id.and(read_only_id).is_some(),
        "object_store",
        "an object-store node needs access keys in both read_write and read_only",
    )?;
    require(
        engine_key_id.is_none() || ![read_write_id, read_only_id].contains(&engine_key_id),
        "analytics.engine_key.access_key_id",
        "must differ from the keys of [object_store], which can read system tables",
    )?;
    require(
        read_only_id.is_none() || read_only_id != read_write_id,
        "object_store.read_only.access_key_id",
        "the catalog reads for engines with this key, so it must differ from object_store.read_write",
    )
}

fn check_node(config: &ClusterConfig, node: &NodeConfig, earlier_nodes: &[NodeConfig]) -> Result<(), Mistake> {
    let is_name_character = |character: char| character.is_ascii_alphanumeric() || "-_".contains(character);
    let is_valid_name = !node.name.is_empty() && node.name.chars().all(is_name_character);
    require(is_valid_name, "name", "expected letters, digits, '-' and '_'")?;
    let is_unique = earlier_nodes.iter().all(|other| other.name != node.name);
    require(is_unique, "name", format!("an earlier node is also named \"{}\"", node.name))?;
    let has_catalog = node.catalog_address.is_some();
    let catalog_message = if has_catalog { "applies only to" } else { "is required for" };
    require(
        has_catalog == (node.role == Role::Metadata),
        "catalog_address",
        format!("{catalog_message} metadata nodes"),
    )?;
    let has_member = config.iter_initial_log_members().next().is_some();
    require(!node.standby || node.role == Role::Log, "standby", "applies only to log nodes")?;
    require(!node.standby || has_member, "standby", "is set on every log node, so the log would have no member")?;
    for (key, budget) in [("disk_budget", node.disk_budget), ("memory_budget", node.memory_budget)] {
        require(budget >= MIN_BUDGET, key, format!("{budget} is below {MIN_BUDGET}; write a size such as \"16GiB\""))?;
    }

    let mut used_addresses: HashSet<_> =
        earlier_nodes.iter().flat_map(NodeConfig::list_addresses).map(|(_, address)| address).collect();
    for (key, address) in
        node.list_addresses().chain(node.listen_address.as_deref().map(|text| ("listen_address", text)))
    {
        let Some((host, 1..)) = split_address(address) else {
            return require(false, key, "expected host:port");
        };
        let tls_message = format!("{host} is not a loopback address, so the [tls] section is required");
        require(config.tls.is_some() || is_loopback_host(host), key, tls_message)?;
        require(key == "listen_address" || used_addresses.insert(address), key, format!("{address} is used twice"))?;
    }
    Ok(())
}

fn check_data_directories(nodes: &[NodeConfig], resolve_path: impl Fn(&Path) -> PathBuf) -> Result<(), Mistake> {
    let get_machine = |node: &NodeConfig| (!is_loopback_host(node.get_host())).then(|| node.get_host().to_lowercase());
    let locations: Vec<_> = nodes.iter().map(|node| (get_machine(node), resolve_path(&node.data_directory))).collect();
    for (index, (machine, path)) in locations.iter().enumerate() {
        let overlap_index = locations[..index].iter().position(|(other_machine, other_path)| {
            machine == other_machine && (path.starts_with(other_path) || other_path.starts_with(path))
        });
        if let Some(other) = overlap_index.map(|other_index| &nodes[other_index].name) {
            return Err((format!("node[{index}].data_directory"), format!("overlaps the data directory of {other}")));
        }
    }
    Ok(())
}

/// Removes `.` and `..` from a path that need not exist, and passes each of its prefixes through `resolve_prefix`.
fn normalize_path(path: &Path, resolve_prefix: fn(PathBuf) -> PathBuf) -> PathBuf {
    let mut resolved_path = PathBuf::new();
    for component in path.components() {
        match component {
            Component::CurDir => {}
            Component::ParentDir => _ = resolved_path.pop(),
            _ => resolved_path.push(component),
        }
        resolved_path = resolve_prefix(resolved_path);
    }
    resolved_path
}
