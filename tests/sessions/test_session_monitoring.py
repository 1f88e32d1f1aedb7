"""PostgreSQL's views, signals and database commands refer to clients' sessions, whichever backends serve them."""

import socket
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster, wait_until, wire
from harness.sessions import get_summary, open_sessions


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = ["log_connections = all", "log_disconnections = on", "log_line_prefix = '<%r> '"]
    settings.append("shared_preload_libraries = 'pg_stat_statements'")
    return start_shared_cluster({"compute.postgres_settings": settings})


def get_client_port(connection):
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
        return duplicate.getsockname()[1]


def test_activity_lists_each_session_once(shared_cluster: Cluster):
    shared_cluster.query("CREATE DATABASE listed")
    with ExitStack() as stack:
        connections = [stack.enter_context(shared_cluster.connect_postgres(0, "listed")) for _ in range(30)]
        expected_rows = []
        for index, connection in enumerate(connections):
            pid = connection.info.backend_pid
            port = get_client_port(connection)
            connection.execute(f"SET application_name = 'client {index}'")
            state = "idle in transaction" if index % 10 == 0 else "idle"
            if state != "idle":
                connection.execute("BEGIN")
            sql = f"""SELECT pg_backend_pid(), host(inet_client_addr()), inet_client_port(), host(inet_server_addr()),
                      inet_server_port(), system_user -- {index}"""
            identity = (pid, "127.0.0.1", port, "127.0.0.1", connection.info.port, "scram-sha-256:postgres")
            assert connection.execute(sql).fetchall() == [identity]
            expected_rows.append((pid, f"client {index}", state, sql, port, state != "idle", "ClientRead", False))
        sql = """SELECT pid, application_name, state, query, client_port, xact_start IS NOT NULL, wait_event, ssl
                 FROM pg_stat_activity JOIN pg_stat_ssl USING (pid) WHERE datname = 'listed' ORDER BY backend_start"""
        assert shared_cluster.query(sql) == expected_rows
        count_sql = "SELECT numbackends FROM pg_stat_database WHERE datname = 'listed'"
        wait_until(lambda: shared_cluster.query(count_sql) == [(30,)])
    wait_until(lambda: shared_cluster.query(count_sql) == [(0,)])


def test_activity_is_a_snapshot_until_it_is_cleared(shared_cluster: Cluster):
    sql = "SELECT FROM pg_stat_activity WHERE application_name = 'late'"
    with shared_cluster.connect_postgres(autocommit=False) as observer:
        assert observer.execute(sql).rowcount == 0
        with shared_cluster.connect_postgres(application_name="late"):
            assert observer.execute(sql).rowcount == 0
            observer.execute("SELECT pg_stat_clear_snapshot()")
            assert observer.execute(sql).rowcount == 1


@pytest.mark.parametrize("lock_sql", ["LOCK items", "UPDATE items SET value = 1"])
def test_lock_waits_name_sessions_and_are_ended_by_signals(shared_cluster: Cluster, lock_sql):
    update = "UPDATE items SET value = value + 1 WHERE id = 1"
    with open_sessions(shared_cluster, 0, 0, 0) as (holder, waiter, observer):
        holder.run_checked("CREATE TABLE items (id int PRIMARY KEY, value int); INSERT INTO items VALUES (1, 0)")
        for _ in range(20):
            waiter.run_checked(update)
        holder.run_checked(f"BEGIN; {lock_sql}")
        result = waiter.start_blocked(update)
        assert observer.run(f"SELECT pg_blocking_pids({waiter.pid})") == f"{{{holder.pid}}}"
        assert observer.run(f"SELECT pg_isolation_test_session_is_blocked({waiter.pid}, '{{{holder.pid}}}')") == "t"
        assert observer.run(f"SELECT pg_isolation_test_session_is_blocked({waiter.pid}, '{{{observer.pid}}}')") == "f"
        sql = f"SELECT pid FROM pg_locks WHERE relation = 'items'::regclass AND pid <> {waiter.pid}"
        assert observer.run(sql) == str(holder.pid)
        assert observer.run(f"SELECT pg_cancel_backend({waiter.pid})") == "t"
        assert get_summary(result) == "57014"
        result = waiter.start_blocked(update)
        assert observer.run(f"SELECT pg_terminate_backend({holder.pid}, 60000)") == "t"
        assert observer.run(f"SELECT count(*) FROM pg_stat_get_activity({holder.pid})") == "0"
        assert get_summary(result) == "UPDATE 1"
        assert observer.run("SELECT value FROM items") == "21"


