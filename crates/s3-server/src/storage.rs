//! Objects as plain files: the key `a/b` is the file `objects/BUCKET/a/b`, checked by `checksums/BUCKET/a/b.crc`.
//!
//! A write goes to a staging file, which is synced and then renamed under the key's lock. The in-memory index learns
//! of the object only after its directory is synced, so no client sees an object that a power loss could remove. The
//! ETag is the file's size and modification time, so the rename commits it together with the data.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::{Mutex, MutexGuard, RwLock};
use s3s::dto::{ETag, ETagCondition};
use s3s::{S3Error, S3Result, s3_error};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::checksums::{BlockChecksums, ObjectReader, add_missing_digest, has_digest, remove_checksums_durably};
use crate::listing::{ListingPage, ListingRequest};
use crate::manifest_check::find_damaged_keys;
use crate::peers::Topology;
use crate::reserve::Reserve;

const STAGING_PREFIX: &str = ".tmp";
const KEY_LOCK_COUNT: usize = 1024;
const MAX_KEY_SEGMENT_BYTES: usize = 255;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectVersion {
    pub size_bytes: u64,
    pub modified_at: SystemTime,
}

impl ObjectVersion {
    pub fn read_from(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        Ok(Self { size_bytes: metadata.len(), modified_at: metadata.modified()? })
    }

    /// The hyphen tells clients that the value is not an MD5 digest.
    pub fn to_etag(self) -> ETag {
        let nanoseconds = self.modified_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        ETag::Strong(format!("{nanoseconds:x}-{:x}", self.size_bytes))
    }

    pub fn matches_condition(self, condition: &ETagCondition) -> bool {
        condition.as_etag().is_none_or(|etag| etag.value() == self.to_etag().value())
    }
}

#[derive(Default)]
pub struct WriteCondition {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
}

impl WriteCondition {
    fn check_against(&self, current: Option<ObjectVersion>) -> S3Result<()> {
        if let Some(condition) = &self.if_match {
            let current =
                current.ok_or_else(|| s3_error!(NoSuchKey, "If-Match names an object that does not exist"))?;
            if !current.matches_condition(condition) {
                return Err(s3_error!(PreconditionFailed, "If-Match differs from the object's ETag"));
            }
        }
        match (&self.if_none_match, current) {
            (Some(condition), Some(current)) if current.matches_condition(condition) => {
                Err(s3_error!(PreconditionFailed, "If-None-Match is set and the object exists"))
            }
            _ => Ok(()),
        }
    }
}

pub struct Storage {
    topology: Topology,
    bucket_directory: PathBuf,
    checksum_directory: PathBuf,
    staging_directory: PathBuf,
    reserve: Reserve,
    index: RwLock<BTreeMap<String, ObjectVersion>>,
    /// They have no digest, and failed the check against a manifest at the start.
    damaged_objects: Mutex<BTreeMap<String, ObjectVersion>>,
    key_locks: Vec<Mutex<()>>,
    key_hasher: RandomState,
    /// Held while directories are created, so that no writer uses one before its entry is durable.
    directory_lock: Mutex<()>,
    _process_lock: File,
}

impl Storage {
    pub fn open(data_directory: &Path, bucket: &str, topology: Topology) -> io::Result<Self> {
        let bucket_directory = data_directory.join("objects").join(bucket);
        create_directory_durably(&bucket_directory)?;
        let process_lock = File::open(&bucket_directory)?;
        process_lock.try_lock().map_err(|_| io::Error::other("another object store process uses this directory"))?;
        let checksum_directory = data_directory.join("checksums").join(bucket);
        create_directory_durably(&checksum_directory)?;
        let staging_directory = data_directory.join("staging");
        fs::create_dir_all(&staging_directory)?;
        for entry in staging_directory.read_dir()? {
            // A mistaken `data_directory` may have files of other programs.
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(STAGING_PREFIX) {
                fs::remove_file(entry.path())?;
            }
        }
        let mut index = BTreeMap::new();
        index_directory(&bucket_directory, "", &mut index)?;
        Ok(Self {
            topology,
            bucket_directory,
            checksum_directory,
            staging_directory,
            reserve: Reserve::open(&data_directory.join("reserve"))?,
            index: RwLock::new(index),
            damaged_objects: Mutex::default(),
            key_locks: (0..KEY_LOCK_COUNT).map(|_| Mutex::new(())).collect(),
            key_hasher: RandomState::new(),
            directory_lock: Mutex::new(()),
            _process_lock: process_lock,
        })
    }

