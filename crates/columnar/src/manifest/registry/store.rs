//! Stores a registry as numbered objects. None is ever deleted, so no conditional put can reuse a number.

use object_store::path::Path;
use object_store::{ObjectStore, PutMode};
use waterline_types::{ClusterId, ClusterVersion, Result};

use super::MemberRegistry;
use crate::convert_store_error;
use crate::manifest::format::{MEMBERS_PREFIX, collect_names, encode_object, read_object};

pub fn get_registry_path(cluster_id: ClusterId, version: u64) -> Path {
    format!("{MEMBERS_PREFIX}/{cluster_id}/{version:020}").into()
}

/// Returns `None` if the bucket has no registry of `cluster_id`, as in formats 1 to 3.
pub async fn load_registry(store: &dyn ObjectStore, cluster_id: ClusterId) -> Result<Option<MemberRegistry>> {
    let objects = store.list(Some(&format!("{MEMBERS_PREFIX}/{cluster_id}").into()));
    match collect_names(objects, |name| name.parse().ok()).await?.last() {
        Some(&version) => read_object(store, &get_registry_path(cluster_id, version)).await,
        None => Ok(None),
    }
}

/// Stores `registry` as the first version, unless one exists. The caller has checked that the bucket is the cluster's.
pub async fn create_registry(store: &dyn ObjectStore, cluster_id: ClusterId, registry: &MemberRegistry) -> Result<()> {
    while load_registry(store, cluster_id).await?.is_none() && !put_version(store, cluster_id, registry).await? {}
    Ok(())
}

/// Applies `modify` to the newest version atomically, and returns the result. Writes nothing if that changes nothing.
pub async fn update_registry(
    store: &dyn ObjectStore,
    cluster_id: ClusterId,
    modify: impl Fn(&mut MemberRegistry),
) -> Result<Option<MemberRegistry>> {
    while let Some(current) = load_registry(store, cluster_id).await? {
        let mut next = current.clone();
        modify(&mut next);
        if next == current {
            return Ok(Some(current));
        }
        next.version += 1;
        if put_version(store, cluster_id, &next).await? {
            return Ok(Some(next));
        }
    }
    Ok(None)
}

/// Returns false if the version exists, or another put of it is in progress.
async fn put_version(store: &dyn ObjectStore, cluster_id: ClusterId, registry: &MemberRegistry) -> Result<bool> {
    let path = get_registry_path(cluster_id, registry.version);
    match store.put_opts(&path, encode_object(registry, ClusterVersion::FIRST)?.into(), PutMode::Create.into()).await {
        Ok(_) => Ok(true),
        Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
        Err(cause) => Err(convert_store_error(format_args!("writing {path}"), &cause)),
    }
}
