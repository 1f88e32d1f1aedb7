//! The S3 operations that Waterline and analytics engines use, on one bucket. Others answer 501.

use std::sync::Arc;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

use crate::body::{receive_body, run_blocking, send_range};
use crate::bucket::Bucket;
use crate::faults::FaultAction;
use crate::listing::ListingRequest;
use crate::multipart::Uploads;
use crate::storage::{WriteCondition, convert_io_error};

/// S3's limit for a listing page and for a batch delete.
const MAX_KEYS_PER_REQUEST: i32 = 1000;
const ESCAPED_IN_LISTING: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

pub struct Operations {
    pub bucket: Bucket,
    pub uploads: Arc<Uploads>,
    /// Reads with this key are not checked. Waterline's roles verify what they read, and must tell damage from an outage.
    pub read_write_key_id: String,
}

type Reply<T> = S3Result<S3Response<T>>;

#[async_trait::async_trait]
impl S3 for Operations {
    async fn head_bucket(&self, _: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    async fn get_bucket_location(&self, _: S3Request<GetBucketLocationInput>) -> Reply<GetBucketLocationOutput> {
        Ok(S3Response::new(GetBucketLocationOutput::default()))
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let PutObjectInput { key, body, if_match, if_none_match, .. } = request.input;
        let if_none_match = if_none_match.filter(|_| request.extensions.get() != Some(&FaultAction::IgnoreCondition));
        let staged = receive_body(&self.bucket.storage, &key, body).await?;
        let (storage, condition) = (self.bucket.storage.clone(), WriteCondition { if_match, if_none_match });
        let version = run_blocking(move || storage.commit_object(&key, staged, &condition)).await?;
        Ok(S3Response::new(PutObjectOutput { e_tag: Some(version.to_etag()), ..Default::default() }))
    }

    /// Only the read-write key may copy, so the source is not checked, like that key's other reads.
    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        let CopyObjectInput { bucket, key, copy_source, .. } = request.input;
        let source_key = match copy_source {
            CopySource::Bucket { bucket: source_bucket, key, version_id: None } if *source_bucket == bucket => key,
            _ => return Err(s3_error!(NoSuchBucket, "the copy source must be a current object of this bucket")),
        };
        let body = self.bucket.read_object(&source_key).await?;
        let (staged, storage) =
            (receive_body(&self.bucket.storage, &key, Some(body)).await?, self.bucket.storage.clone());
        let version = run_blocking(move || storage.commit_object(&key, staged, &WriteCondition::default())).await?;
        let result = CopyObjectResult { e_tag: Some(version.to_etag()), ..Default::default() };
        Ok(S3Response::new(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let input = request.input;
        let is_checked = request.credentials.is_none_or(|credentials| credentials.access_key != self.read_write_key_id);
        let (object, version) = self.bucket.storage.open_reader(&input.key, is_checked)?;
        if input.if_match.is_some_and(|condition| !version.matches_condition(&condition)) {
            return Err(s3_error!(PreconditionFailed, "If-Match differs from the object's ETag"));
        }
        if input.if_none_match.is_some_and(|condition| version.matches_condition(&condition)) {
            return Err(s3_error!(NotModified));
        }
        let size_bytes = version.size_bytes;
        let range = input.range.map(|range| range.check(size_bytes)).transpose()?.filter(|range| !range.is_empty());
        let content_range = range.as_ref().map(|range| format!("bytes {}-{}/{size_bytes}", range.start, range.end - 1));
        let range = range.unwrap_or(0..size_bytes);
        Ok(S3Response::new(GetObjectOutput {
            body: Some(send_range(object, range.clone()).map_err(convert_io_error)?),
            content_length: Some((range.end - range.start) as i64),
            content_range,
            accept_ranges: Some("bytes".to_owned()),
            e_tag: Some(version.to_etag()),
            last_modified: Some(version.modified_at.into()),
            ..Default::default()
        }))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let (_, version) = self.bucket.storage.open_object(&request.input.key)?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(version.size_bytes as i64),
            accept_ranges: Some("bytes".to_owned()),
            e_tag: Some(version.to_etag()),
            last_modified: Some(version.modified_at.into()),
            ..Default::default()
        }))
    }

    async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> Reply<DeleteObjectOutput> {
        let storage = self.bucket.storage.clone();
        run_blocking(move || storage.delete_object(&request.input.key)).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(&self, request: S3Request<DeleteObjectsInput>) -> Reply<DeleteObjectsOutput> {
        let Delete { objects, quiet } = request.input.delete;
        if objects.len() > MAX_KEYS_PER_REQUEST as usize {
            return Err(s3_error!(MalformedXML, "a batch delete takes at most {MAX_KEYS_PER_REQUEST} keys"));
        }
        self.bucket.delete_objects(objects.iter().map(|object| object.key.clone())).await?;
        let deleted = objects.into_iter().map(|object| DeletedObject { key: Some(object.key), ..Default::default() });
        let deleted = (quiet != Some(true)).then(|| deleted.collect());
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }

    async fn list_objects_v2(&self, request: S3Request<ListObjectsV2Input>) -> Reply<ListObjectsV2Output> {
        let input = request.input;
        let max_keys = input.max_keys.unwrap_or(MAX_KEYS_PER_REQUEST).clamp(0, MAX_KEYS_PER_REQUEST);
        let start_after = match &input.continuation_token {
            Some(token) => percent_encoding::percent_decode_str(token).decode_utf8_lossy().into_owned(),
            None => input.start_after.clone().unwrap_or_default(),
        };
        let listing = ListingRequest {
            prefix: input.prefix.clone().unwrap_or_default(),
            delimiter: input.delimiter.clone().filter(|delimiter| !delimiter.is_empty()),
            start_after,
            limit: max_keys as usize,
        };
        let page = self.bucket.list_objects(&listing).await?;
        let escape = |text: String| utf8_percent_encode(&text, ESCAPED_IN_LISTING).to_string();
        let encode = |text: String| if input.encoding_type.is_some() { escape(text) } else { text };
        let (key_count, next_cursor) = (page.entries.len(), listing.get_next_cursor(&page));
        let (mut objects, mut prefixes) = (Vec::new(), Vec::new());
        for (name, version) in page.entries {
            match version {
                Some(version) => objects.push(Object {
                    key: Some(encode(name)),
                    size: Some(version.size_bytes as i64),
                    e_tag: Some(version.to_etag()),
                    last_modified: Some(version.modified_at.into()),
                    ..Default::default()
                }),
                None => prefixes.push(CommonPrefix { prefix: Some(encode(name)) }),
            }
        }
        Ok(S3Response::new(ListObjectsV2Output {
            contents: Some(objects),
            common_prefixes: Some(prefixes),
            name: Some(input.bucket),
            prefix: input.prefix.map(encode),
            delimiter: input.delimiter.map(encode),
            start_after: input.start_after.map(encode),
            max_keys: Some(max_keys),
            key_count: Some(key_count as i32),
            is_truncated: Some(page.is_truncated),
            continuation_token: input.continuation_token,
            next_continuation_token: next_cursor.map(escape),
            encoding_type: input.encoding_type,
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let CreateMultipartUploadInput { bucket, key, .. } = request.input;
        let upload_id = Some(self.uploads.create_upload(key.clone()));
        let (bucket, key) = (Some(bucket), Some(key));
        Ok(S3Response::new(CreateMultipartUploadOutput { bucket, key, upload_id, ..Default::default() }))
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        let UploadPartInput { key, body, upload_id, part_number, .. } = request.input;
        let staged = receive_body(&self.bucket.storage, &key, body).await?;
        let uploads = self.uploads.clone();
        let etag = run_blocking(move || uploads.add_part(&upload_id, &key, part_number, staged)).await?;
        Ok(S3Response::new(UploadPartOutput { e_tag: Some(etag), ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let input = request.input;
        let parts = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let condition = WriteCondition { if_match: input.if_match, if_none_match: input.if_none_match };
        let (storage, uploads, key) = (self.bucket.storage.clone(), self.uploads.clone(), input.key.clone());
        let complete = move || uploads.complete_upload(&storage, &input.upload_id, &key, &parts, &condition);
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            e_tag: Some(run_blocking(complete).await?.to_etag()),
            bucket: Some(input.bucket),
            key: Some(input.key),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let uploads = self.uploads.clone();
        run_blocking(move || uploads.abort_upload(&request.input.upload_id, &request.input.key)).await?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }
}
