use super::*;

const NODES: [&str; 3] = ["pageserver-0", "pageserver-1", "pageserver-2"];
const NORMAL_MS: [u32; 3] = [1, 1, 1];
const FIRST_SLOW_MS: [u32; 3] = [100, 1, 1];
const FIRST_UNREACHABLE_MS: [u32; 3] = [5000, 1, 1];

/// `latencies_ms` has one row for each observer. Returns the verdict on each node.
fn advance_ms(
    policy: &mut HealthPolicy,
    duration_ms: u64,
    latencies_ms: &[[u32; 3]],
    activity: Activity,
) -> [Condition; 3] {
    let nodes = NODES.map(NodeName::from);
    for _ in 0..duration_ms / TICK_MS {
        for (index, row) in latencies_ms.iter().enumerate() {
            let page_servers = nodes.iter().cloned().zip(*row).collect();
            let observer = format!("compute-{index}").into();
            policy.record_report(&HealthReport {
                observer,
                uptime_ms: policy.tick_count * TICK_MS,
                log_nodes: Vec::new(),
                page_servers,
            });
        }
        policy.tick();
        nodes.iter().for_each(|node| policy.assess_node(node, activity));
    }
    nodes.map(|node| policy.get_verdict(&node))
}

fn get_final_verdicts(latencies_ms: &[[u32; 3]], activity: Activity) -> [Condition; 3] {
    advance_ms(&mut HealthPolicy::default(), 5000, latencies_ms, activity)
}

#[test]
fn a_verdict_needs_two_observers_and_half_of_all() {
    for (affected_count, observer_count, expected) in [
        (1, 1, Condition::Healthy),
        (1, 2, Condition::Healthy),
        (2, 5, Condition::Healthy),
        (2, 4, Condition::Unreachable),
    ] {
        let mut latencies_ms = vec![NORMAL_MS; observer_count];
        latencies_ms[..affected_count].fill(FIRST_UNREACHABLE_MS);
        assert_eq!(get_final_verdicts(&latencies_ms, Activity::Normal)[0], expected, "{latencies_ms:?}");
    }
}

#[test]
fn nodes_that_are_all_slow_or_all_fast_are_healthy() {
    for row in [[300, 100, 60], [5000, 5000, 5000], [39, 0, 0]] {
        assert_eq!(get_final_verdicts(&[row; 3], Activity::Normal), [Condition::Healthy; 3], "{row:?}");
    }
}

#[test]
fn saturation_explains_latency_but_not_a_partition() {
    assert_eq!(get_final_verdicts(&[FIRST_SLOW_MS; 3], Activity::Normal)[0], Condition::Slow);
    assert_eq!(get_final_verdicts(&[FIRST_SLOW_MS; 3], Activity::Saturated)[0], Condition::Healthy);
    assert_eq!(get_final_verdicts(&[FIRST_UNREACHABLE_MS; 3], Activity::Saturated)[0], Condition::Unreachable);
    assert_eq!(get_final_verdicts(&[FIRST_UNREACHABLE_MS; 3], Activity::NotServing)[0], Condition::Healthy);
}

#[test]
fn repeated_short_stalls_cause_no_verdict() {
    let mut policy = HealthPolicy::default();
    for _ in 0..20 {
        advance_ms(&mut policy, 900, &[FIRST_SLOW_MS; 3], Activity::Normal);
        advance_ms(&mut policy, 100, &[NORMAL_MS; 3], Activity::Normal);
        assert!(!policy.is_on_probation(&NODES[0].into()));
    }
}

#[test]
fn the_probation_doubles_with_each_relapse() {
    let mut policy = HealthPolicy::default();
    for probation_ms in [10_000, 20_000, 40_000] {
        advance_ms(&mut policy, 2000, &[FIRST_SLOW_MS; 3], Activity::Normal);
        advance_ms(&mut policy, probation_ms - 100, &[NORMAL_MS; 3], Activity::Normal);
        assert!(policy.is_on_probation(&NODES[0].into()));
        advance_ms(&mut policy, 200, &[NORMAL_MS; 3], Activity::Normal);
        assert!(!policy.is_on_probation(&NODES[0].into()));
    }
}

#[test]
fn a_successor_that_becomes_slow_keeps_its_duties_unless_it_is_unreachable() {
    let mut policy = HealthPolicy::default();
    advance_ms(&mut policy, 2000, &[FIRST_SLOW_MS; 3], Activity::Normal);
    assert_eq!(advance_ms(&mut policy, 5000, &[[1, 100, 1]; 3], Activity::Normal), [Condition::Healthy; 3]);
    advance_ms(&mut policy, 100, &[[1, 5000, 1]; 3], Activity::Normal);
    assert!(policy.should_replace(&NODES[1].into(), &NODES[0].into()));
}

#[test]
fn a_leader_that_runs_a_fifth_of_its_ticks_uses_the_observers_clocks() {
    let (mut policy, nodes) = (HealthPolicy::default(), NODES.map(NodeName::from));
    for tick in 0..=MIN_CONFIRMATION_TICKS {
        assert_eq!(policy.get_verdict(&nodes[0]), Condition::Healthy);
        for observer in ["compute-0", "compute-1"].map(NodeName::from) {
            let (uptime_ms, log_nodes) = (5 * tick * TICK_MS, nodes.iter().cloned().zip(FIRST_SLOW_MS).collect());
            policy.record_report(&HealthReport { observer, uptime_ms, log_nodes, page_servers: Vec::new() });
        }
        policy.tick();
        policy.assess_node(&nodes[0], Activity::Normal);
    }
    assert_eq!(policy.get_verdict(&nodes[0]), Condition::Slow);
}

#[test]
fn a_link_is_broken_only_if_most_observers_reach_its_node() {
    for (latencies_ms, expected_count) in [
        ([FIRST_UNREACHABLE_MS, NORMAL_MS, NORMAL_MS], 1),
        ([[5000; 3], NORMAL_MS, NORMAL_MS], 3),
        ([FIRST_SLOW_MS, NORMAL_MS, NORMAL_MS], 0),
        ([FIRST_UNREACHABLE_MS; 3], 0),
    ] {
        let mut policy = HealthPolicy::default();
        advance_ms(&mut policy, 100, &latencies_ms, Activity::Normal);
        assert_eq!(policy.list_broken_links(&"compute-0".into()).len(), expected_count, "{latencies_ms:?}");
    }
}

#[test]
fn a_verdict_ends_with_the_reports() {
    let mut policy = HealthPolicy::default();
    advance_ms(&mut policy, 2000, &[FIRST_SLOW_MS; 3], Activity::Normal);
    assert_eq!(advance_ms(&mut policy, 700, &[], Activity::Normal), [Condition::Healthy; 3]);
}
