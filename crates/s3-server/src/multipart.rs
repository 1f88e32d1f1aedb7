//! Multipart uploads. Parts are staging files, so an unfinished upload does not survive a restart.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use s3s::dto::{CompletedPart, ETag};
use s3s::{S3Result, s3_error};
use tempfile::{NamedTempFile, TempPath};

use crate::storage::{ObjectVersion, Storage, WriteCondition, convert_io_error};

const MIN_PART_BYTES: u64 = 5 << 20;
const MAX_PART_NUMBER: i32 = 10_000;
/// Plays the role of a bucket lifecycle rule for the uploads of crashed clients.
const IDLE_UPLOAD_TIMEOUT: Duration = Duration::from_secs(3600);

struct Part {
    path: TempPath,
    version: ObjectVersion,
}

struct Upload {
    key: String,
    last_used_at: Instant,
    parts: BTreeMap<i32, Part>,
    /// Lets a client whose reply was lost repeat the completion.
    completed: Option<ObjectVersion>,
}

#[derive(Default)]
pub struct Uploads {
    by_id: Mutex<HashMap<String, Arc<Mutex<Upload>>>>,
}

impl Uploads {
    pub fn create_upload(&self, key: String) -> String {
        let upload_id = format!("{:032x}", rand::random::<u128>());
        let upload = Upload { key, last_used_at: Instant::now(), parts: BTreeMap::new(), completed: None };
        self.by_id.lock().insert(upload_id.clone(), Arc::new(Mutex::new(upload)));
        upload_id
    }

    pub fn add_part(&self, upload_id: &str, key: &str, part_number: i32, staged: NamedTempFile) -> S3Result<ETag> {
        if !(1..=MAX_PART_NUMBER).contains(&part_number) {
            return Err(s3_error!(InvalidArgument, "part number {part_number} is outside 1..={MAX_PART_NUMBER}"));
        }
        let version = ObjectVersion::read_from(staged.as_file()).map_err(convert_io_error)?;
        self.update_upload(upload_id, key, |upload| {
            upload.parts.insert(part_number, Part { path: staged.into_temp_path(), version });
            Ok(version.to_etag())
        })
    }

    /// Concatenates `selected_parts` and commits the result. Blocks on the disk.
    pub fn complete_upload(
        &self,
        storage: &Storage,
        upload_id: &str,
        key: &str,
        selected_parts: &[CompletedPart],
        condition: &WriteCondition,
    ) -> S3Result<ObjectVersion> {
        self.update_upload(upload_id, key, |upload| {
            if let Some(version) = upload.completed {
                return Ok(version);
            }
            let mut staged = storage.create_staging_file().map_err(convert_io_error)?;
            for part in select_parts(upload, selected_parts)? {
                let copied = File::open(&part.path).and_then(|mut source| io::copy(&mut source, staged.as_file_mut()));
                copied.map_err(convert_io_error)?;
            }
            let version = storage.commit_object(key, staged, condition)?;
            upload.parts.clear();
            upload.completed = Some(version);
            Ok(version)
        })
    }

    pub fn abort_upload(&self, upload_id: &str, key: &str) -> S3Result<()> {
        self.update_upload(upload_id, key, |_| Ok(()))?;
        let removed = self.by_id.lock().remove(upload_id);
        drop(removed);
        Ok(())
    }

    pub fn remove_idle_uploads(&self) {
        let is_idle = |upload: &Upload| upload.last_used_at.elapsed() > IDLE_UPLOAD_TIMEOUT;
        self.by_id.lock().retain(|_, upload| !upload.try_lock().is_some_and(|upload| is_idle(&upload)));
    }

    fn update_upload<T>(&self, id: &str, key: &str, update: impl FnOnce(&mut Upload) -> S3Result<T>) -> S3Result<T> {
        let upload = self.by_id.lock().get(id).cloned().ok_or_else(|| s3_error!(NoSuchUpload))?;
        let mut upload = upload.lock();
        if upload.key != key {
            return Err(s3_error!(NoSuchUpload));
        }
        upload.last_used_at = Instant::now();
        update(&mut upload)
    }
}

fn select_parts<'a>(upload: &'a Upload, selected_parts: &[CompletedPart]) -> S3Result<Vec<&'a Part>> {
    if selected_parts.is_empty() {
        return Err(s3_error!(MalformedXML, "an upload needs at least one part"));
    }
    if !selected_parts.is_sorted_by(|left, right| left.part_number < right.part_number) {
        return Err(s3_error!(InvalidPartOrder));
    }
    let select_part = |(index, selected): (usize, &CompletedPart)| {
        let number = selected.part_number.unwrap_or_default();
        let part = upload
            .parts
            .get(&number)
            .filter(|part| selected.e_tag.as_ref().is_some_and(|etag| etag.value() == part.version.to_etag().value()))
            .ok_or_else(|| s3_error!(InvalidPart, "part {number} is missing or has another ETag"))?;
        if index + 1 < selected_parts.len() && part.version.size_bytes < MIN_PART_BYTES {
            return Err(s3_error!(EntityTooSmall, "part {number} has fewer than {MIN_PART_BYTES} bytes"));
        }
        Ok(part)
    };
    selected_parts.iter().enumerate().map(select_part).collect()
}
