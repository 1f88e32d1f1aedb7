"""Reports wait for a query server or for a few of a compute node's cores, and leave the rest to transactions."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster
from harness.offload import count_offloads, explain_offload
from harness.pending_queries import count_finished, receive_outcome
from harness.polling import wait_until

# A quarter of `max_backends`.
MAX_REPORT_COUNT = 3
SETTINGS = {
    "settings.max_backends": 4 * MAX_REPORT_COUNT,
    "compute.postgres_settings": ["waterline.max_local_reports = 1", "waterline.max_report_wait = 600"],
}
SCHEMA = """
    CREATE TABLE sales AS SELECT generate_series(1, 1000) AS id;
    CREATE TABLE notes (id integer PRIMARY KEY);
    ANALYZE sales;
    CREATE FUNCTION get_cpu_seconds() RETURNS numeric PARALLEL SAFE
        RETURN split_part(split_part(pg_read_file('/proc/self/stat'), ') ', 2), ' ', 12)::numeric / 100;
    CREATE FUNCTION use_cpu(seconds numeric) RETURNS boolean LANGUAGE plpgsql PARALLEL SAFE AS $$
        DECLARE end_seconds numeric := get_cpu_seconds() + seconds;
        BEGIN
            WHILE get_cpu_seconds() < end_seconds LOOP FOR step IN 1..100000 LOOP END LOOP; END LOOP;
            RETURN true;
        END $$"""
ENDLESS_PLAN = "SELECT use_cpu(3600)"
# A report is long after 2 s of CPU time.
LONG_PLAN = "SELECT use_cpu(2.5)"
# It is long on a query server. The local plan reads 2,000 rows, which is large only under `LARGE_SETTING`.
REPORT = "SELECT count(*) FROM sales AS a, sales AS b"
LARGE_SETTING, SMALL_SETTING = "SET waterline.offload_min_rows = 100", "SET waterline.offload_min_rows = 1000"
REGULAR_SHARE_COUNT, EXTRA_SHARE_COUNT = 8, 4
QUEUE_EVENT = "wait_event = 'WaterlineReportQueue'"


class Clients:
    """Opens connections that close at the end of the test."""

    def __init__(self, cluster: Cluster, stack: ExitStack) -> None:
        self.cluster, self.stack = cluster, stack
        self.observer = self.connect()

    def connect(self, setup_sql: str = "") -> psycopg.Connection:
        connection = self.cluster.connect_postgres()
        self.stack.callback(connection.close)
        connection.execute(setup_sql.encode())
        return connection

    def send_query(self, sql: str, setup_sql: str = "") -> psycopg.Connection:
        connection = self.connect(setup_sql)
        connection.pgconn.send_query(sql.encode())
        return connection

    def wait_for_sessions(self, condition: str, count: int) -> None:
        sql = f"SELECT FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND state = 'active' AND {condition}"
        wait_until(lambda: self.observer.execute(sql).rowcount == count, f"{count} sessions with {condition}")

    def start_endless_plan(self) -> psycopg.Connection:
        """Returns once the plan has a slot, which a later report cannot get without a wait."""
        connection = self.send_query(ENDLESS_PLAN)
        probe = self.connect("SET waterline.max_report_wait = 0")
        wait_until(lambda: receive_result(probe, "SELECT use_cpu(0.3)") == b"40001", "the plan to take the slot")
        return connection

    def open_idle_cursors(self, extra_table_count: int, cursor_count: int) -> ExitStack:
        """Each holds a share of the query server's long queue until the result is closed."""
        stack = self.stack.enter_context(ExitStack())
        for _ in range(cursor_count):
            cursor = stack.enter_context(stack.enter_context(self.cluster.connect_query_server()).cursor())
            cursor.execute(f"SELECT *, repeat('x', 200) FROM sales AS a, sales AS b{', sales' * extra_table_count}")
            cursor.fetchone()
        return stack

    def fill_query_server(self) -> ExitStack:
        self.open_idle_cursors(1, REGULAR_SHARE_COUNT)
        return self.open_idle_cursors(0, EXTRA_SHARE_COUNT)

    def wait_for_statements(self, state: str, count: int) -> None:
        name = f"waterline_query_{state}_statements"
        wait_until(lambda: self.cluster.get_metrics("query-0").get(name, 0) == count, f"{count} {state} statements")


