//! The operations that involve keys of several nodes, and each node's part in them.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use s3s::S3Result;
use s3s::dto::StreamingBlob;

use crate::body::{run_blocking, send_range};
use crate::listing::{ListingPage, ListingRequest};
use crate::peers::Peers;
use crate::storage::{Storage, convert_io_error};

/// Bounds the requests for a page whose keys change continuously.
const MAX_LISTING_ROUNDS: usize = 6;

#[derive(Clone)]
pub struct Bucket {
    pub storage: Arc<Storage>,
    pub peers: Arc<Peers>,
}

impl Bucket {
    /// The nodes answer at different times. If a writer creates a successor and then deletes its predecessor, as that of
    /// the manifest does, one round could miss both. So rounds are repeated until two agree. The last round still has every
    /// object that existed throughout the request.
    pub async fn list_objects(&self, request: &ListingRequest) -> S3Result<ListingPage> {
        let mut previous_page = None;
        for _ in 0..MAX_LISTING_ROUNDS {
            let mut pages = self.peers.list_objects(request).await?;
            if pages.is_empty() {
                return Ok(self.storage.list_objects(request));
            }
            pages.push(self.storage.list_objects(request));
            let page = request.merge_pages(pages);
            if previous_page.replace(page) == previous_page {
                break;
            }
        }
        Ok(previous_page.expect("there is at least one round"))
    }

    /// Fails unless every key is deleted. The nodes that answer delete their keys in any case.
    pub async fn delete_objects(&self, keys: impl Iterator<Item = String>) -> S3Result<()> {
        let mut keys_by_owner = BTreeMap::<_, Vec<_>>::new();
        for key in keys {
            keys_by_owner.entry(self.peers.get_topology().find_remote_owner(&key)).or_default().push(key);
        }
        let deletions = keys_by_owner.into_iter().map(|(owner_index, keys)| async move {
            match owner_index {
                Some(index) => self.peers.delete_objects(index, &keys).await,
                None => self.delete_own_objects(keys).await,
            }
        });
        join_all(deletions).await.into_iter().collect()
    }

    pub async fn delete_own_objects(&self, keys: Vec<String>) -> S3Result<()> {
        let storage = self.storage.clone();
        run_blocking(move || keys.iter().try_for_each(|key| storage.delete_object(key))).await
    }

    /// Does not verify the object's checksums.
    pub async fn read_object(&self, key: &str) -> S3Result<StreamingBlob> {
        match self.peers.get_topology().find_remote_owner(key) {
            Some(index) => self.peers.read_object(index, key).await,
            None => self.read_own_object(key),
        }
    }

    pub fn read_own_object(&self, key: &str) -> S3Result<StreamingBlob> {
        let (object, version) = self.storage.open_reader(key, false)?;
        send_range(object, 0..version.size_bytes).map_err(convert_io_error)
    }
}
