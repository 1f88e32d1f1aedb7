//! Runs the pacer and the fold meter against a model of the transcoder and the disks, on a simulated clock.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_types::Lsn;
use waterline_types::record::Watermark;

use super::*;
use crate::node::fold_meter::FoldMeter;

const TICKS_PER_SECOND: u64 = 1000 / TICK_MS;
const RECORD_BYTES: u64 = 312;
const STORED_BYTES: u64 = 192;
const FOLD_INTERVAL_SECONDS: u64 = 3;
const SEED_COUNT: u64 = 100;
const FLUSH_SECONDS: u64 = 10;
/// A page server's limit at the default budget is about the same.
const DEFAULT_LIMIT_BYTES: u64 = (16 << 30) / 10 * 7;

/// Rates and sizes are in transactions.
#[derive(Clone, Debug)]
struct Scenario {
    seed: u64,
    seconds: u64,
    offered_rate: u64,
    fold_rate: u64,
    /// The transcoder's memory. An irregular fold takes 10% to 100% of it, at 70% to 130% of the rate.
    max_fold_count: u64,
    is_irregular: bool,
    log_limit_count: u64,
    /// Its bytes for each transaction, and its limit.
    page_server: Option<(u64, u64)>,
    failover_second: Option<u64>,
    stopped_seconds: std::ops::Range<u64>,
    max_lag_seconds: Option<f64>,
}

const BASE_SCENARIO: Scenario = Scenario {
    seed: 0,
    seconds: 600,
    offered_rate: 50_000,
    fold_rate: 10_000,
    max_fold_count: 500_000,
    is_irregular: false,
    log_limit_count: 120 * 40_000,
    page_server: None,
    failover_second: None,
    stopped_seconds: 0..0,
    max_lag_seconds: None,
};

#[derive(Default)]
struct Trace {
    /// The transactions of each second of the burst.
    rates: Vec<u64>,
    /// The first second in which a disk reached its limit, where a write would wait or be refused.
    full_second: Option<u64>,
    lags: Vec<f64>,
}

