"""After a transaction has waited for another or conflicted with it, its later snapshots include that commit."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import psycopg
import pytest

from harness.cluster import Cluster
from harness.network import create_network
from harness.polling import wait_until
from harness.sessions import Session, get_summary, open_sessions

RACE_COUNT = 60
REFUND_FUNCTION = """
    CREATE TABLE payments (id int PRIMARY KEY, amount int);
    CREATE TABLE payment_locks (id int PRIMARY KEY);
    CREATE TABLE refunds (id int PRIMARY KEY, payment_id int);
    CREATE INDEX ON refunds (payment_id);
    INSERT INTO payments SELECT generate_series(1, 100), 100;
    CREATE FUNCTION refund_once(refund int, payment int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        {};
        IF EXISTS (SELECT FROM refunds WHERE payment_id = payment) THEN RETURN false; END IF;
        INSERT INTO refunds VALUES (refund, payment);
        DELETE FROM payment_locks WHERE id = payment;
        RETURN true;
    END $$"""
# A payment gets either the outcome `id` or the outcome `-id`.
SETTLEMENT_FUNCTION = """
    CREATE TABLE payments (id int PRIMARY KEY, amount int);
    CREATE TABLE outcomes (id int PRIMARY KEY);
    INSERT INTO payments SELECT generate_series(1, 100), 100;
    CREATE FUNCTION settle_payment(outcome int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        {};
        PERFORM FROM outcomes WHERE id = -outcome FOR UPDATE;
        IF FOUND THEN RETURN false; END IF;
        INSERT INTO outcomes VALUES (outcome);
        RETURN true;
    END $$"""
MUTEXES = {
    "row-lock": "PERFORM FROM payments WHERE id = payment FOR UPDATE",
    "inserted-key": "INSERT INTO payment_locks VALUES (payment)",
    "inserted-key-after-scan": "PERFORM count(*) FROM payments; INSERT INTO payment_locks VALUES (payment)",
}


@pytest.fixture(scope="module")
def delayed_cluster(start_shared_cluster: Callable[..., Cluster]) -> Cluster:
    return start_shared_cluster({"settings.injected_delay_ms": 8}, computes=2)


@pytest.fixture
def sessions(delayed_cluster: Cluster) -> Iterator[list[Session]]:
    with open_sessions(delayed_cluster, 0, 1, 0) as sessions:
        for session in sessions:
            session.run_checked("SET enable_seqscan = off")
        yield sessions


@pytest.mark.parametrize("mutex", MUTEXES)
def test_payment_is_refunded_once(sessions: list[Session], mutex: str) -> None:
    holder, waiter, _ = sessions
    holder.run_checked(REFUND_FUNCTION.format(MUTEXES[mutex]))
    for key in range(1, RACE_COUNT):
        waiter.run_checked(f"SELECT * FROM payments WHERE id = {key}")
        holder.run_checked(f"BEGIN; SELECT refund_once({key}, {key})")
        second_refund = waiter.start(f"SELECT refund_once({-key}, {key})")
        holder.run_checked("COMMIT")
        assert get_summary(second_refund) == "f"


def test_parent_is_not_deleted_beside_an_inserted_child(sessions: list[Session]) -> None:
    inserter, deleter, _ = sessions
    inserter.run_checked(
        f"""CREATE TABLE parents (id int PRIMARY KEY);
            CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents);
            CREATE INDEX ON children (parent_id);
            INSERT INTO parents SELECT generate_series(1, {RACE_COUNT})"""
    )
    for key in range(1, RACE_COUNT):
        deleter.run_checked(f"SELECT * FROM parents WHERE id = {key}")
        inserter.run_checked(f"BEGIN; INSERT INTO children VALUES ({key}, {key})")
        deletion = deleter.start(f"DELETE FROM parents WHERE id = {key}")
        inserter.run_checked("COMMIT")
        assert get_summary(deletion) == "23503"


def test_exception_handler_sees_the_duplicate(sessions: list[Session]) -> None:
    sessions[0].run_checked(
        """CREATE TABLE requests (id int PRIMARY KEY, owner int);
           CREATE FUNCTION get_or_create(request int, caller int) RETURNS int LANGUAGE plpgsql AS $$
           BEGIN
               INSERT INTO requests VALUES (request, caller);
               RETURN caller;
           EXCEPTION WHEN unique_violation THEN
               RETURN (SELECT owner FROM requests WHERE id = request);
           END $$"""
    )
    for key in range(RACE_COUNT):
        calls = [session.start(f"SELECT get_or_create({key}, {index})") for index, session in enumerate(sessions)]
        owners = set(map(get_summary, calls))
        assert owners == {sessions[0].run(f"SELECT owner FROM requests WHERE id = {key}")}


@pytest.mark.parametrize("waiter_index", [1, 2], ids=["other-node", "same-node"])
@pytest.mark.parametrize("statement", ["INSERT INTO entries VALUES (period)", "LOCK entries IN ROW EXCLUSIVE MODE"])
def test_read_after_a_table_lock_sees_its_holder(sessions: list[Session], waiter_index: int, statement: str) -> None:
    holder, waiter = sessions[0], sessions[waiter_index]
    holder.run_checked(
        f"""CREATE TABLE periods (id int PRIMARY KEY, is_closed bool);
            CREATE TABLE entries (period int);
            INSERT INTO periods SELECT generate_series(0, 9), false;
            CREATE FUNCTION add_entry(period int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
                PERFORM count(*) FROM periods;
                {statement};
                RETURN (SELECT is_closed FROM periods WHERE id = period);
            END $$"""
    )
    for period in range(10):
        holder.run_checked(f"BEGIN; LOCK entries IN EXCLUSIVE MODE; UPDATE periods SET is_closed = id = {period}")
        is_closed = waiter.start(f"SELECT add_entry({period})")
        holder.run_checked("SELECT pg_sleep(0.01); COMMIT")
        assert get_summary(is_closed) == "t"


def test_read_after_a_write_through_dblink_sees_it(sessions: list[Session]) -> None:
    session = sessions[0]
    session.run_checked(
        """CREATE EXTENSION dblink;
            CREATE TABLE events (id int);
            CREATE FUNCTION count_added_events() RETURNS bigint LANGUAGE plpgsql AS $$
            DECLARE old_count bigint := (SELECT count(*) FROM events);
            BEGIN
                PERFORM dblink_exec(format('INSERT INTO %I.events VALUES (1)', current_schema));
                RETURN (SELECT count(*) FROM events) - old_count;
            END $$"""
    )
    session.run_checked(f"SELECT dblink_connect('{session.cluster.get_postgres_url(1)}')")
    assert {session.run("SELECT count_added_events()") for _ in range(10)} == {"1"}


@pytest.mark.parametrize("condition", ["id = 1", "code = 1"])
@pytest.mark.parametrize(("level", "expected"), [("READ COMMITTED", "1"), ("REPEATABLE READ", "40001")])
def test_key_share_follows_an_update_under_for_update(
    sessions: list[Session], condition: str, level: str, expected: str
) -> None:
    holder, waiter, _ = sessions
    holder.run_checked("CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, value int)")
    holder.run_checked("INSERT INTO items VALUES (1, 1, 0)")
    holder.run_checked("BEGIN; SELECT FROM items WHERE id = 1 FOR UPDATE")
    waiter.run_checked(f"BEGIN ISOLATION LEVEL {level}")
    value = waiter.start_blocked(f"SELECT value FROM items WHERE {condition} FOR KEY SHARE")
    holder.run_checked("UPDATE items SET value = 1 WHERE id = 1; COMMIT")
    assert get_summary(value) == expected


@pytest.mark.parametrize(
    ("strength", "level", "expected"),
    [
        ("UPDATE", "READ COMMITTED", "1"),
        ("UPDATE", "REPEATABLE READ", "40001"),
        ("NO KEY UPDATE", "READ COMMITTED", "0"),
        ("NO KEY UPDATE", "REPEATABLE READ", "0"),
    ],
)
@pytest.mark.parametrize("note_bytes", [0, 10_000])
def test_key_share_after_a_commit_since_its_snapshot(
    sessions: list[Session], strength: str, level: str, expected: str, note_bytes: int
) -> None:
    writer, reader, _ = sessions
    writer.run_checked("CREATE TABLE items (id int PRIMARY KEY, value int, note text)")
    writer.run_checked(f"INSERT INTO items VALUES (1, 0, repeat('x', {note_bytes}))")
    reader.run_checked(f"BEGIN ISOLATION LEVEL {level}; DECLARE items CURSOR FOR SELECT value FROM items FOR KEY SHARE")
    writer.run_checked(f"BEGIN; SELECT FROM items WHERE id = 1 FOR {strength}")
    writer.run_checked("UPDATE items SET value = 1 WHERE id = 1; COMMIT")
    assert reader.run("FETCH items") == expected


def test_key_share_fails_if_the_lock_mode_of_an_update_is_unknown(sessions: list[Session]) -> None:
    writer, reader, inserter = sessions
    writer.run_checked(
        """CREATE TABLE items (id int PRIMARY KEY, value int, note text);
           CREATE TABLE children (id int REFERENCES items);
           INSERT INTO items SELECT generate_series(1, 3000), 0, repeat('x', 1000)"""
    )
    reader.run_checked("BEGIN; DECLARE items CURSOR FOR SELECT value FROM items WHERE id = 1 FOR KEY SHARE")
    inserter.run_checked("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM items WHERE id = 1")
    writer.run_checked("BEGIN; SELECT FROM items WHERE id = 1 FOR UPDATE; UPDATE items SET value = 1; COMMIT")
    assert reader.run("FETCH items") in ("1", "40001")
    inserter.run_checked("INSERT INTO children VALUES (2); COMMIT")


@pytest.mark.parametrize(
    ("other_change", "own_change", "expected"),
    [
        ("UPDATE items SET value = 1", "UPDATE items SET value = 2", "0"),
        ("UPDATE items SET value = 1", "UPDATE items SET value = 2; UPDATE items SET value = 3", "0"),
        ("UPDATE items SET value = 1", "DELETE FROM items", "0"),
        ("SELECT 1", "UPDATE items SET value = 2; UPDATE items SET value = 3", "FETCH 0"),
        ("SELECT FROM items FOR UPDATE; UPDATE items SET value = 1", "UPDATE items SET value = 2", "FETCH 0"),
        ("DELETE FROM items; INSERT INTO items VALUES (1, 1)", "UPDATE items SET value = 2", "FETCH 0"),
        ("DELETE FROM items", "INSERT INTO items VALUES (1, 2)", "FETCH 0"),
    ],
)
def test_key_share_cursor_after_another_and_an_own_change(
    sessions: list[Session], other_change: str, own_change: str, expected: str
) -> None:
    writer, reader, _ = sessions
    writer.run_checked("CREATE TABLE items (id int PRIMARY KEY, value int); INSERT INTO items VALUES (1, 0)")
    reader.run_checked("BEGIN; DECLARE items CURSOR FOR SELECT value FROM items FOR KEY SHARE")
    writer.run_checked(other_change)
    reader.run_checked(own_change)
    assert reader.run("FETCH items") == expected


@pytest.mark.parametrize("condition", ["true", "id = 1", "id IN (1, 3)", "code = 1", "code = 3", "value = 1"])
def test_snapshot_does_not_hide_a_deleted_row_behind_an_own_insert(sessions: list[Session], condition: str) -> None:
    """PostgreSQL returns the snapshot's row beside the own one."""
    writer, reader, _ = sessions
    writer.run_checked(
        """CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, value int); CREATE INDEX ON items (value);
           INSERT INTO items VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)"""
    )
    reader.run_checked("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM items")
    writer.run_checked("DELETE FROM items WHERE id IN (1, 3)")
    reader.run_checked("DELETE FROM items WHERE id = 2; INSERT INTO items VALUES (1, 10, 10), (2, 2, 20), (4, 3, 40)")
    assert reader.run("SELECT value FROM items WHERE id IN (2, 4) ORDER BY id") == "20 40"
    assert reader.run(f"SELECT * FROM items WHERE {condition}") == "40001"


@pytest.mark.parametrize(
    "expression",
    [
        "nextval('numbers')",
        "extract(epoch FROM clock_timestamp())",
        "('0x' || replace(uuidv7('1 day')::text, '-', ''))::numeric",
    ],
)
@pytest.mark.parametrize(
    "lock", ["PERFORM FROM accounts WHERE id = 1 FOR UPDATE", "UPDATE accounts SET n = n + 1 WHERE id = 1"]
)
def test_generated_values_ascend_with_the_holders_of_a_row_lock(
    sessions: list[Session], expression: str, lock: str
) -> None:
    sessions[0].run_checked(
        f"""CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 0);
            CREATE SEQUENCE numbers;
            CREATE FUNCTION generate_value() RETURNS numeric LANGUAGE plpgsql AS $$
            BEGIN {lock}; RETURN {expression}; END $$"""
    )
    for index in range(12):
        holder, waiter = sessions[index % 3], sessions[(index + 1) % 3]
        waiter.run_checked("SELECT * FROM accounts WHERE id = 1")
        for session in waiter, holder:
            session.run_checked("SELECT max(nextval('numbers')) FROM generate_series(1, 10)")
        holder.run_checked("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
        later_value = waiter.start("SELECT generate_value()")
        earlier_value = holder.run("SELECT generate_value() FROM pg_sleep(0.002)")
        holder.run_checked("COMMIT")
        assert Decimal(earlier_value) < Decimal(get_summary(later_value))


def test_increment_orders_reads_of_absent_rows(sessions: list[Session]) -> None:
    first, second, _ = sessions
    first.run_checked(SETTLEMENT_FUNCTION.format("UPDATE payments SET amount = amount + 1 WHERE id = abs(outcome)"))
    for key in range(1, 20):
        for session in (first, second):
            session.run_checked(f"SELECT * FROM payments WHERE id = {key}")
        calls = [first.start(f"SELECT settle_payment({key})"), second.start(f"SELECT settle_payment({-key})")]
        assert set(map(get_summary, calls)) == {"t", "f"}


def test_absent_row_is_read_after_a_deferred_lock(cluster: Cluster) -> None:
    with create_network(cluster) as network, open_sessions(cluster, 0, *[1] * 8) as (holder, *waiters):
        holder.run_checked(SETTLEMENT_FUNCTION.format("PERFORM FROM payments WHERE id = abs(outcome) FOR UPDATE"))
        for first_key in range(1, 32, len(waiters)):
            keys = tuple(range(first_key, first_key + len(waiters)))
            waiters[0].run_checked(f"SET enable_seqscan = off; SELECT * FROM payments WHERE id IN {keys}")
            holder.run_checked(f"BEGIN; SELECT FROM payments WHERE id IN {keys} FOR UPDATE")
            # For some keys this delays the lock of the payment, and not that of its outcome.
            network.set_blocked_links([("compute-1", "pageserver-0")])
            calls = [waiter.start(f"SELECT settle_payment({key})") for key, waiter in enumerate(waiters, first_key)]
            insert = f"INSERT INTO outcomes SELECT -generate_series({first_key}, {keys[-1]})"
            holder.run_checked(f"SELECT pg_sleep(0.03); {insert}; COMMIT; SELECT count(*) FROM outcomes")
            network.heal()
            assert set(map(get_summary, calls)) == {"f"}


def test_duplicate_that_an_exception_block_found_is_reported_after_its_deletion(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE claims (id int PRIMARY KEY); INSERT INTO claims VALUES (1)")
    shared_cluster.query(
        """CREATE FUNCTION claim() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO claims VALUES (1);
            BEGIN PERFORM FROM claims; EXCEPTION WHEN assert_failure THEN PERFORM pg_sleep(3); END;
        END $$"""
    )
    with ThreadPoolExecutor() as executor, shared_cluster.connect_postgres(autocommit=False) as connection:
        call = executor.submit(connection.execute, "SELECT claim()")
        sleeper_sql = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        wait_until(lambda: call.done() or shared_cluster.query(sleeper_sql), "the exception handler")
        shared_cluster.query("DELETE FROM claims")
        assert isinstance(call.exception(), psycopg.errors.UniqueViolation)
