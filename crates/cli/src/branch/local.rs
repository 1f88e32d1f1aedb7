//! The directory and the processes of a branch of a local cluster.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use toml::{Table, Value};
use waterline_columnar::{BRANCHES_PREFIX, get_root_uri};
use waterline_protocol::config::split_address;
use waterline_protocol::{ClusterConfig, Role};
use waterline_types::ControlState;

use super::Branch;
use crate::config_file::{create_base_config, write_private_file};
use crate::local::{LocalCluster, TopologyOptions, WaitOptions, start_configured_cluster};
use crate::pin::check_name;
use crate::target::Target;

/// The distance between the base ports that are tried.
const PORT_BLOCK_SIZE: u16 = 100;

pub(super) struct LocalBranch {
    parent: LocalCluster,
    cluster: LocalCluster,
    /// Excludes other commands on the parent's branches.
    _directory_lock: File,
}

fn list_ports(config: &ClusterConfig) -> impl Iterator<Item = u16> {
    config.nodes.iter().filter_map(|node| Some(split_address(&node.address)?.1))
}

/// Relative paths in a configuration start at its directory.
fn resolve_paths(section: &mut Table, keys: &[&str], directory: &Path) {
    for (_, value) in section.iter_mut().filter(|(key, _)| keys.iter().any(|name| key.ends_with(name))) {
        if let Some(path) = value.as_str() {
            *value = directory.join(path).display().to_string().into();
        }
    }
}

impl LocalBranch {
    /// Returns `None` unless `target` is a local cluster.
    pub fn lock_branch(target: &Target, name: &str) -> Result<Option<Self>> {
        check_name("branch", name)?;
        let Some(parent) = target.get_local_cluster()? else { return Ok(None) };
        parent.load_config()?;
        let directory_lock = File::open(&parent.directory)?;
        directory_lock.lock()?;
        let cluster = LocalCluster::new(&parent.directory.join(BRANCHES_PREFIX).join(name))?;
        Ok(Some(Self { parent, cluster, _directory_lock: directory_lock }))
    }

    /// Also avoids the ports of stopped branches.
    fn find_base_port(&self) -> Result<u16> {
        let parent_port = list_ports(&self.parent.load_config()?).min().unwrap_or_default();
        let configs = self.parent.list_branch_clusters().into_iter().filter_map(|cluster| cluster.load_config().ok());
        let used_ports: Vec<u16> = configs.flat_map(|config| list_ports(&config).collect::<Vec<_>>()).collect();
        let is_free = |port| !used_ports.contains(&port) && TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        let mut base_ports = (parent_port..u16::MAX - PORT_BLOCK_SIZE).step_by(PORT_BLOCK_SIZE.into()).skip(1);
        base_ports
            .find(|&port| (port..port + PORT_BLOCK_SIZE).all(is_free))
            .context("no ports are free; use --base-port")
    }

    /// Returns the parent's configuration with other ports and new credentials, so that no token of the parent reads the
    /// branch, and no node joins the wrong cluster. The object store stays the parent's.
    pub fn build_config(&self, branch: &Branch<'_>, topology: &TopologyOptions) -> Result<String> {
        let directory = &self.cluster.directory;
        ensure!(branch.pinned_lsn.is_some() || !directory.exists(), "{} exists", directory.display());
        let mut table: Table = fs::read_to_string(self.parent.get_config_path())?.parse()?;
        table.insert("credentials".into(), create_base_config()["credentials"].clone());
        // Only the catalog's own S3 endpoint serves the inherited files.
        if let Some(Value::Table(analytics)) = table.get_mut("analytics") {
            analytics.retain(|key, _| !["user", "engine_key", "credential_vending"].contains(&key));
        }
        for section in table.iter_mut().filter_map(|(_, section)| section.as_table_mut()) {
            resolve_paths(section, &["certificate", "private_key"], &self.parent.directory);
        }
        let store = table["object_store"].as_table_mut().context("object_store is not a section")?;
        store.insert("prefix".into(), branch.store_config.prefix.clone().into());
        let mut nodes: Vec<Table> = table["node"].clone().try_into()?;
        nodes.retain(|node| node["role"].as_str() != Some(&Role::ObjectStore.to_string()));
        for node in &mut nodes {
            node.retain(|key, _| !key.ends_with("address"));
            node.insert("data_directory".into(), node["name"].clone());
        }
        table.insert("node".into(), nodes.into());
        topology.with_default_base_port(|| self.find_base_port())?.update_config(&mut table)?;
        let text = toml::to_string(&table)?;
        let config = ClusterConfig::parse(&text, directory).context("the options give an invalid configuration")?;
        let is_in_branch = get_root_uri(&config.object_store) == get_root_uri(&branch.store_config);
        ensure!(is_in_branch, "--set cannot change the bucket or the prefix of a branch");
        Ok(text)
    }

    /// Replaces what an interrupted run has written. No node has run there.
    pub fn prepare_directory(&self, config_text: &str, control: &ControlState) -> Result<()> {
        self.remove_directory()?;
        write_private_file(&self.cluster.get_config_path(), config_text)?;
        let config = self.cluster.load_config()?;
        config.iter_initial_log_members().try_for_each(|node| waterline_log::seed_directory(&config, node, control))
    }

    pub async fn start_cluster(&self) -> Result<()> {
        let directory = self.cluster.directory.display();
        eprintln!("starting the cluster in {directory}");
        let result = start_configured_cluster(&self.cluster, &WaitOptions::default()).await;
        result.with_context(|| {
            format!("the branch exists, but did not start; run `waterline local start --dir {directory}`")
        })
    }

    /// Returns whether the branch has a configuration in its directory.
    pub async fn stop_cluster(&self) -> Result<bool> {
        let is_configured = self.cluster.get_config_path().exists();
        if is_configured {
            self.cluster.stop_nodes(&self.cluster.load_config()?.nodes).await?;
        }
        Ok(is_configured)
    }

    pub fn remove_directory(&self) -> Result<()> {
        let directory = &self.cluster.directory;
        if directory.exists() {
            fs::remove_dir_all(directory).with_context(|| format!("cannot remove {}", directory.display()))?;
        }
        Ok(())
    }
}