/// A minute of light load precedes the burst. The LSN counts the transactions.
fn run_scenario(scenario: &Scenario) -> Trace {
    const WARM_UP_TICKS: u64 = 60 * TICKS_PER_SECOND;
    let mut random = StdRng::seed_from_u64(scenario.seed);
    let (mut pacer, mut meter, mut trace) = (Pacer::default(), FoldMeter::default(), Trace::default());
    let (mut lsn, mut flushed_lsn, mut watermark_lsn, mut term_start_lsn) = (0, 0, 0, 0);
    // The fold in progress ends at `fold_lsn` after `remaining_ticks`.
    let (mut fold_lsn, mut remaining_ticks, mut due_tick) = (0, 0, 0);
    for tick in 0..WARM_UP_TICKS + scenario.seconds * TICKS_PER_SECOND {
        let second = tick.checked_sub(WARM_UP_TICKS).map(|tick| tick / TICKS_PER_SECOND);
        let is_stopped = second.is_some_and(|second| scenario.stopped_seconds.contains(&second));
        meter.tick();
        if is_stopped {
            meter.exclude_tick();
        } else if remaining_ticks > 0 {
            remaining_ticks -= 1;
        } else {
            watermark_lsn = fold_lsn;
            if tick >= due_tick || lsn - fold_lsn >= scenario.max_fold_count / 10 {
                let (size_percent, speed_percent) = match scenario.is_irregular {
                    true => (random.random_range(10..=100), random.random_range(70..=130)),
                    false => (100, 100),
                };
                let count = (lsn - fold_lsn).min(scenario.max_fold_count * size_percent / 100);
                remaining_ticks = count * TICKS_PER_SECOND * 100 / (scenario.fold_rate * speed_percent);
                (fold_lsn, due_tick) = (fold_lsn + count, tick + FOLD_INTERVAL_SECONDS * TICKS_PER_SECOND);
            }
        }
        if tick % (FLUSH_SECONDS * TICKS_PER_SECOND) == 0 {
            flushed_lsn = lsn;
        }
        if second.is_some() && second == scenario.failover_second && tick % TICKS_PER_SECOND == 0 {
            (pacer, term_start_lsn) = (Pacer::default(), lsn);
        }
        let create_disk = |count: u64, bytes: u64, limit_count: u64| DiskUsage {
            node: "node".into(),
            untiered_bytes: count * bytes,
            limit_bytes: limit_count * bytes,
        };
        let mut disks = vec![create_disk(lsn - watermark_lsn, STORED_BYTES, scenario.log_limit_count)];
        let flushed_count = flushed_lsn.saturating_sub(watermark_lsn);
        disks.extend(scenario.page_server.map(|(bytes, limit_count)| create_disk(flushed_count, bytes, limit_count)));
        if disks.iter().any(|disk| disk.untiered_bytes >= disk.limit_bytes / 100 * 97) {
            trace.full_second = trace.full_second.or(second);
        }
        let folds = meter.get_estimate();
        pacer.update(&Observation {
            disks: &disks,
            folds,
            record_bytes: (lsn - term_start_lsn) * RECORD_BYTES,
            stored_bytes: meter.get_end_offset(),
            pinned_bytes: 0,
            have_folds_stopped: is_stopped,
            max_lag_seconds: scenario.max_lag_seconds,
        });
        let offered_rate = if second.is_some() { scenario.offered_rate } else { scenario.fold_rate / 10 };
        let allowed_count = (pacer.allowances[WriteClass::Short as usize].byte_count / RECORD_BYTES as f64).ceil();
        let count = (offered_rate / TICKS_PER_SECOND).min(allowed_count as u64);
        pacer.charge_write(WriteClass::Short, (count * RECORD_BYTES) as usize);
        lsn += count;
        let watermark = Watermark { lsn: Lsn(watermark_lsn), restart_lsn: Lsn(watermark_lsn), manifest_number: 0 };
        meter.add_entry(Lsn(lsn), count * STORED_BYTES, tick * TICK_MS * 1000, count > 0, watermark);
        if let Some(second) = second {
            trace.rates.resize(second as usize + 1, 0);
            trace.rates[second as usize] += count;
            trace.lags.push(folds.lag_seconds.unwrap_or(0.0));
        }
    }
    trace
}

/// Checks that no disk fills, that the rate never halves, and that it is within 20% of the fold rate in the last minutes.
fn check_scenario(scenario: &Scenario) -> Trace {
    let trace = run_scenario(scenario);
    let samples: Vec<_> = trace.rates.iter().step_by(trace.rates.len() / 60).collect();
    let context = format!("{scenario:?} has the rates {samples:?}");
    assert_eq!(trace.full_second, None, "{context}");
    assert_eq!(trace.rates.windows(2).position(|pair| 2 * pair[1] <= pair[0]), None, "{context}");
    // The rate of irregular folds itself varies by more than 20% from one to the next.
    let window_seconds = if scenario.is_irregular { 240 } else { 1 };
    for rates in trace.rates[trace.rates.len() - 240..].windows(window_seconds) {
        let share = rates.iter().sum::<u64>() as f64 / (window_seconds as u64 * scenario.fold_rate) as f64;
        assert!((0.8..=1.2).contains(&share), "share={share:.2}: {context}");
    }
    trace
}

#[test]
fn rate_settles_at_the_fold_rate_for_folds_of_any_size() {
    for max_fold_count in [10_000, 100_000, 500_000, 1_000_000, u64::MAX / 100] {
        let trace = check_scenario(&Scenario { max_fold_count, ..BASE_SCENARIO });
        assert!(trace.rates[..30].iter().all(|&rate| rate == BASE_SCENARIO.offered_rate));
    }
}

