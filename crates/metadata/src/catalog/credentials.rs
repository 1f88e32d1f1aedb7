//! The credentials with which an engine reads a table through the catalog's [S3 endpoint](super::s3_endpoint).
//!
//! They derive from the client's token, so no node stores them, and they are invalid once the token is removed. The
//! holder of a token can compute them for any snapshot: they only authenticate, and `SnapshotIndex` authorizes.

use hmac::{Hmac, KeyInit, Mac};
use waterline_protocol::ClusterConfig;
use waterline_protocol::analytics::Principal;
use waterline_protocol::config::Secret;
use waterline_types::TableId;

use super::snapshot_index::SnapshotName;

/// Some engines ignore credentials without a session token. The endpoint does not read it.
pub const SESSION_TOKEN: &str = "waterline";
const MAC_BYTES: usize = 20;

pub struct EngineCredentials {
    /// The hexadecimal table id and UUID of the snapshot, followed by a MAC that identifies the token.
    pub access_key_id: String,
    pub secret_access_key: String,
}

impl EngineCredentials {
    pub fn derive_from_token(token: &Secret, snapshot: SnapshotName) -> Self {
        let name = format!("{:08X}{:X}", snapshot.table.0, snapshot.uuid.simple());
        let compute_mac = |purpose: &str| {
            let mac = Hmac::<sha2::Sha256>::new_from_slice(token.0.as_bytes()).expect("HMAC takes any key");
            hex::encode_upper(&mac.chain_update(purpose).chain_update(&name).finalize().into_bytes()[..MAC_BYTES])
        };
        Self {
            access_key_id: format!("{name}{}", compute_mac("access key id")),
            secret_access_key: compute_mac("secret access key"),
        }
    }
}

/// What an access key id stands for.
pub struct KeyOwner {
    pub principal: Principal,
    pub snapshot: SnapshotName,
    pub secret_access_key: String,
}

impl KeyOwner {
    /// Returns `None` unless `access_key_id` derives from a token of the current configuration.
    pub fn find_by_key_id(config: &ClusterConfig, access_key_id: &str) -> Option<Self> {
        let table = TableId(u32::from_str_radix(access_key_id.get(..8)?, 16).ok()?);
        let snapshot = SnapshotName { table, uuid: access_key_id.get(8..40)?.parse().ok()? };
        let derive_credentials = |token: &Secret| EngineCredentials::derive_from_token(token, snapshot);
        let (principal, token) =
            Principal::find_by_token(config, |token| derive_credentials(token).access_key_id == access_key_id)?;
        Some(Self { principal, snapshot, secret_access_key: derive_credentials(&token).secret_access_key })
    }
}
