"""LOCK TABLE and advisory locks exclude the sessions of all compute nodes."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import Cluster


def fetch_value(connection, sql: str):
    return connection.execute(sql).fetchone()[0]


def test_table_lock_conflicts_across_nodes(shared_cluster: Cluster):
    with shared_cluster.connect_postgres(0) as first, shared_cluster.connect_postgres(1) as second:
        first.execute("CREATE TABLE guarded (id int)")
        second.execute("SET lock_timeout = '200ms'")
        first.execute("BEGIN; LOCK TABLE guarded IN EXCLUSIVE MODE")
        assert fetch_value(second, "SELECT count(*) FROM guarded") == 0
        with pytest.raises(errors.LockNotAvailable):
            second.execute("INSERT INTO guarded VALUES (1)")
        first.execute("COMMIT")
        first.execute("BEGIN; TABLE guarded")
        with pytest.raises(errors.LockNotAvailable):
            second.execute("DROP TABLE guarded")
        with pytest.raises(errors.LockNotAvailable), second.transaction():
            second.execute("LOCK TABLE guarded NOWAIT")
        first.execute("COMMIT")
        second.execute("RESET lock_timeout; DROP TABLE guarded")


@pytest.mark.parametrize("lock_sql", ["LOCK TABLE counter", "SELECT pg_advisory_xact_lock(1)"])
def test_lock_serializes_read_modify_write(shared_cluster: Cluster, lock_sql: str):
    shared_cluster.query("DROP TABLE IF EXISTS counter; CREATE TABLE counter AS SELECT 0 AS value")

    def increment_counter(compute_index: int) -> None:
        with shared_cluster.connect_postgres(compute_index) as connection:
            for _ in range(25):
                with connection.transaction():
                    connection.execute(lock_sql)
                    value = fetch_value(connection, "SELECT value FROM counter")
                    connection.execute("UPDATE counter SET value = %s", [value + 1])

    with ThreadPoolExecutor() as pool:
        list(pool.map(increment_counter, [0, 1, 0, 1]))
    assert shared_cluster.query("TABLE counter") == [(100,)]


def test_session_advisory_locks_count_and_share(shared_cluster: Cluster):
    with shared_cluster.connect_postgres(0) as first, shared_cluster.connect_postgres(1) as second:
        first.execute("SELECT pg_advisory_lock(2), pg_advisory_lock(2), pg_advisory_lock_shared(3, 4)")
        assert fetch_value(second, "SELECT pg_try_advisory_xact_lock_shared(3, 4)")
        assert not fetch_value(second, "SELECT pg_try_advisory_lock(3, 4)")
        for is_free in (False, True):
            assert fetch_value(first, "SELECT pg_advisory_unlock(2)")
            assert fetch_value(second, "SELECT pg_try_advisory_xact_lock(2)") == is_free
        first.close()
        second.execute("SET lock_timeout = '30s'; SELECT pg_advisory_lock(3, 4)")


def test_locks_of_a_paused_node_are_released(cluster: Cluster):
    with cluster.connect_postgres(0) as first, cluster.connect_postgres(1) as second:
        first.execute("CREATE TABLE guarded (id int)")
        first.execute("BEGIN; LOCK TABLE guarded; SELECT pg_advisory_lock(1)")
        cluster.pause_node("compute-0")
        second.execute("INSERT INTO guarded VALUES (1); SELECT pg_advisory_lock(1)")
        cluster.resume_node("compute-0")
        with pytest.raises(errors.OperationalError):
            first.execute("INSERT INTO guarded VALUES (2); COMMIT")
        assert second.execute("TABLE guarded").fetchall() == [(1,)]


def test_write_fails_after_a_failover_took_the_advisory_lock(cluster: Cluster):
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE protected (id int); SELECT pg_advisory_lock(1)")
        cluster.restart_node(*cluster.get_node_names("pageserver"))
        with pytest.raises(errors.SerializationFailure, match="advisory"):
            connection.execute("INSERT INTO protected VALUES (1)")
        connection.execute("SELECT pg_advisory_unlock(1), pg_advisory_lock(1); INSERT INTO protected VALUES (2)")
        assert connection.execute("TABLE protected").fetchall() == [(2,)]
