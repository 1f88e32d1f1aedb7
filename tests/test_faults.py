"""The fault test on real processes, split so that its parts run in parallel."""

import pytest

from faults.injector import KINDS, ROLES
from faults.runner import CLUSTER_OPTIONS, CLUSTER_SETTINGS, Schedule, run_schedule, summarize_history


def run_and_check(start_cluster, log_node_count, schedule):
    history = run_schedule(start_cluster(CLUSTER_SETTINGS, log_nodes=log_node_count, **CLUSTER_OPTIONS), schedule)
    print(summarize_history(history))
    assert any(item.form == "bulk" and item.outcome == "committed" for item in history.transfers)
    assert any(snapshot.lsn is not None for snapshot in history.snapshots)
    assert history.point_reads
    assert history.keys_in_files


@pytest.mark.parametrize("role", ROLES)
def test_each_single_fault_keeps_the_promises(start_cluster, role):
    run_and_check(start_cluster, 3, Schedule(seed=1, roles=[role], kinds=KINDS))


def test_each_single_log_fault_keeps_the_promises_on_five_nodes(start_cluster):
    run_and_check(start_cluster, 5, Schedule(seed=2, roles=["log"], kinds=KINDS))


@pytest.mark.parametrize("log_node_count", [3, 5])
def test_combined_faults_keep_the_promises(start_cluster, is_full_size, log_node_count):
    schedule = Schedule(seed=log_node_count, roles=[], combination_count=100 if is_full_size else 8)
    run_and_check(start_cluster, log_node_count, schedule)
