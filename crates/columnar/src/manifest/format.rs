//! The object names and the encoding of deltas and checkpoints.
//!
//! An object is: magic, format version, a CRC-32C, and the payload, which is postcard compressed with
//! zstd. Integers in the header are little-endian `u32`.

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use waterline_types::versions::{check_readable_version, decode_payload};
use waterline_types::{ClusterVersion, Lsn, Result, error};

use super::Manifest;
use crate::convert_store_error;

const MAGIC: [u8; 4] = *b"WLMF";
const ZSTD_LEVEL: i32 = 3;
pub const DELTAS_PREFIX: &str = "manifest/deltas";
const CHECKPOINTS_PREFIX: &str = "manifest/checkpoints";
/// A writer tests the store's conditional put here before its first delta.
pub const PROBES_PREFIX: &str = "manifest/probes";
pub const PIN_BOUNDS_PREFIX: &str = "manifest/pin-bounds";
/// It has a directory for each cluster id.
pub const MEMBERS_PREFIX: &str = "manifest/members";
/// It has a directory for each restore.
pub const RESTORES_PREFIX: &str = "manifest/restores";
pub const BRANCH_RECORD_PATH: &str = "manifest/branch";

/// Returns whether `key`, with or without the cluster's prefix, is that of an object under one of the prefixes above.
pub fn is_manifest_key(key: &str) -> bool {
    let directory = key.rsplit_once('/').map_or("", |(directory, _)| directory);
    [DELTAS_PREFIX, CHECKPOINTS_PREFIX, PROBES_PREFIX, PIN_BOUNDS_PREFIX]
        .iter()
        .any(|prefix| directory.ends_with(prefix))
        || key.ends_with(BRANCH_RECORD_PATH)
        || directory
            .rsplit_once('/')
            .is_some_and(|(parent, _)| parent.ends_with(RESTORES_PREFIX) || parent.ends_with(MEMBERS_PREFIX))
}

pub fn get_delta_path(number: u64) -> Path {
    Path::from(format!("{DELTAS_PREFIX}/{number:020}"))
}

/// A checkpoint's name holds its watermark, so that one listing finds where to start for an LSN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckpointName {
    pub number: u64,
    pub watermark: Lsn,
}

impl CheckpointName {
    pub fn for_manifest(manifest: &Manifest) -> Self {
        Self { number: manifest.number, watermark: manifest.watermark }
    }

    pub fn to_path(self) -> Path {
        Path::from(format!("{CHECKPOINTS_PREFIX}/{:020}-{:020}", self.number, self.watermark.0))
    }

    fn parse_file_name(name: &str) -> Option<Self> {
        let (number, watermark) = name.split_once('-')?;
        Some(Self { number: number.parse().ok()?, watermark: Lsn(watermark.parse().ok()?) })
    }
}

/// From version 3 on it covers the version, so that a damaged one is not taken for that of a later release.
fn compute_checksum(version: u32, payload: &[u8]) -> u32 {
    let seed = if matches!(version, 1 | 2) { 0 } else { crc32c::crc32c(&version.to_le_bytes()) };
    crc32c::crc32c_append(seed, payload)
}

pub fn encode_object(value: &impl Serialize, version: ClusterVersion) -> Result<Bytes> {
    let payload = zstd::bulk::compress(&postcard::to_stdvec(value)?, ZSTD_LEVEL)?;
    let checksum = compute_checksum(version.0, &payload);
    Ok([&MAGIC[..], &version.0.to_le_bytes(), &checksum.to_le_bytes(), &payload].concat().into())
}

pub fn decode_object<T: DeserializeOwned>(path: &Path, bytes: &[u8]) -> Result<T> {
    let Some((header, payload)) = bytes.split_at_checked(12).filter(|(header, _)| header[..4] == MAGIC) else {
        return Err(error!(Corrupt, "{path} is not a manifest object"));
    };
    let [version, checksum] = [1, 2].map(|index| u32::from_le_bytes(header.as_chunks().0[index]));
    if checksum != compute_checksum(version, payload) {
        return Err(error!(Corrupt, "{path} fails its checksum"));
    }
    check_readable_version(path, version)?;
    decode_payload(version, &zstd::decode_all(payload)?)
        .map_err(|cause| error!(Corrupt, "{path} is malformed: {cause}"))
}

/// Returns `None` if the object does not exist.
pub async fn read_object<T: DeserializeOwned>(store: &dyn ObjectStore, path: &Path) -> Result<Option<T>> {
    match async { store.get(path).await?.bytes().await }.await {
        Ok(bytes) => decode_object(path, &bytes).map(Some),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(cause) => Err(convert_store_error(format_args!("reading {path}"), &cause)),
    }
}

/// Returns the numbers of the stored deltas above `after_number`, in ascending order.
pub async fn list_deltas(store: &dyn ObjectStore, after_number: u64) -> Result<Vec<u64>> {
    let objects = store.list_with_offset(Some(&DELTAS_PREFIX.into()), &get_delta_path(after_number));
    collect_names(objects, |name| name.parse().ok()).await
}

/// Returns the stored checkpoints in ascending order.
pub async fn list_checkpoints(store: &dyn ObjectStore) -> Result<Vec<CheckpointName>> {
    collect_names(store.list(Some(&CHECKPOINTS_PREFIX.into())), CheckpointName::parse_file_name).await
}

pub(super) async fn collect_names<T: Ord>(
    objects: impl futures::Stream<Item = object_store::Result<object_store::ObjectMeta>>,
    parse_file_name: fn(&str) -> Option<T>,
) -> Result<Vec<T>> {
    let objects: Vec<_> =
        objects.try_collect().await.map_err(|cause| convert_store_error("listing manifests", &cause))?;
    let mut names: Vec<T> = objects.iter().filter_map(|object| parse_file_name(object.location.filename()?)).collect();
    names.sort_unstable();
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn markers_of_a_restore_are_manifest_keys() {
        let keys = ["db/manifest/members/07/01", "db/manifest/restores/0a/log-0", "db/tables/16384/data/0b.parquet"];
        assert_eq!(keys.map(is_manifest_key), [true, true, false]);
    }
}