#[test]
fn default_budgets_absorb_minutes_of_a_burst() {
    for (fold_rate, full_rate_seconds) in [(10_000, 200), (100_000, 350)] {
        let log_limit_count = DEFAULT_LIMIT_BYTES / STORED_BYTES;
        let trace = check_scenario(&Scenario {
            seconds: 1200,
            offered_rate: 200_000,
            fold_rate,
            log_limit_count,
            ..BASE_SCENARIO
        });
        assert!(trace.rates[..full_rate_seconds].iter().all(|&rate| rate == 200_000));
    }
}

#[test]
fn random_scenarios_settle() {
    for seed in 0..SEED_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let fold_rate = random.random_range(5..=100) * 1000;
        let offered_rate = fold_rate * random.random_range(2..=10);
        let limit_count = (offered_rate - fold_rate) * random.random_range(120..=300);
        let page_server = random.random_bool(0.5).then(|| (random.random_range(30..=600), limit_count));
        check_scenario(&Scenario {
            seed,
            seconds: 900,
            offered_rate,
            fold_rate,
            max_fold_count: fold_rate * random.random_range(1..=50),
            is_irregular: random.random_bool(0.5),
            log_limit_count: if page_server.is_some() { 4 * limit_count } else { limit_count },
            page_server,
            failover_second: Some(random.random_range(0..900)),
            ..BASE_SCENARIO
        });
    }
}

#[test]
fn reserve_outlasts_a_short_stop_of_the_folds() {
    check_scenario(&Scenario { seconds: 900, stopped_seconds: 400..430, ..BASE_SCENARIO });
}

#[test]
fn long_stop_of_the_folds_ends_at_the_limit() {
    let trace = run_scenario(&Scenario { stopped_seconds: 0..600, offered_rate: 20_000, ..BASE_SCENARIO });
    assert!(trace.rates[..200].iter().all(|&rate| rate == 20_000));
    assert!(trace.full_second.is_some());
}

#[test]
fn maximum_lag_paces_writes_on_an_empty_disk() {
    let log_limit_count = DEFAULT_LIMIT_BYTES / STORED_BYTES;
    let trace = check_scenario(&Scenario {
        max_lag_seconds: Some(120.0),
        max_fold_count: 100_000,
        offered_rate: 25_000,
        log_limit_count,
        ..BASE_SCENARIO
    });
    assert!(trace.lags.iter().all(|&seconds| seconds < 120.0));
}

#[test]
fn bulk_writes_on_a_full_disk_get_a_share_of_the_short_ones() {
    const MIB: usize = 1 << 20;
    let disks = [DiskUsage { node: "node".into(), untiered_bytes: 91 << 24, limit_bytes: 100 << 24 }];
    let observation = Observation {
        disks: &disks,
        folds: FoldEstimate { lag_seconds: Some(100.0), ..FoldEstimate::default() },
        record_bytes: 0,
        stored_bytes: 0,
        pinned_bytes: 0,
        have_folds_stopped: false,
        max_lag_seconds: None,
    };
    for (class, write_bytes, pinned_bytes, short_bytes_per_tick, expected_count) in [
        (WriteClass::BulkStart, MIB, 0, 1, 0),
        (WriteClass::BulkStart, MIB, 0, MIB / 100, 10),
        (WriteClass::BulkStart, 5 * MIB, 0, MIB / 100, 2),
        (WriteClass::BulkStart, MIB, 50 << 24, MIB / 100, 0),
        (WriteClass::BulkContinuation, MIB, 0, MIB / 100, 10),
        (WriteClass::BulkContinuation, MIB, 50 << 24, MIB / 100, 83),
    ] {
        let (mut pacer, mut intent_count) = (Pacer::default(), 0);
        for _ in 0..8400 {
            pacer.update(&Observation { pinned_bytes, ..observation });
            pacer.charge_write(WriteClass::Short, short_bytes_per_tick);
            assert!(!pacer.has_own_allowance(class));
            if pacer.has_shared_allowance(class, write_bytes as u64) {
                pacer.charge_write(class, write_bytes);
                intent_count += 1;
            }
        }
        assert_eq!(intent_count, expected_count);
    }
}