    /// Gives a digest to each intact object that an earlier build wrote, or that was copied without its attributes. Must
    /// precede the first request. The digests are not synced, because the next start adds those that a power loss removes.
    pub async fn add_missing_digests(&self) -> anyhow::Result<()> {
        let mut keys: BTreeSet<_> =
            self.index.read().keys().filter(|key| !has_digest(&self.bucket_directory.join(key))).cloned().collect();
        let lacks_checksums =
            |key: &&String| matches!(BlockChecksums::read_from(&self.get_checksum_path(key)), Ok(None));
        let unchecked_keys: Vec<_> = keys.iter().filter(lacks_checksums).cloned().collect();
        for key in find_damaged_keys(&self.bucket_directory, &unchecked_keys).await? {
            keys.remove(key);
            self.damaged_objects.lock().insert(key.to_owned(), self.index.read()[key]);
        }
        for key in &keys {
            if let Err(error) = add_missing_digest(&self.bucket_directory.join(key), &self.get_checksum_path(key)) {
                tracing::warn!(%error, key, "cannot add a digest to an object");
            }
        }
        Ok(())
    }

    pub fn create_staging_file(&self) -> io::Result<NamedTempFile> {
        NamedTempFile::with_prefix_in(STAGING_PREFIX, &self.staging_directory)
    }

    /// Must precede each write of `byte_count` bytes of a request's body. Blocks on the disk.
    pub fn prepare_space(&self, byte_count: u64, is_manifest: bool) -> io::Result<()> {
        if is_manifest {
            return self.reserve.release_space(byte_count);
        }
        let object_count = self.index.read().len();
        self.reserve.refill_space(byte_count, object_count)
    }

    /// Makes `staged` the durable content of `key` if `condition` holds. Blocks on the disk.
    pub fn commit_object(
        &self,
        key: &str,
        staged: NamedTempFile,
        condition: &WriteCondition,
    ) -> S3Result<ObjectVersion> {
        self.check_ownership(key)?;
        let path = self.resolve_path(key)?;
        let directory = path.parent().expect("an object path is below the bucket directory");
        let checksums = BlockChecksums::compute_for(staged.as_file()).map_err(convert_io_error)?;
        let has_digest = checksums.attach_digest(staged.as_file()).map_err(convert_io_error)?;
        let checksum_path = self.get_checksum_path(key);
        let _key_guard = self.lock_key(key);
        let current = self.index.read().get(key).copied();
        condition.check_against(current)?;
        // File systems stamp files with a coarse clock, which could give two versions of a key one ETag.
        let earliest = current.map_or(UNIX_EPOCH, |current| current.modified_at + Duration::from_micros(1));
        let write_durably = || {
            staged.as_file().set_modified(SystemTime::now().max(earliest))?;
            staged.as_file().sync_all()?;
            let version = ObjectVersion::read_from(staged.as_file())?;
            {
                let _directory_guard = self.directory_lock.lock();
                // If it were created again, the next start would not detect the lost objects.
                if !self.bucket_directory.is_dir() {
                    return Err(io::Error::other(format!("{} was removed", self.bucket_directory.display())));
                }
                create_directory_durably(directory)?;
            }
            remove_checksums_durably(&checksum_path)?;
            staged.persist(&path)?;
            File::open(directory)?.sync_all()?;
            Ok(version)
        };
        let version = write_durably().map_err(convert_io_error)?;
        self.index.write().insert(key.to_owned(), version);
        checksums.write_to(&checksum_path).map_err(convert_io_error)?;
        if !has_digest {
            // The directories above the file may be new too.
            let mut paths = checksum_path.ancestors().take_while(|path| path.starts_with(&self.checksum_directory));
            paths.try_for_each(|path| File::open(path)?.sync_all()).map_err(convert_io_error)?;
        }
        Ok(version)
    }

    pub fn open_reader(&self, key: &str, is_checked: bool) -> S3Result<(ObjectReader, ObjectVersion)> {
        let get_indexed_version = || self.index.read().get(key).copied();
        loop {
            let indexed = get_indexed_version();
            let (file, version) = self.open_object(key)?;
            let path = self.get_checksum_path(key);
            let mut checksums =
                if is_checked { BlockChecksums::read_from(&path).map_err(convert_io_error)? } else { None };
            if is_checked && checksums.is_none() {
                if self.damaged_objects.lock().get(key) == Some(&version) {
                    return Err(s3_error!(InternalError, "the object fails the checksums of its manifest"));
                }
                let _key_guard = self.lock_key(key);
                if get_indexed_version() == Some(version) {
                    let computed = BlockChecksums::recompute_for(&file).map_err(convert_io_error)?;
                    checksums.insert(computed).write_to(&path).map_err(convert_io_error)?;
                }
            }
            // A write changes the index before it stores its checksums.
            if get_indexed_version() == indexed {
                return Ok((ObjectReader { file, checksums }, version));
            }
        }
    }