def receive_result(connection: psycopg.Connection, sql: str) -> bytes | None:
    connection.pgconn.send_query(sql.encode())
    return receive_outcome(connection.pgconn)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster(SETTINGS, computes=1, log_nodes=1, page_servers=2)
    cluster.query(SCHEMA)
    return cluster


@pytest.fixture
def clients(cluster: Cluster) -> Iterator[Clients]:
    """Also checks that every report ends once its client has gone."""
    with ExitStack() as stack:
        yield Clients(cluster, stack)
    with ExitStack() as stack:
        clients = Clients(cluster, stack)
        clients.wait_for_sessions("backend_type = 'client backend'", 0)
        clients.wait_for_statements("running", 0)


def test_large_report_waits_for_a_busy_query_server(cluster: Cluster, clients: Clients) -> None:
    extra_cursors, offload_count = clients.fill_query_server(), count_offloads(cluster)
    waiting = clients.send_query(REPORT, LARGE_SETTING)
    with ThreadPoolExecutor() as executor, extra_cursors:
        flight_result = executor.submit(cluster.query, f"SELECT ({REPORT}), count(*) FROM notes", "query-server")
        clients.wait_for_statements("waiting", 2)

        small = clients.connect(f"{SMALL_SETTING}; SET waterline.max_report_wait = 2")
        assert "no query server admitted" in str(explain_offload(small, REPORT).reason)
        with pytest.raises(psycopg.errors.SerializationFailure, match="waited for a query server"):
            clients.connect(f"{LARGE_SETTING}; SET waterline.max_report_wait = 1").execute(REPORT)
        with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
            clients.connect(f"{LARGE_SETTING}; SET statement_timeout = 500").execute(REPORT)
        clients.observer.execute("INSERT INTO notes VALUES (1)")
        assert not count_finished([waiting.pgconn])
    assert receive_outcome(waiting.pgconn) == b"1000000"
    assert count_offloads(cluster) == offload_count + 1
    assert flight_result.result() == [(1_000_000, 1)], "the snapshot must follow the wait"
    clients.observer.execute("DELETE FROM notes")


def test_other_role_passes_a_full_queue(clients: Clients) -> None:
    clients.open_idle_cursors(0, REGULAR_SHARE_COUNT)
    # Its estimate is that of the cursors, so only its role lets it pass.
    assert explain_offload(clients.connect(LARGE_SETTING), REPORT).node_name == "query-0"


def test_waiting_reports_leave_backends_to_transactions(clients: Clients) -> None:
    clients.fill_query_server()
    waiting = [clients.send_query(REPORT, LARGE_SETTING) for _ in range(MAX_REPORT_COUNT)]
    clients.wait_for_statements("waiting", MAX_REPORT_COUNT)
    with pytest.raises(psycopg.errors.SerializationFailure, match="a quarter of max_backends"):
        clients.connect(LARGE_SETTING).execute(REPORT)
    assert clients.observer.execute("INSERT INTO notes VALUES (2); DELETE FROM notes").rowcount == 1
    waiting[0].cancel_safe()
    assert receive_outcome(waiting[0].pgconn) == b"57014"
    waiting[1].close()
    clients.wait_for_statements("waiting", MAX_REPORT_COUNT - 2)


def test_long_local_plans_run_in_turn_and_short_ones_pass(clients: Clients) -> None:
    first = clients.start_endless_plan()
    with pytest.raises(psycopg.errors.SerializationFailure, match="max_local_reports"):
        clients.connect("SET waterline.max_report_wait = 1").execute(LONG_PLAN)
    second = clients.send_query(LONG_PLAN)
    assert receive_result(clients.connect(), "SELECT use_cpu(0.5)") == b"t"
    clients.wait_for_sessions(QUEUE_EVENT, 1)
    assert not count_finished([second.pgconn])
    first.close()
    assert receive_outcome(second.pgconn) == b"t"


