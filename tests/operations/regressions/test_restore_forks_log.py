"""Of two sets of log nodes that one restore has prepared, at most one commits."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import ENGINES, Cluster, CommandError, wait_until
from harness.restore import create_replacement, destroy_nodes, list_registry_objects, wait_for_problem

# The old cluster, and two configurations with its bucket.
Clusters = tuple[Cluster, Cluster, Cluster]


@pytest.fixture
def clusters(start_cluster, tmp_path: Path) -> Iterator[Clusters]:
    old = start_cluster(computes=1)
    old.query("CREATE TABLE orders (id int PRIMARY KEY)")
    old.tier()
    tmp_path.chmod(0o711)
    with create_replacement(old, tmp_path / "a") as first, create_replacement(old, tmp_path / "b") as second:
        yield old, first, second


def check_commit_is_served(cluster: Cluster) -> None:
    cluster.query("INSERT INTO orders VALUES (1)")
    cluster.tier()
    assert [cluster.query("SELECT id FROM orders", engine) for engine in ENGINES] == [[(1,)]] * len(ENGINES)


def test_second_set_of_prepared_log_nodes_does_not_start(clusters: Clusters) -> None:
    old, first, second = clusters
    log_names = old.get_node_names("log")
    destroy_nodes(old, *log_names)
    for cluster in (first, second):
        for name in log_names:
            cluster.run_command("restore", f"--log-node={name}")
    first.start()
    second.restart_node(*log_names, is_waiting=False)
    for name in log_names:
        wait_for_problem(second, f"{name} of this restore has already started at another location")
    assert second.get_leader() is None
    destroy_nodes(second, *log_names)
    with pytest.raises(CommandError, match="the old log may still commit"):
        second.run_command("restore")
    check_commit_is_served(first)


def test_concurrent_runs_for_different_members_prepare_one_log(clusters: Clusters) -> None:
    old, first, second = clusters
    second.replace_config(second.config_path.read_text().replace('"log-', '"other-log-'))
    destroy_nodes(old, "log-0")
    registry_objects = list_registry_objects(old)
    with ThreadPoolExecutor() as executor:
        runs = {first: executor.submit(first.run_command, "restore", "--wait=120")}
        wait_until(lambda: list_registry_objects(old) - registry_objects, "the hold of log-0")
        destroy_nodes(old, "log-1")
        runs[second] = executor.submit(second.run_command, "restore", "--wait=120")
    [refused] = [cluster for cluster, run in runs.items() if run.exception()]
    assert "for other log nodes" in str(runs[refused].exception())
    refused.run_command("restore")
    refused.restart_node(*refused.get_node_names())
    check_commit_is_served(refused)
