"""The override fails if the log and the bucket have different commits at equal LSNs and no session remains."""

import shutil

import pytest

from harness import Cluster, CommandError, wait_until
from harness.restore import destroy_nodes

LOG_NAMES = ["log-0", "log-1", "log-2"]


def commit_orders_through(cluster: Cluster, last_lsn: int, origin: str) -> None:
    """Starts all nodes but the transcoder, commits at `last_lsn`, and ends every session."""
    client_names = cluster.get_node_names("compute", "query")
    cluster.restart_node(*cluster.get_node_names("object-store", "log", "metadata", "pageserver"), *client_names)
    with cluster.connect_postgres() as connection:
        while cluster.get_commit_lsn() < last_lsn:
            connection.execute("INSERT INTO orders VALUES (gen_random_uuid(), %s)", [origin])
    cluster.kill_node(*client_names)

    def get_log_lsn() -> int:
        return max(int(line.split()[4]) for line in cluster.run_command("log members").splitlines()[1:])

    wait_until(lambda: get_log_lsn() >= last_lsn + len(client_names), "the fences of the sessions")


def test_override_fails_for_other_commits_at_equal_lsns(start_cluster) -> None:
    cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE orders (id uuid PRIMARY KEY, origin text)")
    cluster.tier()
    last_lsn = cluster.get_commit_lsn() + 60
    cluster.stop()
    for name in [*LOG_NAMES, "object-store"]:
        shutil.copytree(cluster.directory / name, cluster.directory / "common-prefix" / name)

    commit_orders_through(cluster, last_lsn, "log")
    # Each restart logs an assignment of shards, so this log reaches the watermark of the other history.
    for _ in range(5):
        cluster.restart_node("pageserver-0")
    cluster.stop()
    shutil.copytree(cluster.directory / "log-0", cluster.directory / "diverged-disk")
    for name in cluster.get_node_names("log", "pageserver", "object-store"):
        cluster.delete_node_data(name)
    for name in [*LOG_NAMES, "object-store"]:
        (cluster.directory / "common-prefix" / name).rename(cluster.directory / name)

    commit_orders_through(cluster, last_lsn, "bucket")
    cluster.restart_node("transcoder-0")
    cluster.wait_for_fold(120)

    destroy_nodes(cluster, *LOG_NAMES)
    (cluster.directory / "diverged-disk").rename(cluster.directory / "log-0")
    cluster.restart_node("log-0", "log-1", is_waiting=False)
    wait_until(lambda: cluster.run_command("log members").count("unconfirmed") == 2, "two log nodes")
    with pytest.raises(CommandError, match="is fenced: "):
        cluster.run_command("log accept-data-loss-risk")
