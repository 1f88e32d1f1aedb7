"""A lock request that is sent again with more targets must lock all of them, not only those of its first attempt."""

import time
from concurrent.futures import Future, ThreadPoolExecutor, wait

import psycopg
import pytest

from harness import Cluster
from harness.network import Link, Network, create_network

BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE"
# The compute nodes that are cut off from the log must keep their sessions.
SETTINGS = {"settings.session_timeout_ms": 30_000}


def start_delayed_commit(
    network: Network,
    executor: ThreadPoolExecutor,
    connection: psycopg.Connection,
    node_name: str,
    blocked_links: list[Link],
) -> Future:
    """Starts a COMMIT that is validated but does not reach the log, and adds its links to `blocked_links`."""
    log_nodes = [name for name in network.ports if name.startswith("log-")]
    # The commit first asks the log for a position. That request passes.
    network.set_blocked_links(blocked_links + [(name, node_name) for name in log_nodes])
    commit = executor.submit(connection.execute, "COMMIT")
    time.sleep(0.1)
    blocked_links += [(node_name, name) for name in log_nodes]
    network.set_blocked_links(blocked_links)
    time.sleep(0.2)
    return commit


def has_read_only_anomaly(cluster: Cluster, killed_server: str, drops_connection: bool) -> bool:
    """`auditor` precedes `writer`, whose orders it misses. A reader must not see the orders without the audit."""
    [surviving_server] = set(cluster.get_node_names("pageserver")) - {killed_server}
    with create_network(cluster) as network, ThreadPoolExecutor(3) as executor:
        cluster.query("CREATE TABLE orders (day int); CREATE INDEX ON orders (day)")
        cluster.query("CREATE TABLE audits (order_count int); CREATE TABLE reports (order_count int)")
        reporter, writer, auditor = [cluster.connect_postgres(index) for index in range(3)]
        auditor.execute("SET enable_seqscan = off")
        blocked_links: list[Link] = []

        # The read range of `reporter` makes the commit locks of `writer` wait on both page servers.
        reporter.execute(f"{BEGIN}; INSERT INTO reports SELECT count(*) FROM orders")
        writer.execute(f"{BEGIN}; INSERT INTO orders SELECT 1 FROM generate_series(1, 20)")
        start_delayed_commit(network, executor, reporter, "compute-0", blocked_links)
        writer_commit = executor.submit(writer.execute, "COMMIT")
        time.sleep(0.3)
        assert not writer_commit.done()
        cluster.kill_node(killed_server)
        time.sleep(1)
        if drops_connection:
            network.set_blocked_links([*blocked_links, ("compute-1", surviving_server)])
            time.sleep(3.6)
            network.set_blocked_links(blocked_links)
            time.sleep(0.5)

        [(audited_count,)] = auditor.execute(f"{BEGIN}").execute("SELECT count(*) FROM orders WHERE day = 1").fetchall()
        auditor.execute(f"INSERT INTO audits VALUES ({audited_count})")
        auditor_commit = start_delayed_commit(network, executor, auditor, "compute-2", blocked_links)
        network.set_blocked_links(link for link in blocked_links if link[0] == "compute-2")
        wait([writer_commit], timeout=1.5)
        with cluster.connect_postgres(1) as reader:
            reader.execute(BEGIN)
            counts = reader.execute("SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM audits)").fetchall()
            reader.execute("COMMIT")
        network.heal()
        errors = [commit.exception() for commit in (writer_commit, auditor_commit)]
        print(audited_count, counts, errors)
        return (audited_count, counts, errors) == (0, [(20, 0)], [None, None])


# The index entries of the orders are in one shard. The test fails when the owner of that shard is killed.
@pytest.mark.parametrize("killed_server", ["pageserver-0", "pageserver-1"])
def test_retried_commit_locks_exclude_g2(start_cluster, killed_server: str) -> None:
    cluster = start_cluster(SETTINGS, computes=3, page_servers=2)
    assert not has_read_only_anomaly(cluster, killed_server, drops_connection=True)


@pytest.mark.parametrize("killed_server", ["pageserver-0", "pageserver-1"])
def test_commit_locks_without_a_retry_exclude_g2_control(start_cluster, killed_server: str) -> None:
    cluster = start_cluster(SETTINGS, computes=3, page_servers=2)
    assert not has_read_only_anomaly(cluster, killed_server, drops_connection=False)
