//! The HTTP layer below the `object_store` crate's retries. It adds what S3's documentation expects of a client and that
//! crate lacks: retries of `RequestTimeout`, a shared reaction to `SlowDown`, and second requests for slow reads.
//!
//! Invariant: only two kinds of request are sent again here. One is a ranged GET, which has no effect. The other is a
//! request that the store has refused with `SlowDown`, and so has not executed.

use std::time::Duration;

use async_trait::async_trait;
use http::{Method, StatusCode, header};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use tokio::time::{Instant, sleep, timeout_at};

use super::hedging::Hedger;
use super::throttle::Throttles;

/// `SlowDown` shows that the store is up, and a failed write discards a fold or a compaction.
const MIN_THROTTLED_WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const THROTTLED_BACKOFF: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct S3Connector {
    /// How long a throttled read is queued and sent again.
    pub retry_timeout: Duration,
}

impl HttpConnector for S3Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(S3Service {
            client: ReqwestConnector::default().connect(options)?,
            retry_timeout: self.retry_timeout,
            throttles: Throttles::default(),
            hedger: Hedger::default(),
        }))
    }
}

#[derive(Debug)]
struct S3Service {
    client: HttpClient,
    retry_timeout: Duration,
    throttles: Throttles,
    hedger: Hedger,
}

/// Returns `response`, with the status that HTTP has for its S3 error code. The `object_store` crate retries both.
async fn translate_status(response: HttpResponse) -> HttpResponse {
    let (code, status) = match response.status() {
        StatusCode::BAD_REQUEST => ("<Code>RequestTimeout</Code>", StatusCode::REQUEST_TIMEOUT),
        StatusCode::SERVICE_UNAVAILABLE => ("<Code>SlowDown</Code>", StatusCode::TOO_MANY_REQUESTS),
        _ => return response,
    };
    let (mut parts, body) = response.into_parts();
    let body = body.bytes().await.unwrap_or_default();
    if String::from_utf8_lossy(&body).contains(code) {
        parts.status = status;
    }
    HttpResponse::from_parts(parts, body.into())
}

#[async_trait]
impl HttpService for S3Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_read = request.method().is_safe();
        let is_ranged_get = request.method() == Method::GET && request.headers().contains_key(header::RANGE);
        let prefix = request.uri().path().rsplit_once('/').map_or("", |(prefix, _)| prefix);
        let timeout = if is_read { self.retry_timeout } else { self.retry_timeout.max(MIN_THROTTLED_WRITE_TIMEOUT) };
        let deadline = Instant::now() + timeout;
        let mut permit = None;
        loop {
            if let (None, Some(throttle)) = (&permit, self.throttles.find_throttle(prefix, is_read)) {
                permit = Some(timeout_at(deadline, throttle.acquire_permit()).await.map_err(|_| {
                    let message = format!("the store throttles {prefix}, and the request was queued for {timeout:?}");
                    HttpError::new_boxed(HttpErrorKind::Timeout, message.into())
                })?);
            }
            let response = if is_ranged_get && permit.is_none() {
                self.hedger.send_request(&self.client, &request).await
            } else {
                self.client.execute(request.clone()).await
            };
            let response = translate_status(response?).await;
            if response.status() != StatusCode::TOO_MANY_REQUESTS {
                if permit.is_some() {
                    self.throttles.record_acceptance(prefix, is_read);
                }
                return Ok(response);
            }
            metrics::counter!("waterline_object_store_throttled_requests_total").increment(1);
            self.throttles.record_refusal(prefix, is_read);
            if Instant::now() >= deadline {
                return Ok(response);
            }
            // The permit is kept, so that the request keeps its position in the queue.
            sleep(THROTTLED_BACKOFF.mul_f64(rand::random_range(0.25..1.75))).await;
        }
    }
}
