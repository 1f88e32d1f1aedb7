//! Who may do what. `s3s` verifies the SigV4 signature; this module supplies the secrets and authorizes the operation.

use std::sync::Arc;

use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::{S3Result, s3_error};

use crate::ServerOptions;

const READ_OPERATIONS: [&str; 5] = ["GetObject", "HeadObject", "HeadBucket", "GetBucketLocation", "ListObjectsV2"];

#[derive(Clone)]
pub struct AccessControl {
    pub options: Arc<ServerOptions>,
}

#[async_trait::async_trait]
impl S3Auth for AccessControl {
    async fn get_secret_key(&self, access_key_id: &str) -> S3Result<SecretKey> {
        [&self.options.read_write_key, &self.options.read_only_key]
            .into_iter()
            .find(|key| key.id == access_key_id)
            .map(|key| SecretKey::from(key.secret.as_str()))
            .ok_or_else(|| s3_error!(InvalidAccessKeyId))
    }
}

#[async_trait::async_trait]
impl S3Access for AccessControl {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        let credentials = context.credentials().ok_or_else(|| s3_error!(AccessDenied, "the request is not signed"))?;
        if context.s3_path().get_bucket_name().is_some_and(|bucket| bucket != self.options.bucket) {
            return Err(s3_error!(NoSuchBucket));
        }
        let operation = context.s3_op().name();
        if credentials.access_key != self.options.read_write_key.id && !READ_OPERATIONS.contains(&operation) {
            return Err(s3_error!(AccessDenied, "{operation} is not allowed with read-only credentials"));
        }
        Ok(())
    }
}
