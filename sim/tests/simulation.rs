use waterline_sim::election_model::{Bounds, Safeguard, check_model};
use waterline_sim::{PlantedFault, Scenario, run_simulation};

const QUICK_SEED_COUNT: u64 = 16;
const MAX_PLANTED_SEED_COUNT: u64 = 200;
/// What the model reports when two transactions have held one row.
const TWO_HOLDER_MESSAGES: &[&str] =
    &["two holders", "lost update", "lost increment", "duplicate key", "stale read:", "dirty read"];

#[test]
fn quick_seeds_keep_every_promise() {
    let reports: Vec<_> =
        (0..QUICK_SEED_COUNT).map(|seed| run_simulation(seed, Scenario::Faults, None).unwrap()).collect();
    for event in [
        "commits",
        "aborts",
        "folds",
        "truncations",
        "damaged disks",
        "recovered row stores",
        "fenced sessions",
        "refused writes",
        "commits after a hand-over",
        "commits after a cached read",
        "aborts after a hand-over",
        "validations before the commit",
        "validations at an early position",
        "duplicate keys",
        "increments",
        "confirmed provisional locks",
        "revoked provisional locks",
        "installed claims",
        "sequence grants",
        "recovered locks",
        "positions without a read index",
        "blocks of several records",
    ] {
        assert!(reports.iter().any(|report| report.event_counts.contains_key(event)), "no seed has {event}");
    }
}

#[test]
fn locks_stay_exclusive_across_outages_and_moves_of_page_servers() {
    for scenario in [Scenario::LongOutage, Scenario::StalledRebalance] {
        let reports: Vec<_> = (0..3).map(|seed| run_simulation(seed, scenario, None).unwrap()).collect();
        assert!(reports.iter().any(|report| report.event_counts.contains_key("commits of long transactions")));
    }
}

#[test]
fn transactions_keep_their_locks_across_a_failover() {
    for seed in 0..4 {
        assert!(
            run_simulation(seed, Scenario::LockRecovery, None).unwrap().event_counts.contains_key("recovered locks")
        );
    }
}

#[test]
fn no_lock_outlasts_its_transaction() {
    for seed in 0..3 {
        run_simulation(seed, Scenario::LateLockRequests, None).unwrap();
    }
}

#[test]
fn clients_reject_the_replies_of_a_deposed_leader() {
    for seed in 0..2 {
        run_simulation(seed, Scenario::DeposedLeader, None).unwrap();
    }
}

#[test]
fn roles_leave_a_degraded_node_and_no_other() {
    for seed in 0..6 {
        run_simulation(seed, Scenario::DegradedLinks, None).unwrap();
    }
}

#[test]
fn a_standby_replaces_a_dead_member() {
    for seed in 0..3 {
        run_simulation(seed, Scenario::Standby, None).unwrap();
    }
}

#[test]
fn a_restart_during_a_removal_needs_no_removed_node() {
    for seed in 0..4 {
        run_simulation(seed, Scenario::InterruptedRemoval, None).unwrap();
    }
}

#[test]
fn a_grown_log_survives_an_old_disk_of_its_first_node() {
    for seed in 0..3 {
        assert!(run_simulation(seed, Scenario::GrownLog, None).unwrap().event_counts.contains_key("commits"));
    }
}

#[test]
fn a_replaced_log_commits_nothing_and_a_refused_restore_harms_nothing() {
    let reports: Vec<_> =
        (0..QUICK_SEED_COUNT).map(|seed| run_simulation(seed, Scenario::Restore, None).unwrap()).collect();
    for event in ["restores under faults", "restores after a recovery", "refused restores"] {
        assert!(reports.iter().any(|report| report.event_counts.contains_key(event)), "no seed has {event}");
    }
}

#[test]
fn a_seed_repeats_itself() {
    let report = run_simulation(3, Scenario::Faults, None).unwrap();
    assert!(report == run_simulation(3, Scenario::Faults, None).unwrap());
    assert!(report != run_simulation(7, Scenario::Faults, None).unwrap());
}

#[test]
fn hand_overs_of_a_hot_row_succeed() {
    for seed in 0..4 {
        let counts = run_simulation(seed, Scenario::HotRow, None).unwrap().event_counts;
        assert!(counts["commits"] > 300, "{counts:?}");
        assert!(counts["commits after a hand-over"] > counts["commits"] * 8 / 10, "{counts:?}");
        assert!(!counts.contains_key("aborts after a hand-over"), "{counts:?}");
    }
}

fn assert_fault_is_caught(fault: PlantedFault, expected_message: &str) {
    assert_fault_is_caught_in(Scenario::Faults, fault, expected_message);
}

fn assert_fault_is_caught_in(scenario: Scenario, fault: PlantedFault, expected_message: &str) {
    let mut failures = (0..MAX_PLANTED_SEED_COUNT).filter_map(|seed| run_simulation(seed, scenario, Some(fault)).err());
    assert!(failures.any(|failure| failure.message.contains(expected_message)), "{fault:?} was not caught");
}

fn assert_fault_is_caught_by_every_seed(scenario: Scenario, fault: PlantedFault, expected_messages: &[&str]) {
    for seed in 0..3 {
        let failure = run_simulation(seed, scenario, Some(fault)).err();
        let message = failure.unwrap_or_else(|| panic!("seed {seed} did not catch {fault:?}")).message;
        assert!(expected_messages.iter().any(|expected| message.contains(expected)), "seed {seed}: {message}");
    }
}

