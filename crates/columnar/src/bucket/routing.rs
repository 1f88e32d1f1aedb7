//! Which node of the built-in store owns a key. The store's nodes and their clients share these functions.

use std::borrow::Cow;

use http::uri::Authority;
use http::{HeaderValue, Uri, header};
use object_store::client::HttpRequest;
use percent_encoding::percent_decode_str;
use url::{Position, Url};
use waterline_protocol::config::ObjectStoreConfig;
use xxhash_rust::xxh3::xxh3_64;

/// Returns an index into the store's nodes, sorted by name. Stored objects depend on it, so it must never change.
pub fn compute_owner_index(key: &str, node_count: usize) -> usize {
    (xxh3_64(key.as_bytes()) % node_count as u64) as usize
}

/// Returns the object key of a path-style request, or `None` if `path` names no object.
pub fn parse_object_key(path: &str) -> Option<Cow<'_, str>> {
    fn strip_bucket(path: &str) -> Option<&str> {
        Some(path.strip_prefix('/')?.split_once('/')?.1).filter(|key| !key.is_empty())
    }
    match percent_decode_str(path).decode_utf8().ok()? {
        Cow::Borrowed(path) => strip_bucket(path).map(Cow::Borrowed),
        Cow::Owned(path) => strip_bucket(&path).map(|key| Cow::Owned(key.to_owned())),
    }
}

/// Sends the requests for an object to its owner, which saves a hop. A node forwards a misrouted request, so no answer
/// depends on this.
#[derive(Clone, Debug)]
pub(super) struct Router {
    endpoint: Authority,
    /// The signature covers the endpoint in this form, so it stays valid at any node.
    host_header: HeaderValue,
    node_addresses: Vec<Authority>,
}

impl Router {
    /// Returns `None` unless the endpoint is one of several nodes of the built-in store.
    pub fn create(config: &ObjectStoreConfig) -> Result<Option<Self>, Box<dyn std::error::Error>> {
        if config.node_addresses.is_empty() {
            return Ok(None);
        }
        Ok(Some(Self {
            endpoint: config.endpoint.parse::<Uri>()?.into_parts().authority.ok_or("the endpoint has no host")?,
            host_header: Url::parse(&config.endpoint)?[Position::BeforeHost..Position::AfterPort].parse()?,
            node_addresses: config.node_addresses.iter().map(|address| address.parse()).collect::<Result<_, _>>()?,
        }))
    }

    pub fn route_request(&self, request: &mut HttpRequest) {
        // Credential providers share the connector.
        let key = parse_object_key(request.uri().path()).filter(|_| request.uri().authority() == Some(&self.endpoint));
        let Some(owner_index) = key.map(|key| compute_owner_index(&key, self.node_addresses.len())) else { return };
        let mut parts = request.uri().clone().into_parts();
        parts.authority = Some(self.node_addresses[owner_index].clone());
        *request.uri_mut() = Uri::from_parts(parts).expect("only the authority has changed");
        request.headers_mut().insert(header::HOST, self.host_header.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn owners_are_stable() {
        assert_eq!(compute_owner_index("abc", 251), 0x78af_5f94_892f_3950 % 251);
    }

    #[test]
    fn key_does_not_depend_on_its_encoding() {
        for path in ["/bucket/a b/c+d", "/bucket/a%20b/c%2Bd", "/bucket%2Fa%20b%2fc+d"] {
            assert_eq!(parse_object_key(path).as_deref(), Some("a b/c+d"));
        }
        assert!(["/", "/bucket", "/bucket/", "/bucket/%ff"].into_iter().all(|path| parse_object_key(path).is_none()));
    }
}
