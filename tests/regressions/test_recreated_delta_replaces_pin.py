"""A pin must stay readable when a deposed metadata service recreates a manifest delta that was collected."""

import time

import pytest

from harness import Cluster, wait_until
from harness.network import create_network

RETENTION_SECONDS = 8
# More than the number of manifests that a process keeps in memory.
FOLD_COUNT = 40


def list_delta_numbers(cluster: Cluster) -> list[int]:
    return [int(path.name) for path in cluster.list_objects() if path.parent.name == "deltas"]


def write_until_collected(cluster: Cluster, delta_number: int) -> None:
    """Writes `FOLD_COUNT` manifests after `delta_number`, and waits until the collector has nothing left to do."""
    with cluster.connect_postgres() as connection:

        def has_enough_folds() -> bool:
            connection.execute("INSERT INTO events DEFAULT VALUES")
            return max(list_delta_numbers(cluster)) > delta_number + FOLD_COUNT

        wait_until(has_enough_folds, f"{FOLD_COUNT} folds", 30)
    wait_until(lambda: len(list_delta_numbers(cluster)) == 1, "the collection of old deltas", 5 * RETENTION_SECONDS)
    time.sleep(2)


def check_pin_after_partition(start_cluster, outlasts_retention: bool) -> None:
    settings = {"settings.retention_seconds": RETENTION_SECONDS, "settings.fold_interval_ms": 100}
    cluster: Cluster = start_cluster(settings, computes=1, page_servers=1, log_nodes=1, metadata_services=2)
    with create_network(cluster) as network:
        cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE events (id serial)")
        cluster.query("INSERT INTO orders SELECT generate_series(1, 1000)")
        cluster.tier()
        deposed_node = cluster.get_leader("metadata")
        first_lsn, delta_number = cluster.get_status()["watermark_lsn"], max(list_delta_numbers(cluster)) + 1

        # The partition begins while the active metadata service writes the fold of the DELETE.
        network.set_blocked_links([(deposed_node, "object-store")])
        cluster.query("DELETE FROM orders WHERE id <= 10")
        second_lsn = cluster.get_status()["commit_lsn"]
        time.sleep(0.5)
        network.isolate_node(deposed_node)
        cluster.run_command("pin create", "before_delete", "--at-lsn", first_lsn)
        cluster.run_command("pin create", "after_delete", "--at-lsn", second_lsn)
        if not outlasts_retention:
            network.heal()
        write_until_collected(cluster, delta_number)
        assert "is consistent" in cluster.run_command("verify", "--pin", "after_delete")

        network.heal()
        time.sleep(2)
        write_until_collected(cluster, max(list_delta_numbers(cluster)))

        cluster.stop()
        cluster.start()
        assert cluster.query("SELECT count(*) FROM orders", "query-server", at_lsn=second_lsn) == [(990,)]
        assert "is consistent" in cluster.run_command("verify", "--pin", "after_delete")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_pin_survives_recreated_delta(start_cluster) -> None:
    check_pin_after_partition(start_cluster, outlasts_retention=True)


def test_pin_survives_recreated_delta_control(start_cluster) -> None:
    check_pin_after_partition(start_cluster, outlasts_retention=False)