#[test]
fn acknowledging_before_the_sync_is_caught() {
    assert_fault_is_caught(PlantedFault::AcknowledgeBeforeSync, "lost record");
}

#[test]
fn voting_with_an_old_disk_is_caught() {
    assert_fault_is_caught(PlantedFault::VoteWithOldDisk, "lost record");
}

#[test]
fn folding_an_aborted_intent_is_caught() {
    assert_fault_is_caught(PlantedFault::FoldAbortedIntent, "wrong column files");
}

#[test]
fn dropping_a_position_delete_is_caught() {
    assert_fault_is_caught(PlantedFault::DropPositionDelete, "wrong column files");
}

#[test]
fn reading_from_a_deposed_lock_owner_is_caught() {
    assert_fault_is_caught(PlantedFault::ReadFromDeposedOwner, "stale read:");
}

#[test]
fn reading_from_a_deposed_log_leader_is_caught() {
    assert_fault_is_caught(PlantedFault::ReadFromDeposedLeader, "stale read position");
}

#[test]
fn taking_sequence_values_from_a_deposed_log_leader_is_caught() {
    let fault = PlantedFault::TakeValuesFromDeposedLeader;
    assert_fault_is_caught_by_every_seed(Scenario::DeposedLeader, fault, &["descending sequence"]);
}

#[test]
fn omitting_recovered_locks_is_caught() {
    assert_fault_is_caught_by_every_seed(Scenario::LockRecovery, PlantedFault::OmitRecoveredLocks, TWO_HOLDER_MESSAGES);
}

#[test]
fn accepting_a_lock_report_after_the_first_grant_is_caught() {
    assert_fault_is_caught_by_every_seed(
        Scenario::LockRecovery,
        PlantedFault::AcceptLateLockReport,
        TWO_HOLDER_MESSAGES,
    );
}

#[test]
fn granting_a_request_of_an_earlier_epoch_is_caught() {
    let fault = PlantedFault::GrantRequestOfEarlierEpoch;
    assert_fault_is_caught_by_every_seed(Scenario::LateLockRequests, fault, &["leaked locks"]);
}

#[test]
fn committing_after_an_aborted_predecessor_is_caught() {
    assert_fault_is_caught(PlantedFault::IgnorePredecessor, "dirty read");
}

#[test]
fn committing_with_an_unvalidated_cached_read_is_caught() {
    assert_fault_is_caught(PlantedFault::OmitCachedRead, "stale cached read");
}

#[test]
fn inserting_under_a_revoked_reservation_is_caught() {
    assert_fault_is_caught(PlantedFault::IgnoreRevocation, "duplicate key");
}

#[test]
fn omitting_the_locks_of_open_claims_is_caught() {
    assert_fault_is_caught(PlantedFault::OmitInstalledClaims, "duplicate key");
}

#[test]
fn logging_an_increment_of_an_outdated_version_is_caught() {
    assert_fault_is_caught(PlantedFault::SkipIncrementRebase, "lost increment");
}

#[test]
fn a_control_section_without_changed_keys_is_caught() {
    assert_fault_is_caught(PlantedFault::OmitLoggedKeys, "wrong changed keys");
}

#[test]
fn a_control_section_without_written_tables_is_caught() {
    assert_fault_is_caught(PlantedFault::OmitLoggedTables, "wrong control state");
}

#[test]
fn keeping_a_row_cache_that_has_missed_changes_is_caught() {
    assert_fault_is_caught(PlantedFault::IgnoreLostChanges, "stale");
}

#[test]
fn voting_before_the_registration_is_caught() {
    assert_fault_is_caught_in(Scenario::Restore, PlantedFault::VoteBeforeRegistration, "replaced log");
}

#[test]
fn proposing_an_unrecorded_membership_is_caught() {
    assert_fault_is_caught_in(Scenario::Restore, PlantedFault::ProposeUnrecordedMembership, "replaced log");
}

const THREE_NODES: Bounds = Bounds { node_count: 3, max_term: 3, max_campaigns: 2, max_restarts: 2, omit: None };
const FIVE_NODES: Bounds = Bounds { node_count: 5, max_term: 2, max_campaigns: 1, max_restarts: 1, omit: None };

#[test]
fn the_election_rule_is_safe_and_live() {
    check_model(THREE_NODES).unwrap();
    check_model(FIVE_NODES).unwrap();
}

#[test]
fn every_part_of_the_election_rule_is_needed() {
    for (safeguard, expected_violation) in [
        (Safeguard::DiscountUnconfirmedVotes, "leader"),
        (Safeguard::DiscountUnconfirmedCandidates, "leader"),
        (Safeguard::DiscountUnconfirmedAcknowledgements, "leader"),
        (Safeguard::AddressIncarnations, "leader"),
        (Safeguard::UnanimousElections, "no progress"),
    ] {
        let violation = check_model(Bounds { omit: Some(safeguard), ..THREE_NODES }).expect_err("a violation");
        assert!(violation.split(':').next().unwrap().contains(expected_violation), "{safeguard:?}: {violation}");
    }
}
