//! A migration's private directory, with its plan, locks and spool. The target database records the progress.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use waterline_compute::{Installation, derive_peer_password};
use waterline_migration::apply::ApplyPlan;
use waterline_migration::is_permanent;
use waterline_migration::settings::SourceSettings;
use waterline_migration::source::{Source, SourceUrl};
use waterline_migration::spool::Spool;
use waterline_migration::table::Table;
use waterline_migration::target::{ClusterAccess, TargetDatabase};
use waterline_protocol::config::split_address;
use waterline_protocol::{ClusterConfig, Role};

use super::database_rules::DatabaseRules;
use super::schema::RowType;
use crate::target::Target;

pub const PLAN_FILE: &str = "plan.json";
/// Exists from shortly before the cutover drops the slot.
pub const CUTOVER_FILE: &str = "cutover.json";
/// Held while a command starts or ends the worker or the migration.
pub const COMMAND_LOCK: &str = "command.lock";
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
pub const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct MigrationTarget {
    #[command(flatten)]
    cluster: Target,
    /// The parent of the migration's directory, which buffers the source's changes [default: that of the configuration]
    #[arg(long, value_name = "DIR")]
    state_directory: Option<PathBuf>,
}

impl MigrationTarget {
    pub fn get_directory(&self) -> Result<StateDirectory> {
        let default_parent = self.cluster.get_config_path()?.with_file_name("");
        let parent = self.state_directory.as_ref().unwrap_or(&default_parent);
        Ok(StateDirectory { path: std::path::absolute(parent.join("waterline-migration"))? })
    }
}

pub struct StateDirectory {
    pub path: PathBuf,
}

impl StateDirectory {
    pub fn has_file(&self, name: &str) -> bool {
        self.path.join(name).exists()
    }

    pub fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let path = self.path.join(name);
        let result = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        result.with_context(|| format!("cannot read {}", path.display()))
    }

    /// Replaces the file atomically and durably. Only its owner can read it.
    pub fn write_json(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let write_file = || {
            let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
            file.write_all(&serde_json::to_vec(value)?)?;
            file.as_file().sync_all()?;
            file.persist(self.path.join(name))?;
            anyhow::Ok(File::open(&self.path)?.sync_all()?)
        };
        write_file().with_context(|| format!("cannot write {name} in {}", self.path.display()))
    }

    /// The lock ends when the file is closed.
    pub fn try_acquire_lock(&self, name: &str) -> Result<Option<File>> {
        let file = File::create(self.path.join(name))
            .with_context(|| format!("cannot open {name} in {}", self.path.display()))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => Ok(None),
            result => Ok(result.map(|()| Some(file))?),
        }
    }

    pub async fn acquire_lock(&self, name: &str) -> Result<File> {
        loop {
            match self.try_acquire_lock(name)? {
                Some(file) => return Ok(file),
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub source_url: SourceUrl,
    /// Also the name of the publication.
    pub slot_name: String,
    pub database: String,
    /// The options of CREATE DATABASE.
    pub database_options: String,
    pub job_count: usize,
    pub tables: Vec<Table>,
    pub schema_dump: String,
    #[serde(default)]
    pub row_types: Vec<RowType>,
    #[serde(default)]
    pub settings: SourceSettings,
    /// The names and values that ALTER DATABASE gives the target.
    #[serde(default)]
    pub database_settings: Vec<(String, String)>,
    /// As the source had them at the start.
    #[serde(default)]
    pub database_rules: Option<DatabaseRules>,
    /// The settings whose values the target rejects, and that `settings` therefore lacks.
    #[serde(default)]
    pub rejected_setting_names: Vec<String>,
    #[serde(default)]
    pub is_apply_parallel: bool,
}

impl Plan {
    /// The plan of release 39505730 has no settings, and only `status` and `abort` accept it.
    pub fn require_current_format(&self) -> Result<()> {
        anyhow::ensure!(
            !self.settings.values.is_empty(),
            "an earlier release started this migration, so its copy may be wrong; abort it and start again"
        );
        Ok(())
    }

    pub fn get_apply_plan(&self) -> ApplyPlan<'_> {
        ApplyPlan { tables: &self.tables, settings: &self.settings, is_parallel: self.is_apply_parallel }
    }
}

fn read_cluster_access(config: &ClusterConfig) -> Result<ClusterAccess> {
    let addresses = config.iter_nodes(Role::Compute).filter_map(|node| split_address(&node.address));
    let read_file = |path: &Path| fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    Ok(ClusterAccess {
        addresses: addresses.map(|(host, port)| (host.to_owned(), port)).collect(),
        user: "pg_waterline_peer".to_owned(),
        password: derive_peer_password(&config.credentials.cluster_secret),
        trusted_certificates: config.tls.as_ref().map(|tls| read_file(&tls.ca_certificate)).transpose()?,
    })
}

pub fn create_source(url: SourceUrl) -> Result<Source> {
    Ok(Source { url, program_directory: Installation::find()?.get_program("") })
}

pub struct Migration {
    pub config: ClusterConfig,
    pub config_path: PathBuf,
    pub directory: StateDirectory,
    pub plan: Plan,
    pub source: Source,
    pub target: TargetDatabase,
    pub spool: Spool,
}

impl Migration {
    pub fn new(arguments: &MigrationTarget, plan: Plan) -> Result<Self> {
        let (config, directory) = (arguments.cluster.load_config()?, arguments.get_directory()?);
        let target_config = config.clone();
        let target = TargetDatabase::new(&plan.database, move || target_config.with_current(read_cluster_access));
        let (source, spool) =
            (create_source(plan.source_url.clone())?, Spool { directory: directory.path.join("spool") });
        Ok(Self { config, config_path: arguments.cluster.get_config_path()?, directory, plan, source, target, spool })
    }

    pub fn open_existing(arguments: &MigrationTarget) -> Result<Self> {
        let directory = arguments.get_directory()?;
        let plan = directory.read_json(PLAN_FILE)?;
        Self::new(
            arguments,
            plan.with_context(|| format!("no migration is in progress in {}", directory.path.display()))?,
        )
    }

    /// Repeats `operation` after transient errors, until the retry timeout has passed since the first.
    pub async fn retry_operation<T>(&self, operation: impl AsyncFn() -> Result<T>) -> Result<T> {
        let (timeout, mut first_failure_time) = (Duration::from_millis(self.config.settings.retry_timeout_ms), None);
        loop {
            match operation().await {
                Err(error)
                    if !is_permanent(&error)
                        && first_failure_time.get_or_insert_with(Instant::now).elapsed() < timeout =>
                {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }
}
