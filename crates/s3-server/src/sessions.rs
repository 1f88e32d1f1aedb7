//! Temporary credentials from STS `AssumeRole`, limited by a session policy to reading some key prefixes.
//! Only the catalogs of cluster version 5 request them, during a rolling upgrade.
//!
//! Sessions are stateless: the token holds the grant, the access key id is a MAC of the token, and the secret key is a
//! MAC of the access key id.

use std::collections::HashMap;
use std::time::{SystemTime, UNIX_EPOCH};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

pub const SESSION_KEY_PREFIX: &str = "ASIA";
const MAX_POLICY_BYTES: usize = 2048;
const DURATION_SECONDS_RANGE: std::ops::RangeInclusive<u64> = 900..=43_200;

#[derive(Serialize, Deserialize)]
struct Grant {
    expires_at_unix_seconds: u64,
    key_prefixes: Vec<String>,
}

/// The subset of the policy language that is supported. Anything else is refused.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Policy {
    statement: Vec<PolicyStatement>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct PolicyStatement {
    effect: String,
    action: Vec<String>,
    resource: Vec<String>,
}

pub struct SessionAuthority {
    pub bucket: String,
    pub signing_secret: String,
}

impl SessionAuthority {
    /// Takes the form-encoded request and returns the XML reply.
    pub fn assume_role(&self, form: &[u8]) -> S3Result<String> {
        let form: HashMap<_, _> = form_urlencoded::parse(form).collect();
        if form.get("Action").is_none_or(|action| action != "AssumeRole") {
            return Err(s3_error!(NotImplemented, "the only STS action is AssumeRole"));
        }
        let duration_seconds = form.get("DurationSeconds").map_or(Some(3600), |text| text.parse().ok());
        let duration_seconds = duration_seconds
            .filter(|seconds| DURATION_SECONDS_RANGE.contains(seconds))
            .ok_or_else(|| s3_error!(InvalidArgument, "DurationSeconds must be in {DURATION_SECONDS_RANGE:?}"))?;
        if form.get("Policy").is_some_and(|policy| policy.len() > MAX_POLICY_BYTES) {
            return Err(s3_error!(InvalidArgument, "Policy must have at most {MAX_POLICY_BYTES} bytes"));
        }
        let key_prefixes = form.get("Policy").and_then(|policy| self.parse_policy(policy)).ok_or_else(|| {
            s3_error!(MalformedPolicy, "Policy must only allow [s3:GetObject] on key prefixes of this bucket")
        })?;
        let grant = Grant { expires_at_unix_seconds: get_unix_seconds() + duration_seconds, key_prefixes };
        let token = BASE64_URL_SAFE_NO_PAD.encode(serde_json::to_vec(&grant).expect("a grant is valid JSON"));
        let access_key_id = self.derive_access_key_id(&token);
        let secret_key = self.derive_secret_key(&access_key_id);
        let expiration =
            chrono::DateTime::from_timestamp_secs(grant.expires_at_unix_seconds as i64).unwrap_or_default();
        Ok(format!(
            "<AssumeRoleResponse xmlns=\"https://sts.amazonaws.com/doc/2011-06-15/\"><AssumeRoleResult><Credentials>\
             <AccessKeyId>{access_key_id}</AccessKeyId><SecretAccessKey>{secret_key}</SecretAccessKey>\
             <SessionToken>{token}</SessionToken><Expiration>{}</Expiration>\
             </Credentials></AssumeRoleResult></AssumeRoleResponse>",
            expiration.format("%FT%TZ")
        ))
    }

    pub fn derive_secret_key(&self, access_key_id: &str) -> String {
        self.compute_mac("secret key", access_key_id)
    }

    /// Checks a request whose signature has been verified against `access_key_id`.
    pub fn authorize_read(&self, access_key_id: &str, token: &str, key: &str) -> S3Result<()> {
        let grant: Grant = (self.derive_access_key_id(token) == access_key_id)
            .then(|| serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(token).ok()?).ok())
            .flatten()
            .ok_or_else(|| s3_error!(InvalidToken, "the session token does not belong to the access key"))?;
        if grant.expires_at_unix_seconds <= get_unix_seconds() {
            return Err(s3_error!(ExpiredToken));
        }
        if !grant.key_prefixes.iter().any(|prefix| key.starts_with(prefix)) {
            return Err(s3_error!(AccessDenied, "the session policy does not cover {key}"));
        }
        Ok(())
    }

    fn parse_policy(&self, policy: &str) -> Option<Vec<String>> {
        let statements = serde_json::from_str::<Policy>(policy).ok()?.statement;
        let bucket_arn = format!("arn:aws:s3:::{}/", self.bucket);
        let parse_resource =
            |resource: &String| Some(resource.strip_prefix(&bucket_arn)?.strip_suffix('*')?.to_owned());
        let is_supported = statements.iter().all(|entry| entry.effect == "Allow" && entry.action == ["s3:GetObject"]);
        is_supported.then(|| statements.iter().flat_map(|entry| &entry.resource).map(parse_resource).collect())?
    }

    fn derive_access_key_id(&self, token: &str) -> String {
        format!("{SESSION_KEY_PREFIX}{}", self.compute_mac("access key id", token))
    }

    fn compute_mac(&self, purpose: &str, message: &str) -> String {
        let mac = Hmac::<sha2::Sha256>::new_from_slice(self.signing_secret.as_bytes()).expect("HMAC takes any key");
        hex::encode_upper(&mac.chain_update(purpose).chain_update(message).finalize().into_bytes()[..20])
    }
}

fn get_unix_seconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}
