"""Transactions keep their locks across a change of lock owner, and learn a commit's outcome after a fence."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from harness import Cluster, wait_until
from harness.network import create_network
from harness.sessions import get_summary, open_sessions

ROW_COUNT = 200
CREATE_ITEMS = f"""CREATE TABLE items (id int PRIMARY KEY, quantity int);
                   INSERT INTO items SELECT generate_series(1, {ROW_COUNT}), 0"""
COUNT_UNLOCKED_ROWS = "SELECT count(*) FROM (SELECT FROM items FOR {} SKIP LOCKED)"
COUNT_FREE_KEYS = "SELECT count(*) FROM generate_series(1, 64) AS key WHERE pg_try_advisory_xact_lock(key)"


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    # A stall of the machine must not fence a session.
    return start_shared_cluster({"settings.session_timeout_ms": 60_000})


def replace_owners(cluster: Cluster) -> None:
    """Ends every epoch, one page server at a time."""
    for node_name in cluster.get_node_names("pageserver"):
        cluster.kill_node(node_name)
        wait_for_owners(cluster)
        cluster.restart_node(node_name)
        wait_for_owners(cluster)


def wait_for_owners(cluster: Cluster) -> None:
    """Returns when the owners of nearly all shards grant locks."""
    sql = "SELECT count(pg_advisory_xact_lock(-1, key)) FROM generate_series(1, 300) AS key"
    cluster.query(sql)


@contextmanager
def pause_owner(cluster: Cluster) -> Iterator[None]:
    """Pauses the page server with the most locks."""

    def count_locks(node_name: str) -> float:
        return cluster.get_metrics(node_name)["waterline_pageserver_row_locks"]

    node_names = cluster.get_node_names("pageserver")
    wait_until(lambda: sum(map(count_locks, node_names)) >= ROW_COUNT)
    node_name = max(node_names, key=count_locks)
    cluster.pause_node(node_name)
    try:
        yield
    finally:
        cluster.resume_node(node_name)


def test_commit_and_waiter_continue_when_the_owner_pauses(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (holder, waiter):
        holder.run_checked(CREATE_ITEMS)
        holder.run_checked("BEGIN; UPDATE items SET quantity = quantity + 1")
        update = waiter.start_blocked("UPDATE items SET quantity = quantity * 10")
        with pause_owner(shared_cluster):
            wait_for_owners(shared_cluster)
            assert holder.run("COMMIT") == "COMMIT"
            assert get_summary(update) == f"UPDATE {ROW_COUNT}"
        assert holder.run("SELECT DISTINCT quantity FROM items") == "10"


def test_locks_keep_their_modes_and_savepoints(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 0, 1) as (holder, bulk_writer, contender):
        holder.run_checked(CREATE_ITEMS)
        holder.run_checked(
            "CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events SELECT generate_series(1, 20000)"
        )
        # These locks are escalated.
        bulk_writer.run_checked("BEGIN; DELETE FROM events WHERE id % 100 > 0")
        holder.run_checked("SELECT pg_advisory_lock(key) FROM generate_series(1, 64) AS key")
        holder.run_checked("SELECT pg_advisory_unlock(key) FROM generate_series(1, 20) AS key")
        holder.run_checked("BEGIN; UPDATE items SET quantity = 1 WHERE id <= 50")
        holder.run_checked("SELECT FROM items WHERE id <= 100 FOR SHARE")
        holder.run_checked("SAVEPOINT first; DELETE FROM items WHERE id > 150; ROLLBACK TO first")
        holder.run_checked("SAVEPOINT second; DELETE FROM items WHERE id BETWEEN 91 AND 150")
        replace_owners(shared_cluster)

        assert contender.run(COUNT_FREE_KEYS) == "20"
        assert contender.run("SELECT id FROM events WHERE id <= 200 ORDER BY id FOR SHARE SKIP LOCKED") == "100 200"
        assert [contender.run(COUNT_UNLOCKED_ROWS.format(mode)) for mode in ("UPDATE", "SHARE")] == ["50", "90"]
        holder.run_checked("ROLLBACK TO second")
        wait_until(lambda: contender.run(COUNT_UNLOCKED_ROWS.format("UPDATE")) == "100")
        assert contender.run(COUNT_UNLOCKED_ROWS.format("SHARE")) == "150"
        holder.run_checked("UPDATE items SET quantity = quantity + 1; COMMIT")
        bulk_writer.run_checked("COMMIT")
        assert contender.run("SELECT sum(quantity), (SELECT count(*) FROM events) FROM items") == "250,200"
        assert contender.run(COUNT_UNLOCKED_ROWS.format("UPDATE")) == str(ROW_COUNT)
        holder.run_checked("SELECT pg_advisory_unlock_all()")
        wait_until(lambda: contender.run(COUNT_FREE_KEYS) == "64")


def test_transaction_above_the_limit_loses_only_its_own_locks(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 0) as (holder, bulk_writer):
        holder.run_checked(CREATE_ITEMS)
        holder.run_checked("CREATE TABLE documents (name text PRIMARY KEY)")
        holder.run_checked("INSERT INTO documents SELECT id || repeat('x', 2000) FROM generate_series(1, 5000) AS id")
        holder.run_checked("BEGIN; UPDATE items SET quantity = 1")
        bulk_writer.run_checked("BEGIN; DELETE FROM documents")
        replace_owners(shared_cluster)
        assert (holder.run("COMMIT"), bulk_writer.run("COMMIT")) == ("COMMIT", "40001")
        assert holder.run("SELECT count(*) FROM documents") == "5000"


def test_cut_off_node_loses_its_locks_and_learns_its_outcomes(start_cluster) -> None:
    cluster = start_cluster({"settings.retry_timeout_ms": 120_000, "settings.session_timeout_ms": 15_000})
    with create_network(cluster) as network, open_sessions(cluster, 0, 1) as (holder, contender):
        holder.run_checked(CREATE_ITEMS)
        holder.run_checked("BEGIN; UPDATE items SET quantity = -1")
        network.set_blocked_links(("compute-0", name) for name in cluster.get_node_names("pageserver"))
        with pause_owner(cluster):
            wait_until(lambda: contender.run(COUNT_UNLOCKED_ROWS.format("UPDATE")) != "0")
            network.heal()
            assert holder.run("COMMIT") == "40001"

        # The commit reaches the log only after the fence.
        holder.run_checked("BEGIN; UPDATE items SET quantity = -1 WHERE id = 1 RETURNING *")
        network.set_blocked_links(("compute-0", name) for name in cluster.get_node_names("log"))
        commit = holder.start("COMMIT")
        assert contender.run("UPDATE items SET quantity = quantity + 1") == f"UPDATE {ROW_COUNT}"
        network.heal()
        assert get_summary(commit) == "40001"
        assert contender.run("SELECT DISTINCT quantity FROM items") == "1"


def test_refused_report_fails_everything_that_relies_on_its_locks(start_cluster) -> None:
    cluster = start_cluster({"settings.retry_timeout_ms": 120_000, "settings.session_timeout_ms": 60_000})
    with create_network(cluster) as network, open_sessions(cluster, 0, 0, 0, 1) as (reader, *writers, contender):
        reader.run_checked(f"{CREATE_ITEMS}; CREATE TABLE refunds (amount int)")
        reader.run_checked("BEGIN; SELECT * FROM items FOR UPDATE")
        for writer, sql in zip(writers, ["INSERT INTO refunds VALUES (1)", "CREATE TABLE events ()"], strict=True):
            writer.run_checked("SELECT pg_advisory_lock_shared(key) FROM generate_series(1, 64) AS key")
            writer.run_checked(f"BEGIN; {sql}")
        network.set_blocked_links(("compute-0", name) for name in cluster.get_node_names("pageserver"))
        with pause_owner(cluster):
            wait_until(lambda: contender.run(COUNT_UNLOCKED_ROWS.format("UPDATE")) != "0")
            assert contender.run(COUNT_FREE_KEYS) != "0"
            network.heal()
            assert reader.run("SELECT * FROM items WHERE id = 1") == "40001"
            for writer in writers:
                assert "40001" in [writer.run("SELECT pg_advisory_unlock_all()"), writer.run("COMMIT")]
        assert contender.run("SELECT count(*), to_regclass('events') IS NULL FROM refunds") == "0,t"


def test_write_under_an_advisory_lock_commits_after_a_failover(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (holder, contender):
        holder.run_checked("CREATE TABLE refunds (amount int); SELECT pg_advisory_lock(0)")
        holder.run_checked("BEGIN; INSERT INTO refunds VALUES (1)")
        replace_owners(shared_cluster)
        assert contender.run("SELECT pg_try_advisory_lock(0)") == "f"
        assert holder.run("COMMIT") == "COMMIT"
        assert contender.run("TABLE refunds") == "1"
