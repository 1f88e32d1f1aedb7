"""An operator finds and signals a blocker from any compute node."""

from collections.abc import Iterator
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.change_feed import Connection
from harness.pending_queries import receive_outcome

LOCK_WAITS_SQL = (
    "SELECT node, pid, unnest(pg_blocking_pids(pid)) FROM waterline.cluster_activity WHERE usename = 'postgres'"
)
UPDATE_SQL = "UPDATE items SET n = n + 1 WHERE id = 1 RETURNING id"
ADVISORY_SQL = "SELECT 1 FROM pg_advisory_lock(7)"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster(computes=3)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, n int); INSERT INTO items VALUES (1, 0)")
    return cluster


@pytest.fixture
def connections(cluster: Cluster) -> Iterator[list[Connection]]:
    """One connection to each node."""
    with ExitStack() as stack:
        connections = [cluster.connect_postgres(index) for index in range(3)]
        for connection in connections:
            stack.callback(connection.close)
        yield connections


@pytest.mark.parametrize("holder_index", [0, 1])
@pytest.mark.parametrize(
    ("lock_sql", "statement"),
    [
        pytest.param(f"BEGIN; {UPDATE_SQL}", UPDATE_SQL, id="row"),
        pytest.param(ADVISORY_SQL, ADVISORY_SQL, id="advisory"),
        pytest.param("BEGIN; LOCK items", "SELECT id FROM items", id="query_behind_table_lock"),
        pytest.param("BEGIN; TABLE items", "LOCK items; SELECT 1", id="table_lock_behind_query"),
    ],
)
def test_blocker_is_found_and_terminated(
    cluster: Cluster, connections: list[Connection], holder_index: int, lock_sql: str, statement: str
) -> None:
    waiter, _, operator = connections
    with ExitStack() as stack:
        neighbor = stack.enter_context(cluster.connect_postgres(0))
        holder = cluster.connect_postgres(holder_index)
        stack.callback(holder.close)
        holder.execute(lock_sql)
        blocker = (f"compute-{holder_index}", holder.info.backend_pid)
        waiter.pgconn.send_query(statement.encode())
        expected_waits = [("compute-0", waiter.info.backend_pid, holder.info.backend_pid)]
        wait_until(lambda: operator.execute(LOCK_WAITS_SQL).fetchall() == expected_waits, "the lock wait")
        holder_query = "SELECT pg_blocking_pids(%s)"
        assert neighbor.execute(holder_query, [waiter.info.backend_pid]).fetchall() == [([holder.info.backend_pid],)]
        query = "SELECT query FROM waterline.cluster_activity WHERE (node, pid) = (%s, %s)"
        assert operator.execute(query, blocker).fetchall() == [(lock_sql,)]
        assert operator.execute("SELECT pg_terminate_backend(%s, 30000)", blocker[1:]).fetchall() == [(True,)]
        assert receive_outcome(waiter.pgconn) == b"1"
        with pytest.raises(psycopg.OperationalError):
            holder.execute("SELECT 1")
        assert operator.execute(LOCK_WAITS_SQL).fetchall() == []


def test_own_node_reports_a_wait_no_later_than_the_others(cluster: Cluster, connections: list[Connection]) -> None:
    waiter, holder, operator = connections
    query = f"SELECT pg_blocking_pids({waiter.info.backend_pid})"
    expected_rows = [([holder.info.backend_pid],)]
    with cluster.connect_postgres(0) as neighbor:
        assert neighbor.execute(query).fetchall() == [([],)]
        holder.execute(f"BEGIN; {UPDATE_SQL}")
        waiter.pgconn.send_query(UPDATE_SQL.encode())
        # Without a pause between polls, since the nodes differed for only 0.1 s.
        assert any(operator.execute(query).fetchall() == expected_rows for _ in range(10_000))
        assert neighbor.execute(query).fetchall() == expected_rows
    holder.execute("ROLLBACK")
    assert receive_outcome(waiter.pgconn) == b"1"


def test_cancel_keeps_the_session(connections: list[Connection]) -> None:
    target, operator, _ = connections
    target.pgconn.send_query(b"SELECT pg_sleep(100)")
    query = "SELECT pg_cancel_backend(pid) FROM waterline.cluster_activity WHERE wait_event = 'PgSleep'"
    wait_until(lambda: operator.execute(query).fetchall() == [(True,)], "the cancellation")
    assert receive_outcome(target.pgconn) == b"57014"
    assert target.execute("SELECT 1").fetchall() == [(1,)]


def test_privileges_are_those_of_postgres(cluster: Cluster, connections: list[Connection]) -> None:
    superuser, operator, _ = connections
    role = '"a\'; b"'
    operator.execute(f"CREATE ROLE {role}; CREATE ROLE shop LOGIN PASSWORD 'shop'")
    operator.execute(f"SET ROLE {role}")
    query_sql = "SELECT query FROM waterline.cluster_activity WHERE node = 'compute-0' AND pid = %s"
    terminate_sql = "SELECT pg_terminate_backend(%s)"
    with psycopg.connect(cluster.get_postgres_url(0), user="shop", password="shop", autocommit=True) as target:
        target.execute("SELECT 'secret'")
        pid = target.info.backend_pid
        assert operator.execute(query_sql, [pid]).fetchall() == [("<insufficient privilege>",)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="permission denied to terminate process"):
            operator.execute(terminate_sql, [pid])
        superuser.execute(f"GRANT pg_read_all_stats, pg_signal_backend TO {role}")
        assert operator.execute(query_sql, [pid]).fetchall() == [("SELECT 'secret'",)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            operator.execute(terminate_sql, [superuser.info.backend_pid])
        assert operator.execute(terminate_sql, [pid]).fetchall() == [(True,)]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        operator.execute("SELECT * FROM waterline.describe_waits()")
    superuser.execute("REVOKE SELECT ON pg_locks FROM PUBLIC")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="pg_locks"):
        operator.execute("TABLE waterline.cluster_locks")


def test_unknown_pid_is_reported(connections: list[Connection]) -> None:
    query = "SELECT pg_terminate_backend(%(pid)s), pg_cancel_backend(%(pid)s), pg_blocking_pids(%(pid)s)"
    assert connections[0].execute(query, {"pid": 2**31 - 1}).fetchall() == [(False, False, [])]


def test_locks_of_another_node_are_listed(connections: list[Connection]) -> None:
    operator, holder, _ = connections
    holder.execute("BEGIN; SELECT FROM items FOR SHARE")
    query = "SELECT node, pid, mode FROM waterline.cluster_locks WHERE relation = 'items'::regclass"
    assert operator.execute(query).fetchall() == [("compute-1", holder.info.backend_pid, "RowShareLock")]


def test_only_own_processes_have_a_pid(connections: list[Connection]) -> None:
    query = "SELECT node, pid IS NOT NULL FROM waterline.cluster_activity WHERE backend_type = 'checkpointer'"
    assert connections[1].execute(query).fetchall() == [("compute-0", False), ("compute-1", True), ("compute-2", False)]


def test_paused_node_is_omitted_with_a_warning(cluster: Cluster, connections: list[Connection]) -> None:
    operator = connections[0]
    warnings: list[str | None] = []
    operator.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    cluster.pause_node("compute-2")
    try:
        node_names = operator.execute("SELECT DISTINCT node FROM waterline.cluster_activity ORDER BY 1").fetchall()
    finally:
        cluster.resume_node("compute-2")
    assert node_names == [("compute-0",), ("compute-1",)]
    assert warnings == ["compute node compute-2 did not answer: timeout"]
