//! Writing configuration files.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use toml::{Table, toml};
use waterline_protocol::Role;
use waterline_protocol::config::Secret;

/// Returns a configuration with new credentials and no nodes.
pub fn create_base_config() -> Table {
    let generate_secret = || Secret::generate().0;
    toml! {
        [credentials]
        cluster_secret = (generate_secret())
        postgres_password = (generate_secret())
        analytics_token = (generate_secret())
        monitoring_token = (generate_secret())

        [object_store]
        endpoint = ""
        region = "us-east-1"
        bucket = "waterline"
        read_write = { access_key_id = "waterline-read-write", secret_access_key = (generate_secret()) }
        read_only = { access_key_id = "waterline-read-only", secret_access_key = (generate_secret()) }

        [analytics]
        engine_key = { access_key_id = "waterline-engine", secret_access_key = (generate_secret()) }
    }
}

pub fn get_node_name(role: Role, index: usize) -> String {
    if role == Role::ObjectStore && index == 0 { role.to_string() } else { format!("{role}-{index}") }
}

/// Atomically and durably replaces a file that holds secrets.
pub fn write_private_file(path: &Path, text: &str) -> Result<()> {
    let write_file = || {
        let directory = std::path::absolute(path)?.with_file_name("");
        fs::create_dir_all(&directory)?;
        // A temporary file is always new, and has mode 0600.
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        fs::File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
