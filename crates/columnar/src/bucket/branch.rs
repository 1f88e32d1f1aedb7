//! The object store of a branch: its own prefix, `PARENT/branches/NAME`, over the column files of its parent.
//!
//! Invariant, enforced by [`BranchStore`]: the only request that reaches the parent's prefix is a read of a column file.
//! So to a branch's collector, listings and deletions, the inherited files do not exist.

use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult,
};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use waterline_protocol::config::ObjectStoreConfig;
use waterline_types::{ClusterVersion, Result};

use super::convert_store_error;
use crate::manifest::format::{BRANCH_RECORD_PATH, encode_object, read_object};
use crate::{FileId, FileName};

/// It has a directory for each branch.
pub const BRANCHES_PREFIX: &str = "branches";

/// Stored under the branch's own prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchRecord {
    /// No inherited file has a greater id.
    pub max_inherited_id: FileId,
    pub state: BranchState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BranchState {
    Creating,
    Ready,
    Deleting,
}

impl BranchRecord {
    pub async fn read_record(store: &dyn ObjectStore) -> Result<Option<Self>> {
        read_object(store, &BRANCH_RECORD_PATH.into()).await
    }

    pub async fn write_record(&self, store: &dyn ObjectStore) -> Result<()> {
        let result = store.put(&BRANCH_RECORD_PATH.into(), encode_object(self, ClusterVersion::V6)?.into()).await;
        result.map(drop).map_err(|cause| convert_store_error("writing the record of a branch", &cause))
    }
}

pub fn build_branch_config(parent: &ObjectStoreConfig, name: &str) -> ObjectStoreConfig {
    let prefix = format!("{}/{BRANCHES_PREFIX}/{name}", parent.prefix.trim_matches('/'));
    ObjectStoreConfig { prefix: prefix.trim_start_matches('/').to_owned(), ..parent.clone() }
}

/// The inverse of [`build_branch_config`].
pub(super) fn find_parent_config(config: &ObjectStoreConfig) -> Option<ObjectStoreConfig> {
    let parts: Vec<_> = config.prefix.trim_matches('/').split('/').collect();
    let [parent_parts @ .., BRANCHES_PREFIX, _] = &parts[..] else { return None };
    Some(ObjectStoreConfig { prefix: parent_parts.join("/"), ..config.clone() })
}

#[derive(Debug)]
pub(super) struct BranchStore {
    own: Arc<dyn ObjectStore>,
    parent: Arc<dyn ObjectStore>,
    /// `None` for a cluster that only has a prefix of this form.
    max_inherited_id: OnceCell<Option<FileId>>,
}

impl BranchStore {
    pub fn new(own: Arc<dyn ObjectStore>, parent: Arc<dyn ObjectStore>) -> Self {
        Self { own, parent, max_inherited_id: OnceCell::new() }
    }

    async fn may_be_inherited(&self, path: &Path) -> object_store::Result<bool> {
        let Some(name) = FileName::parse_path(path) else { return Ok(false) };
        let read_id = async || BranchRecord::read_record(&*self.own).await.map(|record| Some(record?.max_inherited_id));
        match self.max_inherited_id.get_or_try_init(read_id).await {
            Ok(&max_id) => Ok(Some(name.id) <= max_id),
            Err(error) => Err(object_store::Error::Generic { store: "branch", source: error.message.into() }),
        }
    }
}

impl std::fmt::Display for BranchStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.own.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for BranchStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        if self.may_be_inherited(path).await? {
            match self.parent.get_opts(path, options.clone()).await {
                // The branch's catalog unpacks inherited files, and a writer's clock may be behind the parent's.
                Err(object_store::Error::NotFound { .. }) => {}
                result => return result,
            }
        }
        self.own.get_opts(path, options).await
    }

    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> object_store::Result<PutResult> {
        self.own.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> object_store::Result<Box<dyn MultipartUpload>> {
        self.own.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, object_store::Result<Path>>,
    ) -> BoxStream<'static, object_store::Result<Path>> {
        self.own.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, object_store::Result<ObjectMeta>> {
        self.own.list(prefix)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, object_store::Result<ObjectMeta>> {
        self.own.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> object_store::Result<ListResult> {
        self.own.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> object_store::Result<()> {
        self.own.copy_opts(from, to, options).await
    }
}