def test_lock_holders_do_not_wait_for_a_slot(clients: Clients) -> None:
    clients.start_endless_plan()
    writer = clients.connect("SET waterline.max_report_wait = 0; BEGIN; INSERT INTO notes VALUES (3)")
    assert receive_result(writer, LONG_PLAN) == b"t"
    reader = clients.send_query(f"{LONG_PLAN} FROM sales LIMIT 1")
    clients.wait_for_sessions(QUEUE_EVENT, 1)
    clients.observer.execute("BEGIN; LOCK sales; COMMIT")
    assert receive_outcome(reader.pgconn) == b"t"


def test_advisory_lock_holder_does_not_wait_for_a_slot(clients: Clients) -> None:
    """A node cannot see whether the lock has waiters on other nodes."""
    clients.start_endless_plan()
    holder = clients.connect("SET waterline.max_report_wait = 0; SELECT pg_advisory_lock(2)")
    assert receive_result(holder, LONG_PLAN) == b"t"
    holder.execute("SELECT pg_advisory_unlock(2)")
    assert receive_result(holder, LONG_PLAN) == b"40001"


def test_workers_of_a_function_in_a_lock_holder_do_not_wait_for_a_slot(clients: Clients) -> None:
    clients.observer.execute("""
        CREATE FUNCTION use_worker_cpu() RETURNS SETOF boolean LANGUAGE plpgsql SET debug_parallel_query = on AS $$
            BEGIN RETURN QUERY SELECT use_cpu(2.5); END $$""")
    clients.start_endless_plan()
    holder = clients.connect("SET waterline.max_report_wait = 0; BEGIN; SELECT FROM sales LIMIT 1 FOR UPDATE")
    assert receive_result(holder, "SELECT use_worker_cpu()") == b"t"


def test_blocked_plan_holds_no_slot(clients: Clients) -> None:
    holder = clients.connect("SELECT pg_advisory_lock(1)")
    clients.send_query(f"{LONG_PLAN}, pg_advisory_xact_lock(1)")
    clients.wait_for_sessions("wait_event = 'advisory'", 1)
    assert receive_result(clients.connect(), LONG_PLAN) == b"t"
    holder.close()


def test_report_that_waits_for_a_query_server_holds_no_slot(clients: Clients) -> None:
    clients.observer.execute(f"""
        CREATE FUNCTION count_pairs() RETURNS bigint LANGUAGE plpgsql AS $$
            DECLARE pair_count bigint;
            BEGIN PERFORM use_cpu(0.3); {REPORT} INTO pair_count; RETURN pair_count; END $$""")
    clients.fill_query_server()
    clients.send_query("SELECT count_pairs()", LARGE_SETTING)
    clients.wait_for_statements("waiting", 1)
    assert receive_result(clients.connect("SET waterline.max_report_wait = 3"), "SELECT use_cpu(0.3)") == b"t"


def test_parallel_workers_wait_with_their_leader(clients: Clients) -> None:
    clients.start_endless_plan()
    setup_sql = """SET waterline.enable_offload = off; SET debug_parallel_query = on;
                   SET waterline.max_report_wait = 1"""
    assert receive_result(clients.connect(setup_sql), f"{REPORT}, sales AS c, sales AS d") == b"40001"


def test_large_report_outlasts_a_restart_of_the_query_server(cluster: Cluster, clients: Clients) -> None:
    clients.observer.execute("""
        CREATE TABLE history AS TABLE sales; ANALYZE history;
        SELECT pg_restore_relation_stats('schemaname', 'public', 'relname', 'history', 'reltuples', 1e9::real)""")
    offload_count = count_offloads(cluster)
    cluster.kill_node("query-0")
    waiting = clients.send_query("SELECT sum(id) FROM history")
    clients.wait_for_sessions(QUEUE_EVENT, 1)
    cluster.restart_node("query-0")
    assert receive_outcome(waiting.pgconn) == b"500500"
    assert count_offloads(cluster) == offload_count + 1
