"""A C library's direct calls of PostgreSQL's functions act on the whole cluster, or fail with 0A000."""

import re
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.c_library import build_libraries

SOURCE_PATH = Path(__file__).with_name("direct_calls.c")
EXCLUSIVE_LOCK, ACCESS_EXCLUSIVE_LOCK = 7, 8


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Iterator[Cluster]:
    with build_libraries(SOURCE_PATH, "direct_calls") as directory:
        # An OID is passed like a bigint.
        shared_cluster.query(
            "".join(
                f"""CREATE FUNCTION {name}(bigint = 0, bigint = 0) RETURNS bigint
                LANGUAGE c AS '{directory}/direct_calls.so';"""
                for name in re.findall(r"^DEFINE_FUNCTION\((\w+)", SOURCE_PATH.read_text(), re.MULTILINE)
            )
            + "CREATE FUNCTION get_oid(regclass) RETURNS bigint RETURN $1::oid"
        )
        yield shared_cluster


@pytest.fixture
def sessions(cluster: Cluster) -> Iterator[list[psycopg.Connection]]:
    """One on each compute node."""
    with cluster.connect_postgres(0) as first, cluster.connect_postgres(1) as second:
        yield [first, second]


def fetch_value(session: psycopg.Connection, expression: str):
    [(value,)] = session.execute(f"SELECT {expression}").fetchall()
    return value


@pytest.mark.parametrize("function", ["call_nextval_oid", "forward_to_nextval_oid", "call_nextval_internal"])
def test_sequence_values_ascend(sessions, function: str) -> None:
    sessions[0].execute(f"CREATE SEQUENCE {function}")
    calls = [f"nextval('{function}')", *[f"{function}(get_oid('{function}'))"] * 2]
    assert [fetch_value(session, call) for session in sessions for call in calls] == [1, 2, 3, 4, 5, 6]
    assert fetch_value(sessions[0], f"(currval('{function}'), lastval())::text") == "(3,3)"


def test_sequence_state(sessions) -> None:
    first, second = sessions
    first.execute("CREATE SEQUENCE tickets")
    fetch_value(first, "call_setval(get_oid('tickets'), 40)")
    assert fetch_value(second, "nextval('tickets')") == 41
    assert fetch_value(second, "ARRAY[call_currval(get_oid('tickets')), call_lastval()]") == [41, 41]
    assert fetch_value(first, "call_last_value(get_oid('tickets'))") == 41


def test_identity_default(sessions) -> None:
    sessions[0].execute("CREATE TABLE invoices (id bigint GENERATED ALWAYS AS IDENTITY)")
    assert [fetch_value(session, "evaluate_default(get_oid('invoices'))") for session in sessions * 2] == [1, 2, 3, 4]


def test_bundled_triggers(sessions) -> None:
    first, second = sessions
    first.execute("""CREATE EXTENSION autoinc; CREATE EXTENSION tcn; CREATE SEQUENCE part_ids;
        CREATE TABLE parts (id int PRIMARY KEY);
        CREATE TRIGGER assign_id BEFORE INSERT ON parts FOR EACH ROW EXECUTE FUNCTION autoinc(id, part_ids);
        CREATE TRIGGER announce AFTER INSERT ON parts FOR EACH ROW EXECUTE FUNCTION triggered_change_notification()""")
    first.execute("LISTEN tcn")
    for session in (second, first, second):
        session.execute("INSERT INTO parts DEFAULT VALUES")
    payloads = [notification.payload for notification in first.notifies(timeout=60, stop_after=3)]
    assert payloads == [f""""parts",I,"id"='{part_id}'""" for part_id in (1, 2, 3)]


def test_notification(sessions) -> None:
    fetch_value(sessions[0], "call_listen()")
    fetch_value(sessions[1], "call_notify()")
    assert [notification.channel for notification in sessions[0].notifies(timeout=60, stop_after=1)] == ["direct"]


def test_transaction_id(sessions) -> None:
    assert fetch_value(sessions[1], "call_transaction_id() = txid_current()")


def test_advisory_locks(sessions) -> None:
    first, second = sessions
    assert fetch_value(first, "call_try_advisory_lock(1)") == 1
    assert [fetch_value(first, f"set_tagged_lock(2, {EXCLUSIVE_LOCK})") for _ in range(2)] == [1, 2]
    assert fetch_value(second, "ARRAY[pg_try_advisory_lock(1), pg_try_advisory_lock(2)]") == [False, False]
    for _ in range(2):
        assert fetch_value(second, f"set_tagged_lock(2, {EXCLUSIVE_LOCK})") == 0
        fetch_value(first, f"set_tagged_lock(2, -{EXCLUSIVE_LOCK})")
    wait_until(lambda: fetch_value(second, "pg_try_advisory_lock(2)"), "the release of the lock")


def test_table_lock(sessions) -> None:
    first, second = sessions
    first.execute("CREATE TABLE locked (id int)")
    with first.transaction():
        fetch_value(first, "lock_table(get_oid('locked'))")
        with pytest.raises(psycopg.errors.LockNotAvailable), second.transaction():
            second.execute("LOCK locked IN ACCESS SHARE MODE NOWAIT")
    second.execute("TABLE locked")


def test_cache_invalidation(sessions) -> None:
    first, second = sessions
    first.execute("CREATE TABLE jobs (id int)")
    second.execute("TABLE jobs")
    old_count = fetch_value(second, "count_invalidations(get_oid('jobs'))")
    fetch_value(first, "invalidate_table(get_oid('jobs'))")
    assert fetch_value(second, "count_invalidations(get_oid('jobs'))") > old_count


@pytest.mark.parametrize(("table", "constraint"), [("keyed", "PRIMARY KEY"), ("keyless", "")])
def test_heap_deletion(sessions, table: str, constraint: str) -> None:
    first, second = sessions
    first.execute(f"CREATE TABLE {table} (id bigint {constraint}, name text UNIQUE)")
    assert fetch_value(first, f"delete_heap_rows(get_oid('{table}'), 2)") == 0
    second.execute(f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b')")
    assert fetch_value(first, f"delete_heap_rows(get_oid('{table}'), 2)") == 1
    second.execute(f"INSERT INTO {table} VALUES (3, 'b')")
    assert second.execute(f"TABLE {table} ORDER BY id").fetchall() == [(1, "a"), (3, "b")]


def test_temporary_table_has_pages(sessions) -> None:
    sessions[0].execute("CREATE TEMPORARY TABLE scratch (id bigint)")
    fetch_value(sessions[0], "insert_heap_row(get_oid('scratch'), 7)")
    assert fetch_value(sessions[0], "id FROM scratch") == 7


@pytest.mark.parametrize(
    ("sql", "expected_message"),
    [
        (
            "CREATE TABLE notes (id bigint); SELECT insert_heap_row(get_oid('notes'))",
            "simple_heap_insert on the relation",
        ),
        ("CREATE SEQUENCE counter; SELECT call_reset_sequence(get_oid('counter'))", "call of ResetSequence"),
        (f"SELECT set_tagged_lock(3, {ACCESS_EXCLUSIVE_LOCK})", "this kind of user-defined lock"),
        ("SELECT call_switch_wal()", "the function pg_switch_wal"),
        ("SELECT call_lo_create()", "a large object"),
        ("SELECT start_daemon()", "a restartable background worker of direct_calls"),
    ],
    ids=["heap insert", "sequence reset", "lock mode", "WAL", "large object", "daemon"],
)
def test_call_is_refused(cluster: Cluster, sql: str, expected_message: str) -> None:
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=expected_message):
        cluster.query(sql)
