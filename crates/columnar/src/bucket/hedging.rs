//! Sends a second copy of a GET whose response is late. See `journal/decisions/s3-throttling-and-hedging.md`.

use std::pin::pin;
use std::time::Duration;

use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// The delay before the second request, as a multiple of the median latency.
const DELAY_FACTOR: f64 = 1.5;
/// A shorter delay would mostly react to the scheduling of this process.
const MIN_DELAY: Duration = Duration::from_millis(40);
/// S3's documentation advises a retry after this time, so it needs no credit.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// A response that takes this multiple of the median latency is late even on a saturated store.
const OUTLIER_FACTOR: u32 = 4;
/// Bounds the extra requests at 5%, also if the whole store becomes slow.
const REQUESTS_PER_HEDGE: u32 = 20;
const MAX_CREDIT: u32 = 20 * REQUESTS_PER_HEDGE;
/// Each sample moves the estimate of the median by this factor.
const ESTIMATE_STEP: f64 = 1.02;

#[derive(Debug, Default)]
pub(super) struct Hedger(Mutex<Estimate>);

#[derive(Debug, Default)]
struct Estimate {
    median_latency: Option<Duration>,
    /// One for each completed request that no hedge has spent.
    credit: u32,
}

impl Estimate {
    fn get_delay(&self) -> Duration {
        self.median_latency.map_or(MAX_DELAY, |median| median.mul_f64(DELAY_FACTOR).clamp(MIN_DELAY, MAX_DELAY))
    }

    fn record_latency(&mut self, latency: Duration) {
        let median = self.median_latency.unwrap_or(latency);
        let factor = if latency > median { ESTIMATE_STEP } else { ESTIMATE_STEP.recip() };
        self.median_latency = Some(median.mul_f64(factor));
        self.credit = MAX_CREDIT.min(self.credit + 1);
    }

    fn try_spend_credit(&mut self) -> bool {
        self.credit.checked_sub(REQUESTS_PER_HEDGE).map(|credit| self.credit = credit).is_some()
    }
}

impl Hedger {
    /// Returns the first request's result, or the second request's response if that is an earlier success.
    pub async fn send_request(&self, client: &HttpClient, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        let start_time = Instant::now();
        let (delay, median_latency) = {
            let estimate = self.0.lock();
            (estimate.get_delay(), estimate.median_latency.unwrap_or_default())
        };
        let mut first = pin!(client.execute(request.clone()));
        let send_second = async {
            if !self.0.lock().try_spend_credit() {
                // If most responses are this late, second requests would double the load of a saturated store.
                tokio::time::sleep_until(start_time + MAX_DELAY.max(median_latency * OUTLIER_FACTOR)).await;
            }
            metrics::counter!("waterline_object_store_hedged_requests_total").increment(1);
            client.execute(request.clone()).await.ok().filter(|response| response.status().is_success())
        };
        let response = match timeout(delay, &mut first).await {
            Ok(result) => result?,
            Err(_) => tokio::select! {
                biased;
                result = first => result?,
                Some(response) = send_second => response,
            },
        };
        self.0.lock().record_latency(start_time.elapsed());
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_follows_the_median_and_credit_is_bounded() {
        let mut estimate = Estimate::default();
        assert!(!estimate.try_spend_credit());
        for index in 0..1000 {
            estimate.record_latency(Duration::from_millis(if index % 10 == 0 { 900 } else { 100 }));
        }
        assert!((140..160).contains(&estimate.get_delay().as_millis()), "{estimate:?}");
        assert_eq!((0..1000).filter(|_| estimate.try_spend_credit()).count(), 20);
    }
}
