use clap::ValueEnum;
use waterline_sim::{MarkFault, PlantedFault, Scenario, run_simulation};

const MAX_PLANTED_SEED_COUNT: u64 = 60;

#[test]
fn lock_free_commits_and_lock_holders_exclude_each_other() {
    let reports: Vec<_> = (0..8).map(|seed| run_simulation(seed, Scenario::LockFree, None).unwrap()).collect();
    for event in [
        "lock-free commits",
        "rebased commits",
        "commits after a hand-over",
        "commits that met a mark",
        "commits that had to take locks",
        "increments of a missing row",
        "escalated marks",
        "late marks",
        "marks that were not stored",
        "repeated lock requests",
        "replies of an earlier generation",
        "reports of marks",
        "fenced sessions",
    ] {
        assert!(reports.iter().any(|report| report.event_counts.contains_key(event)), "no seed has {event}");
    }
}

fn get_expected_message(fault: MarkFault) -> &'static str {
    use MarkFault::*;
    match fault {
        IgnoreMarks
        | ExemptOwnSession
        | ReleaseOnArrival
        | IgnoreTableMarks
        | IgnoreEscalatedRows
        | CheckMarksOnArrival
        | SkipReportsAfterElection
        | SkipReportsAfterUpgrade
        | SkipMarkAfterGrant
        | AcceptEarlierGeneration
        | ReleaseAtSavepoint => "overtaken lock",
        OmitLockingCommits | OmitEarlierTerms | UseEarlyGrant => "stale grant",
        IgnoreUnmarkedLocks | KeepRowsAfterIntents => "lost increment",
        StoreQueuedMarks => "starved increments",
        WaitWithoutTimeout => "unbounded wait",
        StoreLateMarks => "leaked marks",
        KeepSilentSessions => "silent session",
    }
}

#[test]
fn every_planted_fault_of_lock_free_commits_is_caught() {
    for &fault in MarkFault::value_variants() {
        let run_seed = |seed| run_simulation(seed, Scenario::LockFree, Some(PlantedFault::Marks(fault))).err();
        let mut failures = (0..MAX_PLANTED_SEED_COUNT).filter_map(run_seed);
        assert!(
            failures.any(|failure| failure.message.contains(get_expected_message(fault))),
            "{fault:?} was not caught"
        );
    }
}
