//! Commands for a cluster on several machines: its configuration, its certificates, and each machine's processes.

pub mod certificates;
pub mod machine;
mod review;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use toml::{Table, toml};
use waterline_protocol::{ClusterConfig, NodeContext, Role};

use crate::config_file::{create_base_config, get_node_name, write_private_file};

/// The port of each role's main listener. Its admin listener is `ADMIN_PORT_OFFSET` above.
const ROLE_PORTS: [(Role, u16); 7] = [
    (Role::Compute, 6540),
    (Role::Query, 6541),
    (Role::Metadata, 6542),
    (Role::Log, 6543),
    (Role::Pageserver, 6544),
    (Role::Transcoder, 6545),
    (Role::Compactor, 6546),
];
const OBJECT_STORE_PORT: u16 = 6547;
const CATALOG_PORT: u16 = 6549;
const ADMIN_PORT_OFFSET: u16 = 10;
const PLACEHOLDER_PREFIX: &str = "REPLACE_WITH_";
const CA_CERTIFICATE_PATH: &str = "tls/ca.pem";

#[derive(Subcommand)]
pub enum ConfigCommand {
    /// Write a configuration with new credentials, and its certificates
    Create(CreateArguments),
    /// Report the first mistake in a configuration, or list its nodes and what is unsafe
    Check(ConfigPath),
    /// Write the files that the [tls] section names, for every host in the configuration. An existing CA is kept
    Certificates(ConfigPath),
}

#[derive(Args)]
pub struct ConfigPath {
    #[arg(long = "config", value_name = "FILE")]
    path: PathBuf,
}

#[derive(Args)]
pub struct CreateArguments {
    #[command(flatten)]
    config: ConfigPath,
    /// The machines' names or IP addresses. Each gets a compute node and a page server; the first ones get the rest
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST,...")]
    hosts: Vec<String>,
    /// Each node's data is in a subdirectory of this one
    #[arg(long, value_name = "DIR", default_value = "/var/lib/waterline")]
    data_directory: String,
    /// The URL of the S3 service
    #[arg(long, value_name = "URL", required_unless_present = "object_store_host", requires = "bucket")]
    endpoint: Option<String>,
    /// Accept an http:// endpoint on another machine, to which every row travels unencrypted
    #[arg(long, requires = "endpoint")]
    allow_http: bool,
    /// Instead of an S3 service, run the built-in one on these machines. It is not replicated, so it suits trials only
    #[arg(long, value_delimiter = ',', value_name = "HOST,...", conflicts_with = "endpoint")]
    object_store_host: Vec<String>,
    #[arg(long)]
    region: Option<String>,
    #[arg(long)]
    bucket: Option<String>,
}

pub fn run_config_command(command: ConfigCommand) -> Result<()> {
    match command {
        ConfigCommand::Create(arguments) => create_config(&arguments),
        ConfigCommand::Check(ConfigPath { path }) => {
            let config = Arc::new(ClusterConfig::load(&path)?);
            config
                .check_symbolic_links()
                .and_then(|()| crate::block_on(check_compute_nodes(&config)))
                .with_context(|| format!("invalid configuration in {}", path.display()))?;
            for node in &config.nodes {
                println!(
                    "{}: {} at {}, with {} of disk and {} of memory",
                    node.name, node.role, node.address, node.disk_budget, node.memory_budget
                );
            }
            review::list_warnings(&config).iter().for_each(|warning| println!("warning: {warning}"));
            Ok(())
        }
        ConfigCommand::Certificates(config) => certificates::write_certificates(&ClusterConfig::load(&config.path)?),
    }
}

async fn check_compute_nodes(config: &Arc<ClusterConfig>) -> Result<()> {
    let mut checked_settings = BTreeSet::new();
    for (index, node) in config.nodes.iter().enumerate() {
        if !node.postgres_settings.is_empty() && checked_settings.insert(&node.postgres_settings) {
            let result =
                waterline_compute::check_postgres_settings(NodeContext::new(config.clone(), node.clone())).await;
            result.with_context(|| format!("node[{index}].postgres_settings"))?;
        }
    }
    Ok(())
}

fn create_config(arguments: &CreateArguments) -> Result<()> {
    let path = &arguments.config.path;
    ensure!(!path.exists(), "{} exists; a new one would have other credentials", path.display());
    let mut table = create_base_config();
    let mut nodes = list_nodes(&arguments.hosts, &arguments.data_directory);
    let store = &mut table["object_store"];
    for (key, value) in
        [("endpoint", &arguments.endpoint), ("region", &arguments.region), ("bucket", &arguments.bucket)]
    {
        if let Some(value) = value {
            store[key] = value.as_str().into();
        }
    }
    if arguments.allow_http {
        store.as_table_mut().expect("a section").insert("allow_http".into(), true.into());
    }
    if let Some(host) = arguments.object_store_host.first() {
        store["endpoint"] = format!("https://{}", format_address(host, OBJECT_STORE_PORT)).into();
        store.as_table_mut().expect("a section").insert("ca_certificate".into(), CA_CERTIFICATE_PATH.into());
        for (index, host) in arguments.object_store_host.iter().enumerate() {
            nodes.push(create_node(Role::ObjectStore, index, host, OBJECT_STORE_PORT, &arguments.data_directory));
        }
    } else {
        for key in ["read_write", "read_only"] {
            let placeholder = format!("{PLACEHOLDER_PREFIX}{}_KEY", key.to_uppercase());
            let secret = format!("{PLACEHOLDER_PREFIX}SECRET");
            store[key] = toml! { access_key_id = (placeholder) secret_access_key = (secret) }.into();
        }
        table.remove("analytics");
    }
    table.extend(toml! {
        [tls]
        ca_certificate = CA_CERTIFICATE_PATH
        certificate = "tls/node.pem"
        private_key = "tls/node.key"
    });
    table.insert("node".into(), nodes.into());

    let text = toml::to_string(&table)?;
    let directory = std::path::absolute(path)?.with_file_name("");
    let config = ClusterConfig::parse(&text, &directory).context("the options give an invalid configuration")?;
    write_private_file(path, &text)?;
    match arguments.object_store_host.first() {
        None => println!("Wrote {}. Put the bucket's two access keys into it.", path.display()),
        Some(_) => println!("Wrote {}.", path.display()),
    }
    certificates::write_certificates(&config)
}

fn list_nodes(hosts: &[String], data_directory: &str) -> Vec<Table> {
    let mut nodes = Vec::new();
    for (role, port) in ROLE_PORTS {
        let node_count = match role {
            Role::Compute | Role::Pageserver => hosts.len(),
            // Two log nodes would tolerate no more failures than one.
            Role::Log if hosts.len() < 3 => 1,
            Role::Log => 3,
            _ => 2,
        };
        let indexed_hosts = hosts.iter().take(node_count).enumerate();
        nodes.extend(indexed_hosts.map(|(index, host)| create_node(role, index, host, port, data_directory)));
    }
    nodes
}

fn create_node(role: Role, index: usize, host: &str, port: u16, data_directory: &str) -> Table {
    let name = get_node_name(role, index);
    let mut node = toml! {
        name = (name.as_str())
        role = (role.to_string())
        address = (format_address(host, port))
        admin_address = (format_address(host, port + ADMIN_PORT_OFFSET))
        data_directory = (format!("{data_directory}/{name}"))
        zone = host
    };
    if role == Role::Metadata {
        node.insert("catalog_address".into(), format_address(host, CATALOG_PORT).into());
    }
    node
}

fn format_address(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}
