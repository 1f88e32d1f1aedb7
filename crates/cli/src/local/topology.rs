//! Creates and updates the configuration of a local cluster from the options of `waterline local start`.
//!
//! An option that is not given keeps its value from the previous start.

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use clap::builder::RangedU64ValueParser;
use toml::{Table, Value, toml};
use waterline_protocol::Role;
use waterline_protocol::config::split_address;

use crate::config_file::get_node_name;

const DEFAULT_BASE_PORT: u16 = 6540;

fn create_count_parser(minimum: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(minimum..=256)
}

#[derive(Args, Clone)]
pub struct TopologyOptions {
    /// The port of compute-0. The other listeners follow it, about two per node [default: 6540]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// [default: 2]
    #[arg(long, value_name = "N", value_parser = create_count_parser(0))]
    computes: Option<usize>,
    /// [default: 3]
    #[arg(long, value_name = "N", value_parser = create_count_parser(1))]
    page_servers: Option<usize>,
    /// [default: 3]
    #[arg(long, value_name = "N", value_parser = create_count_parser(1))]
    log_nodes: Option<usize>,
    /// One is active and the others stand by [default: 1]
    #[arg(long, value_name = "N", value_parser = create_count_parser(1))]
    transcoders: Option<usize>,
    /// One is active and the others stand by [default: 1]
    #[arg(long, value_name = "N", value_parser = create_count_parser(1))]
    metadata_services: Option<usize>,
    /// [default: 1]
    #[arg(long, value_name = "N", value_parser = create_count_parser(0))]
    compactors: Option<usize>,
    /// The nodes over which the built-in store spreads its objects [default: 1]
    #[arg(long, value_name = "N", value_parser = create_count_parser(1))]
    object_stores: Option<usize>,
    /// Latency added to every object-store request [default: 0]
    #[arg(long, value_name = "MS")]
    object_store_latency_ms: Option<u32>,
    /// Set a key of a section, role or node: settings.fold_interval_ms=500, pageserver.disk_budget=1GiB, log-0.zone=a
    #[arg(long = "set", value_name = "SCOPE.KEY=VALUE")]
    assignments: Vec<String>,
}

impl TopologyOptions {
    pub fn with_default_base_port(&self, find_port: impl FnOnce() -> Result<u16>) -> Result<Self> {
        Ok(Self { base_port: Some(self.base_port.map_or_else(find_port, Ok)?), ..self.clone() })
    }

    pub fn update_config(&self, config: &mut Table) -> Result<()> {
        let mut nodes: Vec<Table> = config.remove("node").map(Value::try_into).transpose()?.unwrap_or_default();
        let old_store_endpoint = get_store_endpoint(&nodes);
        let old_base_port = list_ports(&nodes).min();
        let base_port = self.base_port.or(old_base_port).unwrap_or(DEFAULT_BASE_PORT);
        self.resize_roles(&mut nodes)?;
        if old_base_port != Some(base_port) {
            nodes.iter_mut().for_each(|node| node.retain(|key, _| !key.ends_with("address")));
        }
        assign_addresses(&mut nodes, base_port)?;

        // An endpoint that the user has set stays.
        let endpoint = &mut config["object_store"]["endpoint"];
        if endpoint.as_str() == Some(&old_store_endpoint) {
            *endpoint = get_store_endpoint(&nodes).into();
        }
        let latency = self.object_store_latency_ms.map(|latency| format!("object-store.injected_latency_ms={latency}"));
        for assignment in latency.iter().chain(&self.assignments) {
            apply_assignment(config, &mut nodes, assignment).with_context(|| format!("invalid --set {assignment}"))?;
        }
        config.insert("node".into(), nodes.into());
        Ok(())
    }

