"""LOCK TABLE and advisory locks exclude the sessions of all compute nodes."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import Cluster, wait_until
from harness.sessions import get_summary, open_sessions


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


@pytest.mark.parametrize("suffixes", [("", "_shared"), ("_shared", "")])
def test_advisory_lock_is_downgraded_on_all_nodes(shared_cluster: Cluster, suffixes):
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked(
            "SELECT pg_advisory_lock{}(5), pg_advisory_lock{}(5), pg_advisory_unlock(5)".format(*suffixes)
        )
        assert second.run("SELECT pg_try_advisory_xact_lock(5), pg_try_advisory_xact_lock_shared(5)") == "f,t"
        first.run_checked("SELECT pg_advisory_unlock_all()")


# Statements that take lock 1 or lock 2 of each kind. The second one conflicts with the first.
LOCKS = {
    "row": ("UPDATE counters SET value = 1 WHERE id = {}", "UPDATE counters SET value = 2 WHERE id = {}"),
    "advisory": ("SELECT pg_advisory_xact_lock({})", "SELECT pg_advisory_xact_lock({})"),
    "table": ("LOCK TABLE table_{}", "TABLE table_{}"),
    "table in use": ("TABLE table_{}", "LOCK TABLE table_{}"),
}
LOCKED_TABLES = """
    CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters SELECT generate_series(1, 64);
    CREATE TABLE table_1 (); CREATE TABLE table_2 ()"""


@pytest.mark.parametrize("second_node", [0, 1])
@pytest.mark.parametrize("kinds", list(itertools.combinations_with_replacement(LOCKS, 2)), ids=" and ".join)
def test_deadlock_between_kinds_of_lock_has_one_victim(shared_cluster: Cluster, kinds, second_node: int):
    with open_sessions(shared_cluster, 0, second_node) as sessions:
        sessions[0].run_checked(LOCKED_TABLES)
        for index, session in enumerate(sessions):
            session.run_checked("BEGIN; " + LOCKS[kinds[index]][0].format(index + 1))
        requests = [
            session.start(LOCKS[kinds[1 - index]][1].format(2 - index)) for index, session in enumerate(sessions)
        ]
        assert [get_summary(request) for request in requests].count("40P01") == 1
        assert all(request.result().sqlstate in (None, "40P01") for request in requests)


def test_deadlock_through_the_queue_of_a_table_that_the_waiter_uses(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 0, 0) as (first, second, third):
        first.run_checked(LOCKED_TABLES)
        first.run_checked("BEGIN; SELECT FROM counters WHERE id = 1 FOR UPDATE")
        requests = [
            second.start_blocked("DELETE FROM counters WHERE id < 3"),
            third.start_blocked("BEGIN; LOCK TABLE counters IN SHARE MODE; COMMIT"),
            first.start("INSERT INTO counters VALUES (0); COMMIT"),
        ]
        assert [get_summary(request) for request in requests].count("40P01") == 1


def test_chain_of_waits_is_not_a_deadlock(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1, 0, 1) as (first, second, third, fourth):
        first.run_checked(LOCKED_TABLES)
        first.run_checked("BEGIN; DELETE FROM counters WHERE id = 1")
        second.run_checked("BEGIN; SELECT pg_advisory_xact_lock(1)")
        third.run_checked("BEGIN; TABLE table_1")
        requests = [
            second.start_blocked("DELETE FROM counters WHERE id = 1; COMMIT"),
            third.start_blocked("SELECT pg_advisory_xact_lock(1); COMMIT"),
            fourth.start_blocked("BEGIN; LOCK TABLE table_1; COMMIT"),
        ]
        # Longer than the detection of a deadlock takes.
        first.run_checked("SELECT pg_sleep(2.5); COMMIT")
        assert [request.result().sqlstate for request in requests] == [None] * 3


def test_rollback_to_savepoint_releases_table_locks_on_all_nodes(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked(LOCKED_TABLES)
        first.run_checked("BEGIN; LOCK TABLE table_1 IN SHARE MODE; SAVEPOINT point")
        for _ in range(2):
            first.run_checked("LOCK TABLE table_1; ALTER TABLE table_2 ADD COLUMN value int")
            query = second.start_blocked("SELECT * FROM table_1, table_2")
            first.run_checked("ROLLBACK TO point")
            assert get_summary(query) == "SELECT 0"
        insert = second.start_blocked("INSERT INTO table_1 DEFAULT VALUES")
        first.run_checked("COMMIT")
        assert get_summary(insert) == "INSERT 0 1"


def test_canceled_lock_request_keeps_the_locks_from_before_its_savepoint(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked(LOCKED_TABLES)
        second.run_checked("BEGIN; TABLE table_2")
        first.run_checked("BEGIN; LOCK TABLE table_1; SAVEPOINT point")
        request = first.start_blocked("LOCK TABLE table_2")
        first.connection.cancel_safe()
        assert get_summary(request) == "57014"
        first.run_checked("ROLLBACK TO point")
        query = second.start_blocked("TABLE table_1")
        first.run_checked("COMMIT")
        assert get_summary(query) == "SELECT 0"


def test_index_build_ignores_row_locks_and_waits_for_writers(shared_cluster: Cluster):
    """The rows are on all page servers."""
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked(LOCKED_TABLES)
        second.run_checked("BEGIN; SELECT FROM counters WHERE id = 1 FOR UPDATE")
        first.run_checked("BEGIN; CREATE INDEX ON counters (value)")
        second.run_checked("SELECT FROM counters FOR UPDATE; ROLLBACK; BEGIN")
        first.run_checked("COMMIT")
        second.run_checked("UPDATE counters SET value = 0 WHERE id = 1")
        build = first.start_blocked("CREATE UNIQUE INDEX ON counters (value)")
        second.run_checked("UPDATE counters SET value = id; COMMIT")
        assert get_summary(build) == "CREATE INDEX"


@pytest.mark.parametrize("ddl", ["TRUNCATE counters", "DROP TABLE counters", "CREATE INDEX ON counters (value)"])
def test_ddl_under_an_own_cursor_waits_before_it_fails(shared_cluster: Cluster, ddl: str):
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked(LOCKED_TABLES)
        second.run_checked("BEGIN; UPDATE counters SET value = 0 WHERE id = 1")
        first.run_checked("BEGIN; DECLARE results CURSOR FOR TABLE counters")
        outcome = first.start_blocked(ddl)
        second.run_checked("COMMIT")
        assert "55006" in get_summary(outcome)


def test_advisory_lock_function_works_under_another_name(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked(
            "CREATE FUNCTION take_lock(bigint) RETURNS void LANGUAGE internal AS 'pg_advisory_xact_lock_int8'"
        )
        first.run_checked("BEGIN; SELECT take_lock(9)")
        assert second.run("SELECT pg_try_advisory_xact_lock(9)") == "f"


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


def test_write_fails_after_a_failover_took_the_advisory_lock(lock_loss):
    cluster = lock_loss.cluster
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE protected (id int); SELECT pg_advisory_lock(1)")
        with lock_loss.prevent_recovery():
            cluster.restart_node(*cluster.get_node_names("pageserver"))
            # The lock is lost only once the log has its owner's new epoch, under which another session can take it.
            assert cluster.query("SELECT pg_try_advisory_xact_lock(1)", compute_index=1) == [(True,)]
        with pytest.raises(errors.SerializationFailure, match="advisory"):
            connection.execute("INSERT INTO protected VALUES (1)")
        connection.execute("SELECT pg_advisory_unlock(1), pg_advisory_lock(1); INSERT INTO protected VALUES (2)")
        assert connection.execute("TABLE protected").fetchall() == [(2,)]


def test_commit_fails_if_a_failover_takes_the_advisory_lock_during_it(lock_loss):
    """The commit waits for an uncommitted duplicate, and meanwhile the owner of an advisory lock restarts."""
    cluster = lock_loss.cluster
    with open_sessions(cluster, 0, 1) as (first, second):
        first.run_checked("CREATE TABLE protected (id int PRIMARY KEY)")
        second.run_checked("BEGIN; INSERT INTO protected VALUES (1)")

        def is_free(node_name: str) -> bool:
            return cluster.get_metrics(node_name)["waterline_pageserver_row_locks"] == 0

        page_servers = cluster.get_node_names("pageserver")
        wait_until(lambda: sum(map(is_free, page_servers)) == len(page_servers) - 1)
        other_server = next(filter(is_free, page_servers))
        first.run_checked("SELECT pg_advisory_lock(key) FROM generate_series(1, 64) AS key")
        insert = first.start_blocked("INSERT INTO protected VALUES (1)")
        with lock_loss.prevent_recovery(other_server):
            cluster.restart_node(other_server)
            wait_until(
                lambda: (
                    second.run("SELECT bool_or(pg_try_advisory_lock(key)) FROM generate_series(1, 64) AS key") == "t"
                )
            )
        second.run_checked("ROLLBACK")
        assert get_summary(insert) == "40001"
        assert second.run("TABLE protected") == "SELECT 0"


def test_waiting_for_an_own_undecided_transaction_is_no_deadlock(start_cluster):
    cluster = start_cluster({"settings.retry_timeout_ms": 4000}, computes=1)
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters VALUES (1, 0)")
        connection.execute("SET waterline.enable_speculation = off")
        connection.execute("BEGIN; UPDATE counters SET value = 1 WHERE id = 1")
        cluster.pause_node(*cluster.get_node_names("log"))
        for statement, expected_sqlstate in (
            ("COMMIT", "08007"),
            ("UPDATE counters SET value = 2 WHERE id = 1", "58000"),
        ):
            with pytest.raises(errors.OperationalError) as error:
                connection.execute(statement)
            assert error.value.sqlstate == expected_sqlstate
        cluster.resume_node(*cluster.get_node_names("log"))
