//! Injected latency and failures, which tests replace at run time through `PUT /_faults`.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// The tail that accompanies a configured latency: with 30 ms, one request in a hundred takes up to 200 ms.
const DEFAULT_TAIL_PROBABILITY: f64 = 0.01;
const DEFAULT_TAIL_FACTOR: f64 = 200.0 / 30.0;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Latency {
    pub base_ms: f64,
    /// A request in the tail takes a uniformly distributed time between `base_ms` and `tail_ms`.
    #[serde(default)]
    pub tail_ms: f64,
    #[serde(default)]
    pub tail_probability: f64,
}

impl Latency {
    pub fn with_default_tail(base_ms: u64) -> Self {
        let base_ms = base_ms as f64;
        Self { base_ms, tail_ms: base_ms * DEFAULT_TAIL_FACTOR, tail_probability: DEFAULT_TAIL_PROBABILITY }
    }

    pub fn draw_delay(&self) -> Duration {
        let is_in_tail = rand::random::<f64>() < self.tail_probability;
        let extra_ms = if is_in_tail { (self.tail_ms - self.base_ms).max(0.0) * rand::random::<f64>() } else { 0.0 };
        Duration::try_from_secs_f64((self.base_ms + extra_ms) / 1000.0).unwrap_or_default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// Answers 503 without executing the request.
    Fail,
    /// Answers 503 `SlowDown` without executing the request.
    SlowDown,
    /// Answers 400 `RequestTimeout` without executing the request, as S3 does if a body stalls.
    RequestTimeout,
    /// Answers nothing until the rules are replaced, then closes the connection.
    Hang,
    /// Executes the request and closes the connection without a reply.
    DropReply,
    /// Executes the request and replies `delay_ms` later.
    DelayReply,
    /// Closes the connection without a reply and executes the request `delay_ms` later.
    ApplyLate,
    /// Executes a PUT as if it had no `If-None-Match` header.
    IgnoreCondition,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultRule {
    pub action: FaultAction,
    /// HTTP methods that the rule matches; empty matches all.
    #[serde(default)]
    pub methods: Vec<String>,
    #[serde(default)]
    pub key_contains: String,
    /// Defaults to 1.
    pub probability: Option<f64>,
    /// The number of requests that the rule still affects; absent means no limit.
    pub count: Option<u64>,
    #[serde(default)]
    pub delay_ms: u64,
}

/// Requests a second for each prefix, which is a key up to its last slash. One second's requests may come at once. Each
/// node of the store enforces an equal share.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RateLimit {
    /// GET and HEAD.
    pub reads_per_second: Option<NonZeroU32>,
    pub writes_per_second: Option<NonZeroU32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Absent means the configured latency.
    pub latency: Option<Latency>,
    /// The first rule that matches a request applies.
    pub rules: Vec<FaultRule>,
    /// Applies before the rules. An excess request gets 503 `SlowDown`.
    pub rate_limit: RateLimit,
    /// When each token bucket is full again, by prefix and by whether it counts reads.
    #[serde(skip)]
    refill_times: HashMap<(String, bool), Instant>,
}

impl Faults {
    fn try_take_token(&mut self, method: &str, path: &str, node_count: usize) -> bool {
        let is_read = matches!(method, "GET" | "HEAD");
        let RateLimit { reads_per_second, writes_per_second } = self.rate_limit;
        let Some(rate) = (if is_read { reads_per_second } else { writes_per_second }) else { return true };
        let (prefix, now) = (path.rsplit_once('/').map_or("", |(prefix, _)| prefix), Instant::now());
        let refill_time = self.refill_times.entry((prefix.to_owned(), is_read)).or_insert(now);
        let interval = Duration::from_secs(node_count as u64) / rate.get();
        let next_time = now.max(*refill_time) + interval;
        let has_token = next_time <= now + interval.max(Duration::from_secs(1));
        if has_token {
            *refill_time = next_time;
        }
        has_token
    }

    pub fn draw_fault(&mut self, method: &str, path: &str, node_count: usize) -> Option<(FaultAction, Duration)> {
        if !self.try_take_token(method, path, node_count) {
            return Some((FaultAction::SlowDown, Duration::ZERO));
        }
        let rule = self.rules.iter_mut().find(|rule| {
            rule.count != Some(0)
                && (rule.methods.is_empty() || rule.methods.iter().any(|name| name.eq_ignore_ascii_case(method)))
                && path.contains(&rule.key_contains)
                && rand::random::<f64>() < rule.probability.unwrap_or(1.0)
        })?;
        rule.count = rule.count.map(|count| count - 1);
        Some((rule.action, Duration::from_millis(rule.delay_ms)))
    }
}
