"""NOWAIT and SKIP LOCKED must not see the lock of a transaction whose commit was acknowledged before the statement."""

import threading

import psycopg
import pytest

from harness import Cluster
from harness.network import create_network

REPLAY_DELAY_SECONDS = 0.25


def lock_after_commit(cluster: Cluster, isolation_level: str, wait_policy: str) -> object:
    """Returns the rows or the SQLSTATE. The page servers receive the holder's commit `REPLAY_DELAY_SECONDS` late."""
    with create_network(cluster) as network:
        cluster.query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        log_nodes, page_servers = cluster.get_node_names("log"), cluster.get_node_names("pageserver")
        with cluster.connect_postgres(0) as holder, cluster.connect_postgres(1) as worker:
            worker.execute(f"BEGIN ISOLATION LEVEL {isolation_level}; SELECT FROM jobs")
            holder.execute("BEGIN; SELECT FROM jobs WHERE id = 1 FOR UPDATE")
            network.set_blocked_links((log_node, server) for log_node in log_nodes for server in page_servers)
            timer = threading.Timer(REPLAY_DELAY_SECONDS, network.heal)
            timer.start()
            try:
                holder.execute("COMMIT")
                return worker.execute(f"SELECT id FROM jobs WHERE id = 1 FOR UPDATE {wait_policy}").fetchall()
            except psycopg.errors.LockNotAvailable as error:
                return error.sqlstate
            finally:
                timer.join()


@pytest.mark.parametrize("wait_policy", ["NOWAIT", "SKIP LOCKED"])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_repeatable_read_locks_a_free_row(cluster: Cluster, wait_policy: str) -> None:
    assert lock_after_commit(cluster, "REPEATABLE READ", wait_policy) == [(1,)]


@pytest.mark.parametrize("wait_policy", ["NOWAIT", "SKIP LOCKED"])
def test_read_committed_locks_a_free_row_control(cluster: Cluster, wait_policy: str) -> None:
    assert lock_after_commit(cluster, "READ COMMITTED", wait_policy) == [(1,)]
