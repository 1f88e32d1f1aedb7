"""A table lock must bind the other nodes while the commit of its holder can still succeed."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import psycopg
import pytest

from harness import Cluster
from harness.network import create_network
from harness.sessions import get_summary, open_sessions
from harness.slow_disk import LogDisks

REFUND = "INSERT INTO refunds SELECT 1, 100 WHERE NOT EXISTS (SELECT FROM refunds WHERE payment_id = 1)"


def count_refunds(cluster: Cluster, kills_holder: bool) -> int:
    """Refunds one payment under LOCK TABLE, and again on another node. The first commit reaches the log 0.5 s late."""
    with create_network(cluster) as network, ThreadPoolExecutor(2) as executor:
        cluster.query("CREATE TABLE refunds (payment_id int, amount int)")
        pid = cluster.get_node_status("compute-0")["pid"]
        holder, waiter = cluster.connect_postgres(0), cluster.connect_postgres(1)
        # This opens the holder's session on compute-1, so that its next transaction is short.
        holder.execute("BEGIN; LOCK TABLE refunds IN EXCLUSIVE MODE; COMMIT")
        waiter.execute("BEGIN")
        holder.execute(f"BEGIN; LOCK TABLE refunds IN EXCLUSIVE MODE; {REFUND}")
        second_refund = executor.submit(waiter.execute, REFUND)
        network.set_blocked_links(("compute-0", name) for name in cluster.get_node_names("log"))
        first_commit = executor.submit(holder.execute, "COMMIT")
        time.sleep(0.15)
        assert not second_refund.done()
        if kills_holder:
            os.kill(pid, signal.SIGKILL)
        time.sleep(0.35)
        network.heal()
        with suppress(psycopg.OperationalError):
            first_commit.result()
        try:
            second_refund.result()
            time.sleep(0.5)
            waiter.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            # The log may have fenced the holder before its commit arrived.
            assert kills_holder and first_commit.exception()
            waiter.execute(f"ROLLBACK; {REFUND}")
        return cluster.query("SELECT count(*) FROM refunds", compute_index=1)[0][0]


def test_table_lock_lasts_until_the_commit_is_decided(cluster: Cluster):
    assert count_refunds(cluster, kills_holder=True) == 1


def test_table_lock_without_a_crash_control(cluster: Cluster):
    assert count_refunds(cluster, kills_holder=False) == 1


@pytest.mark.parametrize("waiter_index", [0, 1])
@pytest.mark.parametrize("holder_mode", ["ROW EXCLUSIVE", "EXCLUSIVE"])
def test_table_lock_outlasts_a_terminated_commit(cluster: Cluster, holder_mode: str, waiter_index: int):
    """The gateway gives up a terminated backend after 5 s, while the commit record is still on its way."""
    waiter_mode = {"ROW EXCLUSIVE": "EXCLUSIVE", "EXCLUSIVE": "ROW EXCLUSIVE"}[holder_mode]
    cluster.query("CREATE TABLE refunds (payment_id int, amount int)")
    disks = LogDisks(cluster)
    with open_sessions(cluster, 0, 0, waiter_index) as (holder, administrator, waiter):
        holder.run_checked(f"RESET search_path; BEGIN; LOCK refunds IN {holder_mode} MODE; {REFUND}")
        waiter.run_checked("RESET search_path")
        transaction = f"BEGIN; LOCK refunds IN {waiter_mode} MODE; {REFUND}; COMMIT"
        second_refund = waiter.start_blocked(transaction)
        with disks.delay_syncs(7):
            holder.start("COMMIT")
            time.sleep(0.2)
            administrator.run_checked(f"SELECT pg_terminate_backend({holder.pid})")
        if get_summary(second_refund) == "40001":
            waiter.run_checked(f"ROLLBACK; {transaction}")
    assert cluster.query("SELECT count(*) FROM refunds") == [(1,)]


def test_restarted_node_fences_its_earlier_session(start_cluster):
    """A commit of the earlier process could otherwise pass a table lock, which exempts the node by its name."""
    cluster = start_cluster({"settings.session_timeout_ms": 600_000})
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    with closing(cluster.connect_postgres(1)) as holder:
        holder.execute("BEGIN; SELECT FROM orders FOR UPDATE")
        cluster.kill_node("compute-1")
    cluster.restart_node("compute-1")
    cluster.run_psql("-c", "SET lock_timeout = '20s'; DELETE FROM orders")
