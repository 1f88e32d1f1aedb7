"""The fault test on real processes, split so that its parts run in parallel."""

import pytest

from faults.injector import DISK_LOSSES, KINDS, PARTITIONS, Injector, Schedule
from faults.recorder import record_history
from faults.runner import CLUSTER_OPTIONS, CLUSTER_SETTINGS, run_schedule, summarize_history
from harness import wait_until
from harness.network import create_network
from harness.offload import count_offloads

KIND_GROUPS = {"process": ["kill", "pause"], "network": list(PARTITIONS), "disk": DISK_LOSSES}


def run_and_check(start_cluster, log_node_count, schedule):
    history = run_schedule(start_cluster(CLUSTER_SETTINGS, log_nodes=log_node_count, **CLUSTER_OPTIONS), schedule)
    print(summarize_history(history))
    assert any(item.form == "bulk" and item.outcome == "committed" for item in history.transfers)
    assert any(snapshot.lsn is not None for snapshot in history.snapshots)
    assert history.point_reads
    assert history.idle_executor_count
    assert history.keys_in_files


@pytest.mark.parametrize("kinds", KIND_GROUPS)
@pytest.mark.parametrize("role", ["log", "pageserver", "compute"])
def test_single_faults_on_the_commit_path_keep_the_promises(start_cluster, role, kinds):
    run_and_check(start_cluster, 3, Schedule(seed=1, roles=[role], kinds=KIND_GROUPS[kinds]))


@pytest.mark.parametrize("is_by_command", [True, False])
def test_page_server_faults_during_evictions_keep_the_promises(start_cluster, is_by_command):
    """Layers and resident tables are evicted, by command or by budget, while others are recovered and copied."""
    disk_budget = "32MiB" if is_by_command else "4MiB"
    settings = {"pageserver.disk_budget": disk_budget, "settings.resident_tables": ["accounts", "transfers"]}
    cluster = start_cluster(CLUSTER_SETTINGS | settings, **CLUSTER_OPTIONS)
    schedule = Schedule(
        seed=4, roles=["pageserver"], kinds=["kill", *DISK_LOSSES, "kill"], evicts_periodically=is_by_command
    )
    print(summarize_history(run_schedule(cluster, schedule)))
    logs = "".join(map(cluster.read_log, cluster.get_node_names("pageserver")))
    assert "recovered the saved layers" in logs
    assert "copied the rows of another replica" in logs
    assert is_by_command or "evicting a layer" in logs


@pytest.mark.parametrize("role", ["transcoder", "metadata", "compactor", "query", "object-store"])
def test_single_faults_of_other_roles_keep_the_promises(start_cluster, is_full_size, role):
    kinds = KINDS if is_full_size else ["kill", "pause", "cut-inbound"]
    run_and_check(start_cluster, 3, Schedule(seed=2, roles=[role], kinds=kinds))


@pytest.mark.parametrize("log_node_count", [3, 5])
def test_combined_faults_keep_the_promises(start_cluster, is_full_size, log_node_count):
    schedule = Schedule(seed=log_node_count, roles=[], combination_count=100 if is_full_size else 4)
    run_and_check(start_cluster, log_node_count, schedule)


def test_offloaded_reports_keep_the_promises(start_cluster):
    cluster = start_cluster(CLUSTER_SETTINGS, **CLUSTER_OPTIONS)
    schedule = Schedule(seed=6, roles=["query", "pageserver"], kinds=["kill", "pause"])
    with create_network(cluster) as network, record_history(cluster, schedule.seed, offloads_reports=True) as recorder:
        injector = Injector(cluster, recorder, network, schedule.seed)
        for faults in injector.generate_rounds(schedule):
            old_count = count_offloads(cluster)
            wait_until(lambda old_count=old_count: count_offloads(cluster) > old_count, "an offloaded report")
            injector.run_round(faults)