def test_progress_views_name_the_session(shared_cluster: Cluster):
    shared_cluster.query("CREATE TABLE copied (id int)")
    with shared_cluster.connect_postgres() as connection, connection.cursor().copy("COPY copied FROM STDIN"):
        assert shared_cluster.query("SELECT pid FROM pg_stat_progress_copy") == [(connection.info.backend_pid,)]


def test_signals_and_activity_need_privileges(shared_cluster: Cluster):
    names = ["alice", "bob", "operator"]
    shared_cluster.query("".join(f"CREATE USER {name} PASSWORD 'secret';" for name in names))
    shared_cluster.query("GRANT pg_signal_backend TO operator")
    with ExitStack() as stack:
        alice, bob, operator, other_alice = (
            stack.enter_context(shared_cluster.connect_postgres(user=name, password="secret"))
            for name in [*names, "alice"]
        )
        superuser = stack.enter_context(shared_cluster.connect_postgres())
        alice.execute("SELECT 'private'")
        sql = f"SELECT query, state, client_port IS NULL FROM pg_stat_activity WHERE pid = {alice.info.backend_pid}"
        assert bob.execute(sql).fetchall() == [("<insufficient privilege>", None, True)]
        assert other_alice.execute(sql).fetchall() == [("SELECT 'private'", "idle", False)]
        for function in ("pg_cancel_backend", "pg_terminate_backend"):
            for sender, target in ((bob, alice), (operator, superuser)):
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    sender.execute(f"SELECT {function}({target.info.backend_pid})")
        with pytest.raises(psycopg.errors.QueryCanceled):
            bob.execute("SELECT pg_cancel_backend(pg_backend_pid()), pg_sleep(60)")
        for sender, target in ((other_alice, alice), (operator, bob)):
            assert sender.execute(f"SELECT pg_terminate_backend({target.info.backend_pid}, 60000)").fetchone() == (
                True,
            )
            with pytest.raises(psycopg.errors.AdminShutdown):
                target.execute("SELECT 1")
        with pytest.raises(psycopg.errors.AdminShutdown):
            operator.execute("SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(60)")


@pytest.mark.parametrize("minor_version", [0, 2])
def test_cancel_request_needs_the_key_and_a_running_statement(shared_cluster: Cluster, minor_version):
    url = shared_cluster.get_postgres_url()

    def send_cancel_request(key_data):
        with wire.WireClient(url) as canceler:
            assert canceler.exchange_messages(wire.build_cancel_request(key_data)) == []

    def run_with_cancel_requests(keys):
        holder.execute(f"SELECT pg_advisory_lock({pid})")
        client.socket.sendall(wire.build_query(f"SELECT pg_advisory_xact_lock({pid})"))
        wait_until(lambda: holder.execute(f"SELECT FROM pg_locks WHERE pid = {pid} AND NOT granted").rowcount)
        for key in keys:
            send_cancel_request(key)
        if key_data not in keys:
            holder.execute("SELECT pg_advisory_unlock_all()")
        return [wire.parse_error(body)["C"] for tag, body in client.read_until() if tag == b"E"]

    with wire.WireClient(url) as client, shared_cluster.connect_postgres() as holder:
        key_data = dict(client.log_in(wire.PROTOCOL_3_0 | minor_version))[b"K"]
        pid = int.from_bytes(key_data[:4])
        send_cancel_request(key_data)
        wrong_keys = [key_data[:4], key_data[:-1], key_data + b"\0", key_data[:-1] + bytes([key_data[-1] ^ 1])]
        assert run_with_cancel_requests(wrong_keys) == []
        assert run_with_cancel_requests([key_data]) == ["57014"]