    fn resize_roles(&self, nodes: &mut Vec<Table>) -> Result<()> {
        let is_new_cluster = nodes.is_empty();
        for (role, requested_count, default_count) in [
            (Role::Compute, self.computes, 2),
            (Role::Query, None, 1),
            (Role::Metadata, self.metadata_services, 1),
            (Role::ObjectStore, self.object_stores, 1),
            (Role::Log, self.log_nodes, 3),
            (Role::Pageserver, self.page_servers, 3),
            (Role::Transcoder, self.transcoders, 1),
            (Role::Compactor, self.compactors, 1),
        ] {
            let Some(count) = requested_count.or(is_new_cluster.then_some(default_count)) else { continue };
            let old_count = nodes.iter().filter(|node| has_role(node, role)).count();
            ensure!(
                role != Role::Log || is_new_cluster || count == old_count,
                "this cluster has {old_count} log nodes; --log-nodes {count} applies only to a new cluster"
            );
            ensure!(
                role != Role::ObjectStore || is_new_cluster || count == old_count,
                "this cluster has {old_count} object-store nodes; --object-stores {count} applies only to a new cluster"
            );
            let mut seen_count = 0;
            nodes.retain(|node| {
                seen_count += usize::from(has_role(node, role));
                !has_role(node, role) || seen_count <= count
            });
            nodes.extend((old_count..count).map(|index| {
                let name = get_node_name(role, index);
                toml! {
                    name = (name.as_str())
                    role = (role.to_string())
                    data_directory = name
                }
            }));
        }
        Ok(())
    }
}

fn has_role(node: &Table, role: Role) -> bool {
    get_text(node, "role") == Some(&role.to_string())
}

fn get_text<'a>(node: &'a Table, key: &str) -> Option<&'a str> {
    node.get(key)?.as_str()
}

fn get_store_endpoint(nodes: &[Table]) -> String {
    let address =
        nodes.iter().find(|node| has_role(node, Role::ObjectStore)).and_then(|node| get_text(node, "address"));
    address.map(|address| format!("http://{address}")).unwrap_or_default()
}

fn list_ports(nodes: &[Table]) -> impl Iterator<Item = u16> {
    let addresses = nodes.iter().flatten().filter(|(key, _)| key.ends_with("address"));
    addresses.filter_map(|(_, address)| Some(split_address(address.as_str()?)?.1))
}

/// Gives each listener that has no address the lowest unused port. Main listeners come first.
fn assign_addresses(nodes: &mut [Table], base_port: u16) -> Result<()> {
    let used_ports: Vec<_> = list_ports(nodes).collect();
    let mut unused_ports = (base_port..=u16::MAX).filter(|port| !used_ports.contains(port));
    for key in ["address", "catalog_address", "admin_address"] {
        for node in nodes.iter_mut() {
            if !node.contains_key(key) && (key != "catalog_address" || has_role(node, Role::Metadata)) {
                let port =
                    unused_ports.next().with_context(|| format!("--base-port {base_port} leaves too few ports"))?;
                node.insert(key.into(), format!("127.0.0.1:{port}").into());
            }
        }
    }
    Ok(())
}

fn apply_assignment(config: &mut Table, nodes: &mut [Table], assignment: &str) -> Result<()> {
    let Some(((scope, key), text)) =
        assignment.split_once('=').and_then(|(path, text)| Some((path.split_once('.')?, text)))
    else {
        bail!("expected SCOPE.KEY=VALUE");
    };
    let value: Value = text.parse().unwrap_or_else(|_| text.into());
    let is_in_scope = |node: &Table| [get_text(node, "name"), get_text(node, "role")].contains(&Some(scope));
    if !nodes.iter().any(is_in_scope) {
        return set_value(config, &format!("{scope}.{key}"), value);
    }
    nodes.iter_mut().filter(|node| is_in_scope(node)).try_for_each(|node| set_value(node, key, value.clone()))
}

fn set_value(table: &mut Table, path: &str, value: Value) -> Result<()> {
    let Some((name, rest)) = path.split_once('.') else {
        table.insert(path.into(), value);
        return Ok(());
    };
    let section = table.entry(name).or_insert_with(|| Table::new().into());
    set_value(section.as_table_mut().with_context(|| format!("{name} is not a section"))?, rest, value)
}
