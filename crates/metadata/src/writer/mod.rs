//! The one writer of the manifest chain.
//!
//! A writer extends only a manifest of its own epoch or an earlier one, and starts by committing a fence. After that
//! its predecessor's next put conflicts, and the predecessor finds the higher epoch and stops.

mod attempt;
mod probe;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use waterline_columnar::manifest::format::{CheckpointName, encode_object, get_delta_path, list_deltas, read_object};
use waterline_columnar::manifest::{Delta, Edit, Manifest, ManifestReader};
use waterline_columnar::{FileId, convert_store_error};
use waterline_types::{ClusterIdentity, ClusterVersion, Epoch, Error, ErrorKind, Lsn, Result, error};

pub use attempt::{CommitAttempt, CommitOutcome, StoreRequest, StoreResponse};
pub use waterline_columnar::clock::get_unix_ms;

pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Receives each object store failure that the writer retries.
pub type ErrorObserver = Box<dyn Fn(&Error) + Send + Sync>;

pub struct ManifestWriter {
    store: Arc<dyn ObjectStore>,
    reader: Arc<ManifestReader>,
    cluster: Option<ClusterIdentity>,
    epoch: Epoch,
    head: Arc<Manifest>,
    observe_error: ErrorObserver,
}

impl ManifestWriter {
    /// Fences all earlier epochs. Fails with `WrongNode` if a later epoch has written.
    pub async fn take_over(
        store: Arc<dyn ObjectStore>,
        reader: Arc<ManifestReader>,
        epoch: Epoch,
        observe_error: ErrorObserver,
    ) -> Result<Self> {
        let cluster = reader.get_cluster().cloned();
        Self::take_over_for_cluster(store, reader, cluster, epoch, Lsn::MAX, observe_error).await
    }

    /// With a `reader` that is bound to no log, `cluster` replaces the one that has written the bucket so far.
    /// Nothing is committed if the watermark is above `max_watermark`, the highest that the caller has checked.
    pub(crate) async fn take_over_for_cluster(
        store: Arc<dyn ObjectStore>,
        reader: Arc<ManifestReader>,
        cluster: Option<ClusterIdentity>,
        epoch: Epoch,
        max_watermark: Lsn,
        observe_error: ErrorObserver,
    ) -> Result<Self> {
        probe::check_conditional_put(&*store).await?;
        let own_id = cluster.as_ref().map(|cluster| cluster.id);
        let get_timeline = |cluster: Option<&ClusterIdentity>| {
            cluster.filter(|cluster| Some(cluster.id) == own_id).map_or(0, |cluster| cluster.get_history().timeline)
        };
        let mut writer = Self { store, reader, cluster, epoch, head: Arc::default(), observe_error };
        loop {
            writer.head = writer.reader.load_latest().await?;
            if writer.head.watermark > max_watermark {
                return Err(error!(InvalidInput, "another restore or cluster has written to the bucket meanwhile"));
            }
            // A timeline may assign the epochs of its predecessor again.
            if (get_timeline(writer.head.cluster.as_ref()), writer.head.epoch)
                > (get_timeline(writer.cluster.as_ref()), epoch)
            {
                let newer_epoch = writer.head.epoch;
                return Err(error!(
                    WrongNode,
                    "the manifest was written in epoch {newer_epoch}, after this node's epoch {epoch}"
                ));
            }
            match writer.commit_edit(Edit::Fence, FileId::default()).await {
                Err(error) if error.kind == ErrorKind::WrongNode => {}
                result => return result.map(|_| writer),
            }
        }
    }

    pub fn get_head(&self) -> &Arc<Manifest> {
        &self.head
    }

    /// Validates and commits `edit`, and forbids later edits to add files below `min_new_file_id`.
    ///
    /// Retries for as long as the object store fails. `WrongNode` means that another writer has taken over, that
    /// `edit` may or may not be in the chain, and that this writer can commit nothing more.
    pub async fn commit_edit(&mut self, edit: Edit, min_new_file_id: FileId) -> Result<Arc<Manifest>> {
        self.head.validate_edit(&edit)?;
        let delta = Delta {
            number: self.head.number + 1,
            id: rand::random(),
            parent_id: self.head.id,
            epoch: self.epoch,
            unix_ms: get_unix_ms().max(self.head.unix_ms),
            min_new_file_id: min_new_file_id.max(self.head.min_new_file_id),
            edit,
            cluster: self.cluster.clone(),
        };
        let next = Arc::new(self.head.apply_delta(&delta)?);
        match self.put_delta(&delta, next.control.version).await? {
            CommitOutcome::Won => {
                self.reader.insert_version(next.clone());
                self.head = next.clone();
                Ok(next)
            }
            outcome => {
                Err(error!(WrongNode, "another writer has taken over at manifest {} ({outcome:?})", delta.number))
            }
        }
    }

    async fn put_delta(&self, delta: &Delta, version: ClusterVersion) -> Result<CommitOutcome> {
        let bytes = encode_object(delta, version)?;
        metrics::counter!("waterline_manifest_written_bytes_total").increment(bytes.len() as u64);
        let mut attempt = CommitAttempt::new(delta.id);
        loop {
            let response = self.execute_request(attempt.get_request(), delta.number, &bytes).await;
            let response = response.inspect_err(&self.observe_error).unwrap_or(StoreResponse::Failed);
            if let Some(outcome) = attempt.handle_response(response) {
                return Ok(outcome);
            }
            if matches!(response, StoreResponse::Failed | StoreResponse::Read(None)) {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn execute_request(&self, request: StoreRequest, number: u64, bytes: &Bytes) -> Result<StoreResponse> {
        let path = get_delta_path(number);
        match request {
            StoreRequest::CreateDelta => {
                match self.store.put_opts(&path, bytes.clone().into(), PutMode::Create.into()).await {
                    Ok(_) => Ok(StoreResponse::Created),
                    Err(object_store::Error::AlreadyExists { .. }) => Ok(StoreResponse::AlreadyExists),
                    Err(cause) => Err(convert_store_error(format_args!("writing manifest {number}"), &cause)),
                }
            }
            StoreRequest::ReadDelta => {
                Ok(StoreResponse::Read(read_object::<Delta>(&*self.store, &path).await?.map(|delta| delta.id)))
            }
            StoreRequest::ListSuccessors => {
                let numbers = list_deltas(&*self.store, number.saturating_sub(2)).await?;
                // Without its parent the delta is in a bucket that has lost the chain, and must not be announced.
                let is_head = numbers.into_iter().eq((number - 1).max(1)..=number);
                Ok(StoreResponse::Listed { has_successor: !is_head })
            }
        }
    }
}

/// Stores `manifest`, which must be committed. Every copy of one checkpoint is equal, so the put needs no condition.
pub async fn write_checkpoint(store: &dyn ObjectStore, manifest: Arc<Manifest>) -> Result<()> {
    let name = CheckpointName::for_manifest(&manifest);
    let encoding = tokio::task::spawn_blocking(move || encode_object(&*manifest, manifest.control.version));
    let bytes = encoding.await.map_err(|cause| error!(Internal, "cannot encode a checkpoint: {cause}"))??;
    metrics::gauge!("waterline_manifest_checkpoint_bytes").set(bytes.len() as f64);
    metrics::counter!("waterline_manifest_written_bytes_total").increment(bytes.len() as u64);
    let result = store.put(&name.to_path(), bytes.into()).await;
    result.map(drop).map_err(|cause| convert_store_error(format_args!("writing checkpoint {}", name.number), &cause))
}