@pytest.mark.parametrize(
    ("name", "sql", "compute_index"),
    [
        ("dropped", "DROP DATABASE dropped", 0),
        ("dropped_remotely", "DROP DATABASE dropped_remotely", 1),
        ("old_name", "ALTER DATABASE old_name RENAME TO new_name", 0),
        ("original", "CREATE DATABASE duplicate TEMPLATE original", 0),
    ],
)
def test_database_commands_count_sessions_and_not_idle_backends(shared_cluster: Cluster, name, sql, compute_index):
    shared_cluster.query(f"CREATE DATABASE {name}")
    shared_cluster.run_psql("-c", "SELECT 1", compute_index=1, database=name)
    with shared_cluster.connect_postgres(0, name) as connection:
        connection.execute("SELECT 1")
        with pytest.raises(psycopg.errors.ObjectInUse):
            shared_cluster.query(sql, compute_index=compute_index)
        connection.execute("SELECT 1")
    shared_cluster.query(sql, compute_index=compute_index)
    list_sql = "SELECT datname FROM pg_database ORDER BY 1"
    assert shared_cluster.query(list_sql) == shared_cluster.query(list_sql, compute_index=1)


@pytest.mark.parametrize("compute_index", [0, 1])
def test_forced_drop_ends_idle_sessions_only_if_it_is_permitted(shared_cluster: Cluster, compute_index):
    name = f"forced_{compute_index}"
    shared_cluster.query(f"CREATE USER {name} PASSWORD 'secret'")
    shared_cluster.query(f"CREATE DATABASE {name}")
    shared_cluster.run_psql("-c", "SELECT 1", compute_index=compute_index, database=name)
    with (
        shared_cluster.connect_postgres(0, name, user=name, password="secret") as idle_connection,
        shared_cluster.connect_postgres(compute_index, user=name, password="secret") as connection,
    ):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(f"DROP DATABASE {name} WITH (FORCE)")
        idle_connection.execute("SELECT 1")
        shared_cluster.query(f"ALTER DATABASE {name} OWNER TO {name}")
        connection.execute(f"DROP DATABASE {name} WITH (FORCE)")
        with pytest.raises(psycopg.errors.AdminShutdown):
            idle_connection.execute("SELECT 1")


def test_server_log_names_the_client(shared_cluster: Cluster):
    with shared_cluster.connect_postgres() as connection:
        port = get_client_port(connection)
        description = f"host=127.0.0.1 port={port} ssl=false pid={connection.info.backend_pid}"
        connection.execute("DO $$ BEGIN RAISE LOG 'marker'; END $$")
    wait_until(lambda: shared_cluster.read_log("compute-0").count(description) == 2, "both connection lines")
    log = shared_cluster.read_log("compute-0")
    assert f"<127.0.0.1({port})> LOG:  marker" in log
    assert "host=[local]" not in log and "method=trust" not in log


def test_pg_stat_statements_has_the_rows_and_time_of_a_speculative_statement(shared_cluster):
    with shared_cluster.connect_postgres() as connection:
        connection.execute(
            "CREATE EXTENSION IF NOT EXISTS pg_stat_statements; CREATE TABLE counted (id int PRIMARY KEY)"
        )
        for key in range(5):
            connection.execute(f"INSERT INTO counted VALUES ({key})")
        query = "SELECT calls, rows, total_exec_time > 0 FROM pg_stat_statements WHERE query ^@ 'INSERT INTO counted'"
        [(call_count, row_count, has_time)] = connection.execute(query).fetchall()
        assert call_count == row_count >= 5 and has_time
