//! Copies whole column files to a restore's target, in parallel, and skips those of an interrupted run.
//!
//! Invariant: `copy_file` succeeds only for a copy that has matched the manifest's checksums, in this run or, as a marker
//! records, in an earlier one. The target's store gives a copy a new checksum, which Iceberg engines trust.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use waterline_columnar::manifest::format::RESTORES_PREFIX;
use waterline_columnar::{FileInfo, FileReader, ServerCopier, Upload, View, convert_store_error};
use waterline_types::{ErrorKind, Result, error};

const MEMORY_BYTES: u64 = 1 << 30;
/// A file up to this size counts as this size against `MEMORY_BYTES`. It has no marker, since one GET verifies it.
const SMALL_FILE_BYTES: u64 = 8 << 20;

pub(super) struct FileCopier {
    pub source: View,
    pub target_reader: FileReader,
    pub server_copier: Option<ServerCopier>,
}

fn get_marker_prefix() -> Path {
    format!("{RESTORES_PREFIX}/verified").into()
}

/// The ETag keeps the marker from vouching for a later object of the same name.
fn get_marker_path(file: &FileInfo, copy: &ObjectMeta) -> Option<Path> {
    let e_tag = copy.e_tag.as_ref().filter(|_| file.size_bytes > SMALL_FILE_BYTES)?;
    let digest = xxhash_rust::xxh3::xxh3_64(e_tag.as_bytes());
    Some(format!("{}/{}-{digest:016x}", get_marker_prefix(), file.name.id).into())
}

impl FileCopier {
    fn get_target(&self) -> &Arc<dyn ObjectStore> {
        self.target_reader.get_object_store()
    }

    pub async fn copy_files(self: &Arc<Self>, files: Vec<FileInfo>) -> Result<()> {
        let markers = self.get_target().list(Some(&get_marker_prefix())).map_ok(|marker| marker.location);
        let markers = markers.try_collect().await.map_err(|cause| convert_store_error("listing markers", &cause))?;
        let markers: Arc<HashSet<Path>> = Arc::new(markers);
        let (memory, mut tasks) = (Arc::new(Semaphore::new(MEMORY_BYTES as usize)), JoinSet::new());
        let convert_panic = |cause| error!(Internal, "the copy of a file failed: {cause}");
        for file in files {
            let upload_bytes = if self.select_server_copier(&file).is_some() { 0 } else { Upload::MAX_BUFFERED_BYTES };
            let buffer_bytes =
                file.size_bytes.clamp(SMALL_FILE_BYTES, FileReader::MAX_VERIFICATION_BYTES + upload_bytes);
            let permit = memory.clone().acquire_many_owned(buffer_bytes as u32).await;
            while let Some(result) = tasks.try_join_next() {
                result.map_err(convert_panic)??;
            }
            let (copier, markers) = (self.clone(), markers.clone());
            tasks.spawn(async move {
                let _permit = permit;
                copier.copy_file(&file, &markers).await
            });
        }
        while let Some(result) = tasks.join_next().await {
            result.map_err(convert_panic)??;
        }
        Ok(())
    }

    pub async fn delete_markers(&self) -> Result<()> {
        let markers = self.get_target().list(Some(&get_marker_prefix())).map_ok(|marker| marker.location);
        let deletions = self.get_target().delete_stream(markers.boxed()).map_ok(drop);
        deletions.try_collect().await.map_err(|cause| convert_store_error("deleting markers", &cause))
    }

    /// A packed file gets its own object, since the rest of its pack may hold purged rows.
    fn select_server_copier(&self, file: &FileInfo) -> Option<&ServerCopier> {
        self.server_copier.as_ref().filter(|_| file.pack.is_none() && file.size_bytes <= ServerCopier::MAX_OBJECT_BYTES)
    }

    async fn copy_file(&self, file: &FileInfo, markers: &HashSet<Path>) -> Result<()> {
        let (target, path) = (self.get_target(), file.name.to_path());
        let convert_error = |cause| convert_store_error(format_args!("copying {path}"), &cause);
        let is_verified = match target.head(&path).await {
            Ok(copy) if copy.size == file.size_bytes => {
                if get_marker_path(file, &copy).is_some_and(|marker| markers.contains(&marker)) {
                    return Ok(());
                }
                false
            }
            Ok(_) | Err(object_store::Error::NotFound { .. }) => self.write_copy(file).await?,
            Err(cause) => return Err(convert_error(cause)),
        };
        if !is_verified {
            let copy = FileInfo { pack: None, ..*file };
            let result = self.target_reader.verify_file(self.source.get_manifest(), &copy).await;
            if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt) {
                // A later run must copy the repaired source again.
                target.delete(&path).await.map_err(convert_error)?;
            }
            result?;
        }
        if file.size_bytes > SMALL_FILE_BYTES
            && let Some(marker) = get_marker_path(file, &target.head(&path).await.map_err(convert_error)?)
        {
            target.put(&marker, PutPayload::new()).await.map_err(convert_error)?;
        }
        Ok(())
    }

    /// Returns whether the bytes were verified on their way. Each upload is signed with the digest of its body.
    async fn write_copy(&self, file: &FileInfo) -> Result<bool> {
        if let Some(server_copier) = self.select_server_copier(file) {
            return server_copier.copy_object(&file.name.to_path()).await.map(|()| false);
        }
        let mut upload = Upload::new(self.get_target().clone(), file.name);
        self.source.get_reader().stream_file(file, Some(&mut upload)).await?;
        upload.finish(Default::default()).await.map(|()| file.checksum.is_some())
    }
}
