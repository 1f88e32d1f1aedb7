//! The options that select a cluster.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use waterline_protocol::ClusterConfig;

use crate::local::LocalCluster;

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct Target {
    /// The directory of a local cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
    /// The configuration file of a cluster
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl Target {
    pub fn get_local_cluster(&self) -> Result<Option<LocalCluster>> {
        self.directory.as_deref().map(LocalCluster::new).transpose()
    }

    pub fn get_config_path(&self) -> Result<PathBuf> {
        let local_path = self.get_local_cluster()?.map(|cluster| cluster.get_config_path());
        Ok(local_path.or_else(|| self.config.clone()).expect("clap requires --dir or --config"))
    }

    pub fn load_config(&self) -> Result<ClusterConfig> {
        match self.get_local_cluster()? {
            Some(cluster) => cluster.load_config(),
            None => ClusterConfig::load(self.config.as_deref().expect("clap requires --dir or --config")),
        }
    }
}
