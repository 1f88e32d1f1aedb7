//! The HTTP layer below the `object_store` crate's retries. It adds what S3's documentation expects of a client and that
//! crate lacks: retries of `RequestTimeout`, a shared reaction to `SlowDown`, and second requests for slow reads.
//!
//! **Invariant.** Only two kinds of request are sent again here. One is a read, which has no effect. The other is a
//! request that the store has refused with `SlowDown`, and so has not executed.

use std::pin::pin;
use std::time::Duration;

use async_trait::async_trait;
use http::{Method, StatusCode, header};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use tokio::time::{Instant, sleep};

use super::hedging::Hedger;
use super::listing::ListingService;
use super::routing::Router;
use super::saturation::{MAX_SATURATED_WAIT, wait_while_store_answers};
use super::throttle::Throttles;

/// `SlowDown` shows that the store is up, and a failed write discards a fold or a compaction.
const MIN_THROTTLED_WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const THROTTLED_BACKOFF: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct S3Connector {
    /// How long a throttled read is queued and sent again if the store accepts no request for its prefix.
    pub retry_timeout: Duration,
    pub router: Option<Router>,
}

impl HttpConnector for S3Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let service = S3Service {
            client: ReqwestConnector::default().connect(options)?,
            retry_timeout: self.retry_timeout,
            router: self.router.clone(),
            throttles: Throttles::default(),
            hedger: Hedger::default(),
        };
        Ok(HttpClient::new(ListingService(service)))
    }
}

#[derive(Debug)]
struct S3Service {
    client: HttpClient,
    retry_timeout: Duration,
    router: Option<Router>,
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

impl S3Service {
    async fn send_attempt(&self, request: &HttpRequest, is_throttled: bool) -> Result<HttpResponse, HttpError> {
        let is_ranged_get = request.method() == Method::GET && request.headers().contains_key(header::RANGE);
        let response = if is_ranged_get && !is_throttled {
            self.hedger.send_request(&self.client, request).await
        } else {
            self.client.execute(request.clone()).await
        };
        Ok(translate_status(response?).await)
    }
}

#[async_trait]
impl HttpService for S3Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(router) = &self.router {
            router.route_request(&mut request);
        }
        let is_read = request.method().is_safe();
        let prefix = request.uri().path().rsplit_once('/').map_or("", |(prefix, _)| prefix);
        let throttle = self.throttles.get_throttle(request.uri().authority(), prefix, is_read);
        let timeout = if is_read { self.retry_timeout } else { self.retry_timeout.max(MIN_THROTTLED_WRITE_TIMEOUT) };
        let start_time = Instant::now();
        let mut permit = None;
        loop {
            if permit.is_none() && throttle.is_limited() {
                let (remaining, acquire) = (timeout.saturating_sub(start_time.elapsed()), throttle.acquire_permit());
                permit = wait_while_store_answers(remaining, || throttle.count_acceptances(), pin!(acquire)).await;
                if permit.is_none() {
                    let message =
                        format!("the store throttles {prefix} (SlowDown), and the request was queued for {timeout:?}");
                    return Err(HttpError::new_boxed(HttpErrorKind::Timeout, message.into()));
                }
            }
            let result = self.send_attempt(&request, permit.is_some()).await;
            let is_saturated = || throttle.has_recent_acceptance() && start_time.elapsed() < MAX_SATURATED_WAIT;
            match &result {
                Ok(response) if response.status() == StatusCode::TOO_MANY_REQUESTS => {}
                // A store that limits no rate shows its saturation only by its latency.
                Err(error) if is_read && error.kind() == HttpErrorKind::Timeout && is_saturated() => {}
                Ok(response) if !response.status().is_server_error() => {
                    throttle.record_acceptance();
                    return result;
                }
                _ => return result,
            }
            metrics::counter!("waterline_object_store_throttled_requests_total").increment(1);
            throttle.record_refusal();
            if start_time.elapsed() >= timeout && !is_saturated() {
                return result;
            }
            // The permit is kept, so that the request keeps its position in the queue.
            sleep(THROTTLED_BACKOFF.mul_f64(rand::random_range(0.25..1.75))).await;
        }
    }
}