    pub fn open_object(&self, key: &str) -> S3Result<(File, ObjectVersion)> {
        self.check_ownership(key)?;
        let indexed = self.index.read().get(key).copied().ok_or_else(|| s3_error!(NoSuchKey))?;
        let open_file = || {
            let file = File::open(self.bucket_directory.join(key))?;
            let version = ObjectVersion::read_from(&file)?;
            Ok((file, version))
        };
        let opened: io::Result<_> = match open_file() {
            Ok((file, version)) if version == indexed => Ok((file, version)),
            _ => {
                // An overwrite or delete is in progress. Its lock is released once it is durable.
                let _key_guard = self.lock_key(key);
                let opened: io::Result<_> = open_file();
                let is_missing = opened.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
                // A node of several must not report as absent what its disk has lost.
                if is_missing && self.topology.nodes.len() > 1 && self.index.read().contains_key(key) {
                    let name = &self.topology.nodes[self.topology.own_index].name;
                    return Err(s3_error!(ServiceUnavailable, "the file of {key} was removed from the node {name}"));
                }
                opened
            }
        };
        opened.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => s3_error!(NoSuchKey),
            _ => convert_io_error(error),
        })
    }

    /// Deleting a missing key succeeds, as in S3. Blocks on the disk.
    pub fn delete_object(&self, key: &str) -> S3Result<()> {
        self.check_ownership(key)?;
        let _key_guard = self.lock_key(key);
        if !self.index.read().contains_key(key) {
            return Ok(());
        }
        remove_checksums_durably(&self.get_checksum_path(key)).map_err(convert_io_error)?;
        let path = self.bucket_directory.join(key);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(convert_io_error(error)),
            _ => self.index.write().remove(key),
        };
        let directory = path.parent().expect("an object path is below the bucket directory");
        File::open(directory).and_then(|directory| directory.sync_all()).map_err(convert_io_error)
    }

    pub fn list_objects(&self, request: &ListingRequest) -> ListingPage {
        request.list_index(&self.index.read())
    }

    pub fn is_empty(&self) -> bool {
        self.index.read().is_empty()
    }

    /// Every access to a key passes through this, so only its owner stores it or reports it as absent.
    fn check_ownership(&self, key: &str) -> S3Result<()> {
        match self.topology.find_remote_owner(key) {
            Some(index) => {
                Err(s3_error!(InvalidRequest, "{key} belongs to the node {}", self.topology.nodes[index].name))
            }
            None => Ok(()),
        }
    }

    fn get_checksum_path(&self, key: &str) -> PathBuf {
        self.checksum_directory.join(format!("{key}.crc"))
    }

    fn lock_key(&self, key: &str) -> MutexGuard<'_, ()> {
        self.key_locks[self.key_hasher.hash_one(key) as usize % KEY_LOCK_COUNT].lock()
    }

    fn resolve_path(&self, key: &str) -> S3Result<PathBuf> {
        let is_invalid = |segment: &str| {
            matches!(segment, "" | "." | "..")
                || segment.len() > MAX_KEY_SEGMENT_BYTES
                || segment.contains(['\0', char::MAX])
        };
        match key.split('/').find(|segment| is_invalid(segment)) {
            Some(segment) => Err(s3_error!(InvalidArgument, "key segment {segment:?} is not a valid file name")),
            None => Ok(self.bucket_directory.join(key)),
        }
    }
}

pub fn convert_io_error(error: io::Error) -> S3Error {
    match error.kind() {
        io::ErrorKind::NotADirectory | io::ErrorKind::IsADirectory | io::ErrorKind::AlreadyExists => {
            s3_error!(InvalidArgument, "a key cannot also be the directory prefix of another key")
        }
        _ => s3_error!(InternalError, "disk operation failed: {error}"),
    }
}

fn create_directory_durably(directory: &Path) -> io::Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    let parent = directory.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    create_directory_durably(parent)?;
    fs::create_dir(directory)?;
    File::open(parent)?.sync_all()
}

fn index_directory(directory: &Path, key_prefix: &str, index: &mut BTreeMap<String, ObjectVersion>) -> io::Result<()> {
    // The previous process may have been killed between a rename and its sync.
    File::open(directory)?.sync_all()?;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let key = format!("{key_prefix}{}", entry.file_name().to_string_lossy());
        let metadata = entry.metadata()?;
        if metadata.is_dir() {
            index_directory(&entry.path(), &format!("{key}/"), index)?;
        } else {
            index.insert(key, ObjectVersion { size_bytes: metadata.len(), modified_at: metadata.modified()? });
        }
    }
    Ok(())
}
