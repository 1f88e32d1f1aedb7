//! The endpoints outside the S3 protocol: those for tests, and those that the other nodes of the store call.

use hyper::header::AUTHORIZATION;
use hyper::{Method, StatusCode};
use s3s::{Body, HttpRequest, HttpResponse, S3ErrorCode, S3Result, s3_error};
use serde::Serialize;
use serde::de::DeserializeOwned;
use subtle::ConstantTimeEq;

use super::{Server, build_reply};
use crate::peers::{DELETE_PATH, LIST_PATH, MEMBERSHIP_PATH, READ_PATH, STORE_ID_HEADER};

/// A batch delete has 1,000 keys of up to 1,024 bytes, each of which JSON may escape with 6.
const MAX_BODY_BYTES: usize = 8 << 20;

impl Server {
    pub(super) async fn handle_control_request(&self, mut request: HttpRequest) -> HttpResponse {
        let expected = format!("Bearer {}", self.options.read_write_key.secret);
        let presented = request.headers().get(AUTHORIZATION).map_or(&[][..], |value| value.as_bytes());
        if !bool::from(presented.ct_eq(expected.as_bytes())) {
            return build_reply(StatusCode::FORBIDDEN, "the bearer token must be the read-write secret key");
        }
        let body = match request.body_mut().store_all_limited(MAX_BODY_BYTES).await {
            Ok(body) => body,
            Err(error) => return build_reply(StatusCode::BAD_REQUEST, error.to_string()),
        };
        let result = match (request.method(), request.uri().path()) {
            (&Method::PUT, "/_faults") => {
                parse_json(&body).map(|faults| self.set_faults(faults)).map(|()| "{}".to_owned().into())
            }
            (&Method::GET, "/_faults") => format_json(&*self.faults.lock()),
            (&Method::GET, "/_statistics") => format_json(&*self.statistics.lock()),
            (&Method::POST, MEMBERSHIP_PATH) => format_json(&*self.membership.lock()),
            (&Method::POST, LIST_PATH | DELETE_PATH | READ_PATH) => self.execute_node_request(&request, &body).await,
            _ => return build_reply(StatusCode::NOT_FOUND, "the control endpoints are /_faults and /_statistics"),
        };
        result.map(HttpResponse::new).unwrap_or_else(|error| {
            let status = error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
            let mut response = build_reply(status, error.message().unwrap_or(error.code().as_str()));
            let store_id = self.bucket.peers.store_id.get().filter(|_| *error.code() == S3ErrorCode::NoSuchKey);
            response.headers_mut().extend(store_id.map(|id| (STORE_ID_HEADER, id.clone())));
            response
        })
    }

    async fn execute_node_request(&self, request: &HttpRequest, body: &[u8]) -> S3Result<Body> {
        self.check_membership(request.headers())?;
        match request.uri().path() {
            LIST_PATH => format_json(&self.bucket.storage.list_objects(&parse_json(body)?)),
            DELETE_PATH => format_json(&self.bucket.delete_own_objects(parse_json(body)?).await?),
            _ => Ok(self.bucket.read_own_object(&parse_json::<String>(body)?)?.into()),
        }
    }
}

fn parse_json<T: DeserializeOwned>(body: &[u8]) -> S3Result<T> {
    serde_json::from_slice(body).map_err(|error| s3_error!(InvalidArgument, "{error}"))
}

fn format_json(value: &impl Serialize) -> S3Result<Body> {
    serde_json::to_string(value).map(Body::from).map_err(|error| s3_error!(InternalError, "{error}"))
}
