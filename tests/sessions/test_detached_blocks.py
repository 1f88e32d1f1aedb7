"""A transaction block holds no backend between its statements, and behaves as if it did."""

from collections.abc import Iterator
from contextlib import ExitStack

import pytest

from harness import Cluster, wait_until, wire
from harness.sessions import Session, get_summary, open_sessions
from harness.wire import WireClient, build_bind, build_execute, build_message, build_parse, build_query

DEFERRED_BEGINS = "waterline_compute_deferred_begins_total"
DETACHED_BATCHES = "waterline_compute_detached_batches_total"
SYNC = build_message(b"S")
SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, quantity int NOT NULL CHECK (quantity >= 0));
    CREATE TABLE others (id int PRIMARY KEY);
    INSERT INTO items VALUES (1, 10), (2, 20)"""


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": 20})


@pytest.fixture
def sessions(shared_cluster: Cluster) -> Iterator[list[Session]]:
    """Two sessions on the first compute node, and one on the second."""
    with open_sessions(shared_cluster, 0, 0, 1) as opened:
        opened[0].run_checked(SCHEMA)
        yield opened


def run_and_observe(session: Session, sql: str) -> tuple[str, bool]:
    """Returns the summary of the result, and whether the block has left its backend."""
    old_metrics = session.cluster.get_metrics("compute-0")
    summary = session.run(sql)
    metrics = session.cluster.get_metrics("compute-0")
    return summary, any(metrics.get(name, 0) > old_metrics.get(name, 0) for name in (DETACHED_BATCHES, DEFERRED_BEGINS))


def run_detached(session: Session, *statements: str) -> str:
    """Returns the summary of the last result."""
    for sql in statements:
        summary, is_detached = run_and_observe(session, sql)
        assert is_detached, (sql, summary)
    return summary


def test_open_blocks_outnumber_the_backends(shared_cluster: Cluster):
    shared_cluster.query("CREATE TABLE counters (id int PRIMARY KEY, value int)")
    with ExitStack() as stack:
        connections = [stack.enter_context(shared_cluster.connect_postgres(autocommit=False)) for _ in range(200)]
        for sql in "INSERT INTO counters VALUES (%s, 1)", "UPDATE counters SET value = value + id WHERE id = %s":
            assert all(connection.execute(sql, [index]).rowcount == 1 for index, connection in enumerate(connections))
        for index, connection in enumerate(connections):
            assert connection.execute("TABLE counters").fetchall() == [(index, index + 1)]
        for index, connection in enumerate(connections):
            connection.rollback() if index % 2 else connection.commit()
    assert shared_cluster.query("TABLE counters ORDER BY id") == [(index, index + 1) for index in range(0, 200, 2)]


def test_block_keeps_its_start_time_and_characteristics(sessions: list[Session]):
    block, other, _ = sessions
    start_time = run_detached(block, "BEGIN", "SET TRANSACTION READ ONLY", "SELECT now()")
    assert other.run(f"SELECT xact_start, state FROM pg_stat_activity WHERE pid = {block.pid}") == (
        f"{start_time},idle in transaction"
    )
    assert other.run("SHOW transaction_read_only") == "off"
    assert run_detached(block, "SELECT now()") == start_time
    run_detached(block, "COMMIT AND CHAIN")
    assert block.run("DELETE FROM items") == "25006"
    assert block.run("COMMIT") == "ROLLBACK"
    run_detached(block, "BEGIN; SELECT")
    assert block.run("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE") == "25001"


@pytest.mark.parametrize(
    ("statement", "query", "expected"),
    [
        ("DECLARE rows CURSOR FOR SELECT 7", "FETCH rows", "7"),
        ("SET LOCAL work_mem = '7MB'", "SHOW work_mem", "7MB"),
        ("SAVEPOINT first; SET LOCAL app.tenant = 'a'", "SHOW app.tenant", "a"),
        ("SET app.tenant = 'a'", "SHOW app.tenant", "a"),
        ("SELECT pg_advisory_xact_lock(7)", "SELECT objid FROM pg_locks WHERE locktype = 'advisory'", "7"),
        ("SELECT pg_current_xact_id()", "SELECT pg_current_xact_id_if_assigned() IS NULL", "f"),
        ("CREATE TABLE created AS SELECT 7", "TABLE created", "7"),
        ("LOCK items", "SELECT count(*) FROM pg_locks WHERE mode = 'AccessExclusiveLock'", "1"),
        ("INSERT INTO others SELECT generate_series(1, 9000)", "SELECT count(*) FROM others", "9000"),
    ],
)
def test_block_with_other_state_keeps_its_backend(sessions: list[Session], statement: str, query: str, expected: str):
    block, other, _ = sessions
    run_detached(block, "BEGIN", "UPDATE items SET quantity = 11 WHERE id = 1")
    assert not run_and_observe(block, statement)[1]
    assert run_and_observe(block, query) == (expected, False)
    block.run_checked("COMMIT")
    assert other.run("TABLE items ORDER BY id") == "1,11 2,20"


@pytest.mark.parametrize("portal", ["", "named"])
def test_suspended_portal_outlasts_its_batch(shared_cluster: Cluster, portal: str):
    with WireClient(shared_cluster.get_postgres_url()) as client:
        client.log_in()
        client.exchange_messages(build_query("BEGIN"))
        client.exchange_messages(build_parse("", "VALUES (1), (2)") + build_bind("", portal=portal) + SYNC)
        for value in b"1", b"2":
            assert dict(client.exchange_messages(build_execute(portal, 1) + SYNC))[b"D"].endswith(value)


def test_repeated_statement_keeps_the_earlier_writes_and_locks(sessions: list[Session]):
    block, other, remote = sessions
    block.run_checked("SELECT * FROM items WHERE id = 2")
    run_detached(block, "BEGIN", "UPDATE items SET quantity = 11 WHERE id = 1", "INSERT INTO others VALUES (1)")
    remote.run_checked("BEGIN; UPDATE items SET quantity = 30 WHERE id = 2")
    update = block.start_blocked("UPDATE items SET quantity = quantity + 1 WHERE id = 2 RETURNING quantity")
    remote.run_checked("COMMIT")
    assert get_summary(update) == "31"
    assert other.run("SELECT FROM items WHERE id = 1 FOR UPDATE NOWAIT") == "55P03"
    assert other.run("BEGIN; LOCK others NOWAIT") == "55P03"
    block.run_checked("COMMIT")
    assert remote.run("SELECT * FROM items LEFT JOIN others USING (id) ORDER BY others.id") == "1,11 2,31"


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [("INSERT INTO items VALUES (2, 0)", "23505"), ("UPDATE items SET quantity = -1 WHERE id = 2", "23514")],
)
def test_error_fails_the_block_and_releases_its_locks(sessions: list[Session], statement: str, sqlstate: str):
    block, other, _ = sessions
    run_detached(block, "BEGIN", "UPDATE items SET quantity = 11 WHERE id = 1")
    assert block.run(statement) == sqlstate
    assert other.run("SELECT quantity FROM items WHERE id = 1 FOR UPDATE NOWAIT") == "10"
    other.run_checked("BEGIN; LOCK items NOWAIT; COMMIT")
    assert block.run("SELECT 1") == "25P02"
    assert block.run("COMMIT") == "ROLLBACK"


def test_repeated_first_statement_leaves_no_table_lock(sessions: list[Session]):
    block, other, _ = sessions
    run_detached(block, "BEGIN")
    assert block.run("INSERT INTO items VALUES (2, 0)") == "23505"
    block.run_checked("ROLLBACK")
    other.run_checked("BEGIN; LOCK items NOWAIT; COMMIT")


@pytest.mark.parametrize("session_index", [1, 2])
@pytest.mark.parametrize(
    "statement", ["ALTER TABLE items ADD note text", "CREATE INDEX CONCURRENTLY ON items (quantity)"]
)
def test_ddl_waits_for_a_detached_block(sessions: list[Session], session_index: int, statement: str):
    block, ddl_session = sessions[0], sessions[session_index]
    run_detached(block, "BEGIN", "INSERT INTO items VALUES (3, 30)")
    ddl = ddl_session.start_blocked(statement)
    blockers_sql = "SELECT pg_blocking_pids(pid) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
    wait_until(lambda: block.cluster.query(blockers_sql) == [([block.pid],)], "the block to be listed as the holder")
    block.run_checked("INSERT INTO items VALUES (4, 30)")
    assert not ddl.done()
    block.run_checked("COMMIT")
    assert statement.startswith(get_summary(ddl))
    ddl_session.run_checked("SET enable_seqscan = off")
    assert ddl_session.run("SELECT id FROM items WHERE quantity = 30 ORDER BY id") == "3 4"


@pytest.mark.parametrize("session_index", [1, 2])
@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_table_locks_are_listed_and_end_with_the_block(sessions: list[Session], session_index: int, ending: str):
    block, locker = sessions[0], sessions[session_index]
    run_detached(block, "BEGIN", "TABLE items")
    locks_sql = f"SELECT mode, granted FROM pg_locks WHERE relation = 'items'::regclass AND pid = {block.pid}"
    assert sessions[1].run(locks_sql) == "AccessShareLock,t"
    locker.run_checked("BEGIN; LOCK items IN EXCLUSIVE MODE NOWAIT")
    assert locker.run("LOCK items NOWAIT") == "55P03"
    locker.run_checked("ROLLBACK")
    block.run_checked(ending)
    assert sessions[1].run(locks_sql) == "SELECT 0"
    locker.run_checked("BEGIN; LOCK items NOWAIT; COMMIT")


@pytest.mark.parametrize("session_index", [1, 2])
@pytest.mark.parametrize("first_lock", ["LOCK others", "INSERT INTO others VALUES (1)"])
def test_deadlock_through_an_earlier_table_lock(sessions: list[Session], session_index: int, first_lock: str):
    block, locker = sessions[0], sessions[session_index]
    run_detached(block, "BEGIN", "TABLE items")
    locker.run_checked(f"BEGIN; {first_lock}")
    futures = [locker.start_blocked("LOCK items"), block.start("INSERT INTO others VALUES (1)")]
    assert [get_summary(future) for future in futures] in (["40P01", "INSERT 0 1"], ["LOCK TABLE", "40P01"])


@pytest.mark.parametrize("cause", ["disconnection", "termination", "timeout"])
def test_end_of_the_session_rolls_back(sessions: list[Session], cause: str):
    other = sessions[1]
    with WireClient(other.cluster.get_postgres_url()) as client:
        client.log_in(application_name=cause, search_path=other.run("SHOW search_path"))
        if cause == "timeout":
            client.exchange_messages(build_query("SET idle_in_transaction_session_timeout = 200"))
        assert b"E" not in dict(client.exchange_messages(build_query("BEGIN; DELETE FROM items WHERE id = 1")))
        if cause == "termination":
            other.run(f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = '{cause}'")
        if cause != "disconnection":
            assert wire.parse_error(dict(client.read_until())[b"E"])["C"] == {"timeout": "25P03"}.get(cause, "57P01")
    other.run_checked("BEGIN; LOCK items")
    assert other.run("SELECT quantity FROM items WHERE id = 1 FOR UPDATE") == "10"


def test_block_continues_while_its_waiters_have_all_backends(start_cluster):
    cluster = start_cluster({"settings.max_backends": 4}, computes=1)
    with open_sessions(cluster, *[0] * 8) as (block, locker, *readers):
        block.run_checked(SCHEMA)
        run_detached(block, "BEGIN", "INSERT INTO items VALUES (3, 30)")
        futures = [locker.start_blocked("ALTER TABLE items ADD note text")]
        futures += [reader.start("SELECT count(*) FROM items") for reader in readers]
        wait_until(lambda: cluster.get_metrics("compute-0")["waterline_compute_pooled_backends"] == 4)
        block.run_checked("INSERT INTO items VALUES (4, 40)")
        block.run_checked("COMMIT")
        assert [get_summary(future) for future in futures] == ["ALTER TABLE"] + ["4"] * 6


def test_triggers_and_generated_keys_detach(sessions: list[Session]):
    block, other, _ = sessions
    block.run_checked("""
        CREATE TABLE events (id serial PRIMARY KEY, item_id int REFERENCES items);
        CREATE TABLE audits (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), event_id int REFERENCES events);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO audits (event_id) VALUES (NEW.id); RETURN NULL; END';
        CREATE TRIGGER audit AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION audit()""")
    run_detached(block, "BEGIN", "INSERT INTO items VALUES (3, 30)")
    for event_id, item_id in (1, 3), (2, 1):
        assert run_detached(block, f"INSERT INTO events (item_id) VALUES ({item_id}) RETURNING id") == str(event_id)
    block.run_checked("COMMIT")
    assert other.run("SELECT event_id FROM audits ORDER BY 1") == "1 2"


def test_rollback_to_a_savepoint_undoes_later_writes_and_locks(sessions: list[Session]):
    block, other, _ = sessions
    run_detached(block, "BEGIN", "UPDATE items SET quantity = 11 WHERE id = 1", "SAVEPOINT first")
    run_detached(block, "DELETE FROM items WHERE id = 2", "SAVEPOINT second; INSERT INTO others VALUES (1)")
    assert other.run("SELECT FROM items WHERE id = 2 FOR UPDATE NOWAIT") == "55P03"
    lock = other.start_blocked("BEGIN; LOCK others; COMMIT")
    assert block.run("INSERT INTO others VALUES (1)") == "23505"
    assert get_summary(lock) != "40P01"
    assert run_detached(block, "ROLLBACK TO second", "TABLE items") == "1,11"
    assert run_detached(block, "ROLLBACK TO first", "TABLE items ORDER BY id") == "1,11 2,20"
    assert other.run("SELECT id FROM items FOR UPDATE SKIP LOCKED") == "2"
    assert block.run("RELEASE second") == "3B001"
    run_detached(block, "ROLLBACK TO first", "INSERT INTO others VALUES (2)")
    block.run_checked("COMMIT")
    assert other.run("SELECT * FROM items, others ORDER BY 1") == "1,11,2 2,20,2"


def test_local_settings_follow_the_block_and_end_with_it(sessions: list[Session]):
    block, other, _ = sessions
    settings_sql = "SELECT current_setting('app.tenant', true), current_setting('lock_timeout')"
    run_detached(block, "BEGIN", "SET LOCAL lock_timeout = '90s'", "SELECT set_config('app.tenant', 'a', true)")
    assert other.run(settings_sql) == ",0"
    assert run_detached(block, "SAVEPOINT first", "ROLLBACK TO first", settings_sql) == "a,90s"
    block.run_checked("COMMIT")
    assert block.run(settings_sql) == ",0"


@pytest.mark.parametrize("ending", ["COMMIT", "SET CONSTRAINTS ALL IMMEDIATE"])
@pytest.mark.parametrize(
    ("violation", "missing_id"),
    [
        ("INSERT INTO lines VALUES (2, 2), (3, 3)", 3),
        ("UPDATE lines SET item_id = 3 WHERE id = 1", 3),
        ("DELETE FROM items WHERE id = 1", 1),
        ("UPDATE items SET id = 4 WHERE id = 1", 1),
    ],
)
def test_deferred_foreign_key_follows_the_block(sessions: list[Session], ending: str, violation: str, missing_id: int):
    block, other, _ = sessions
    block.run_checked("""
        CREATE TABLE lines (id int PRIMARY KEY, item_id int REFERENCES items INITIALLY DEFERRED);
        INSERT INTO lines VALUES (1, 1)""")
    run_detached(block, "BEGIN", violation, "INSERT INTO others VALUES (1)")
    assert block.run(ending) == "23503"
    block.run("ROLLBACK")
    run_detached(block, f"BEGIN; {violation}", f"INSERT INTO items VALUES ({missing_id}, 0)")
    block.run_checked(ending)
    block.run("COMMIT")
    assert other.run("SELECT id FROM items WHERE quantity = 0 UNION ALL TABLE others") == str(missing_id)


def test_deferred_user_trigger_runs_at_the_commit(sessions: list[Session]):
    block = sessions[0]
    block.run_checked("""
        CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END';
        CREATE CONSTRAINT TRIGGER fail AFTER INSERT ON others INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION fail()""")
    assert run_and_observe(block, "BEGIN; INSERT INTO others VALUES (1)")[1] is False
    assert block.run("COMMIT") == "22012"
