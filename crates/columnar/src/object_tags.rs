//! The tags by which the object store denies vended credentials the objects that are written after a revocation.
//!
//! A session policy denies an object if its creation time is later than that of every object of the loaded table, and
//! its digest of the tokens and grants is not the one under which the client was authenticated.

use object_store::TagSet;
use object_store::path::Path;
use waterline_protocol::ClusterConfig;
use waterline_protocol::analytics::compute_grants_digest;

use crate::{FileName, ICEBERG_PREFIX};

/// The Unix time in microseconds. For a column file it is the time in its id, whenever the file is uploaded.
pub const CREATION_TIME_TAG: &str = "time";
/// The writer's [`compute_grants_digest`].
pub const GRANTS_DIGEST_TAG: &str = "grants";

pub fn format_grants_digest(digest: u64) -> String {
    format!("{digest:016x}")
}

/// Adds no tag to an object that engines do not read. `path` is relative to the cluster's prefix.
pub(crate) fn add_object_tags(tags: &mut TagSet, config: &ClusterConfig, path: &Path) {
    let creation_unix_us = match FileName::parse_path(path) {
        Some(name) => name.id.get_creation_unix_us(),
        None if path.prefix_matches(&ICEBERG_PREFIX.into()) => crate::clock::get_unix_us(),
        None => return,
    };
    // The catalog may have noticed a revocation before this process's next periodic reload.
    config.reload_file();
    tags.push(CREATION_TIME_TAG, &creation_unix_us.to_string());
    tags.push(GRANTS_DIGEST_TAG, &format_grants_digest(config.with_current(compute_grants_digest)));
}
