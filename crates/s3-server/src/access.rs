//! Who may do what. `s3s` verifies the SigV4 signature; this module supplies the secrets and authorizes the operation.

use std::sync::Arc;

use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Uri};
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::route::S3Route;
use s3s::{Body, S3Request, S3Response, S3Result, s3_error};

use crate::sessions::{SESSION_KEY_PREFIX, SessionAuthority};
use crate::{AccessKey, RestrictedKey, ServerOptions};

const OBJECT_READ_OPERATIONS: [&str; 2] = ["GetObject", "HeadObject"];
const BUCKET_READ_OPERATIONS: [&str; 3] = ["HeadBucket", "GetBucketLocation", "ListObjectsV2"];
const MAX_STS_BODY_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct AccessControl {
    options: Arc<ServerOptions>,
    sessions: Arc<SessionAuthority>,
}

impl AccessControl {
    pub fn new(options: Arc<ServerOptions>) -> Self {
        let (bucket, signing_secret) = (options.bucket.clone(), options.read_write_key.secret.clone());
        Self { options, sessions: Arc::new(SessionAuthority { bucket, signing_secret }) }
    }

    fn find_permanent_key(&self, access_key_id: &str) -> Option<&AccessKey> {
        [&self.options.read_write_key, &self.options.read_only_key].into_iter().find(|key| key.id == access_key_id)
    }

    fn find_restricted_key(&self, access_key_id: &str) -> Option<&RestrictedKey> {
        self.options.restricted_key.as_ref().filter(|restricted| restricted.key.id == access_key_id)
    }
}

#[async_trait::async_trait]
impl S3Auth for AccessControl {
    async fn get_secret_key(&self, access_key_id: &str) -> S3Result<SecretKey> {
        let restricted_key = self.find_restricted_key(access_key_id).map(|restricted| &restricted.key);
        match self.find_permanent_key(access_key_id).or(restricted_key) {
            Some(key) => Ok(key.secret.as_str().into()),
            None if access_key_id.starts_with(SESSION_KEY_PREFIX) => {
                Ok(self.sessions.derive_secret_key(access_key_id).into())
            }
            None => Err(s3_error!(InvalidAccessKeyId)),
        }
    }
}

#[async_trait::async_trait]
impl S3Access for AccessControl {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        let credentials = context.credentials().ok_or_else(|| s3_error!(AccessDenied, "the request is not signed"))?;
        if context.s3_path().get_bucket_name().is_some_and(|bucket| bucket != self.options.bucket) {
            return Err(s3_error!(NoSuchBucket));
        }
        let (access_key_id, operation) = (&credentials.access_key, context.s3_op().name());
        let is_object_read = OBJECT_READ_OPERATIONS.contains(&operation);
        match (self.find_permanent_key(access_key_id), context.s3_path().get_object_key()) {
            (Some(key), _) if key.id == self.options.read_write_key.id => Ok(()),
            (Some(_), _) if is_object_read || BUCKET_READ_OPERATIONS.contains(&operation) => Ok(()),
            (None, Some(object_key)) if is_object_read => {
                if let Some(key) = self.find_restricted_key(access_key_id) {
                    let is_allowed = key.allowed_prefixes.iter().any(|prefix| object_key.starts_with(prefix))
                        && !object_key.starts_with(&key.denied_prefix);
                    return is_allowed
                        .then_some(())
                        .ok_or_else(|| s3_error!(AccessDenied, "this key cannot read {object_key}"));
                }
                let token = context.headers().get("x-amz-security-token").and_then(|token| token.to_str().ok());
                self.sessions.authorize_read(access_key_id, token.unwrap_or_default(), object_key)
            }
            _ => Err(s3_error!(AccessDenied, "{operation} is not allowed with these credentials")),
        }
    }
}

/// The STS endpoint, which shares the S3 endpoint as it does in MinIO.
#[async_trait::async_trait]
impl S3Route for AccessControl {
    fn is_match(&self, method: &Method, uri: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        method == Method::POST && uri.path() == "/"
    }

    async fn call(&self, mut request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        if request.credentials.is_none_or(|credentials| self.find_permanent_key(&credentials.access_key).is_none()) {
            return Err(s3_error!(AccessDenied, "AssumeRole requires the read-write or the read-only key"));
        }
        let form = request.input.store_all_limited(MAX_STS_BODY_BYTES).await;
        let form = form.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        Ok(S3Response::new(self.sessions.assume_role(&form)?.into()))
    }
}
