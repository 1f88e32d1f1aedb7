//! Finds what is valid in a configuration, but will fail or is unsafe on real machines.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use waterline_protocol::config::is_remote_http_url;
use waterline_protocol::transport::{Transport, verify_certificate};
use waterline_protocol::{ClusterConfig, Role};

use super::PLACEHOLDER_PREFIX;
use super::certificates::{NodeCertificate, is_client_bundle_current, list_hosts};

pub fn list_warnings(config: &ClusterConfig) -> Vec<String> {
    let mut warnings = review_certificate(config).unwrap_or_else(|error| vec![format!("{error:#}")]);
    let store = &config.object_store;
    for (name, key) in [("read_write", store.read_write.get_key()), ("read_only", store.read_only.as_ref())] {
        let Some(key) = key else { continue };
        if [&key.access_key_id, &key.secret_access_key.0].iter().any(|text| text.starts_with(PLACEHOLDER_PREFIX)) {
            warnings.push(format!("object_store.{name} still holds a placeholder; enter an access key of the bucket"));
        }
        if [&key.access_key_id, &key.secret_access_key.0].iter().any(|text| text.trim() != *text) {
            warnings.push(format!("object_store.{name} has a value that starts or ends with whitespace"));
        }
    }
    let password = &config.credentials.postgres_password.0;
    if password.trim_end() != password || password.contains(['\n', '\r']) {
        warnings.push(
            "credentials.postgres_password ends with whitespace or has a line break, which the service file of \
             `waterline connect postgres` cannot hold"
                .into(),
        );
    }
    if is_remote_http_url(&store.endpoint) {
        warnings.push("object_store.endpoint uses http://, so every row crosses the network unencrypted".into());
    }
    warnings.extend(review_zones(config));
    warnings
}

fn review_certificate(config: &ClusterConfig) -> Result<Vec<String>> {
    let Some(tls) = &config.tls else { return Ok(Vec::new()) };
    Transport::new(config)?;
    let certificate = NodeCertificate::load(&tls.certificate)?;
    let unnamed_hosts = list_hosts(config).into_iter().filter(|host| !certificate.is_valid_for(host));
    let describe_host =
        |host| format!("tls.certificate is not valid for {host}; run `waterline config certificates` for that machine");
    let mut warnings: Vec<_> = unnamed_hosts.map(describe_host).collect();
    warnings.extend(verify_certificate(tls).err().map(|error| error.message));
    if !is_client_bundle_current(config, &tls.ca_certificate)? {
        warnings.push(
            "client-bundle.pem lacks object_store.ca_certificate, so DuckDB cannot read the bucket; \
             run `waterline config certificates`"
                .into(),
        );
    }
    Ok(warnings)
}

fn review_zones(config: &ClusterConfig) -> Vec<String> {
    let mut warnings = Vec::new();
    let mut log_node_counts = BTreeMap::<&str, usize>::new();
    for node in config.iter_initial_log_members().filter(|node| !node.zone.is_empty()) {
        *log_node_counts.entry(&node.zone).or_default() += 1;
    }
    let log_node_count = config.iter_initial_log_members().count();
    for (zone, count) in log_node_counts.into_iter().filter(|(_, count)| 2 * count >= log_node_count) {
        warnings.push(format!("zone {zone:?} has {count} of {log_node_count} log nodes, so its loss stops all writes"));
    }
    let zones: BTreeSet<_> = config.iter_nodes(Role::Pageserver).map(|node| &node.zone).collect();
    if let Some(zone) = zones.first().filter(|zone| zones.len() == 1 && !zone.is_empty()) {
        warnings.push(format!("zone {zone:?} has every page server, so its loss stops all transactions"));
    }
    warnings
}
