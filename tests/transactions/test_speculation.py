"""A statement that runs on cached rows shows nothing, and repeats no side effect, if those rows were out of date."""

import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.cluster import Cluster
from harness.engines import Row

Connections = list[psycopg.Connection[Row]]
ROUND_COUNT = 200

SCHEMA = """
    CREATE TABLE counters (id int PRIMARY KEY, value int NOT NULL);
    CREATE TABLE tickets (value int PRIMARY KEY);
    INSERT INTO counters VALUES (1, 0), (2, 0);

    CREATE FUNCTION expect_value(expected int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE actual int := (SELECT value FROM counters WHERE id = 1);
    BEGIN
        RAISE NOTICE 'read %', actual;
        IF actual <> expected THEN RAISE 'read % instead of %', actual, expected; END IF;
        RETURN actual;
    END $$;

    CREATE FUNCTION take_ticket(takes_session_lock boolean) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE ticket int;
    BEGIN
        UPDATE counters SET value = value + 1 WHERE id = 2 RETURNING value INTO ticket;
        INSERT INTO tickets VALUES (ticket);
        RAISE NOTICE 'ticket %', ticket;
        IF takes_session_lock THEN PERFORM pg_advisory_lock_shared(42); END IF;
        RETURN ticket;
    END $$"""


@pytest.fixture
def connections(shared_cluster: Cluster) -> Iterator[Connections]:
    """Four connections that alternate between two compute nodes."""
    schema = f"schema_{uuid.uuid4().hex}"
    connections = [shared_cluster.connect_postgres(index % 2, options=f"-c search_path={schema}") for index in range(4)]
    connections[0].execute(f"CREATE SCHEMA {schema}; {SCHEMA}".encode())
    yield connections
    for connection in connections:
        connection.close()


def collect_notices(connection: psycopg.Connection[Row]) -> list[str | None]:
    notices: list[str | None] = []
    connection.add_notice_handler(lambda diagnostic: notices.append(diagnostic.message_primary))
    return notices


def test_acknowledged_write_is_read_on_another_node(connections: Connections) -> None:
    writer, reader = connections[:2]
    notices = collect_notices(reader)
    for value in range(ROUND_COUNT):
        writer.execute("UPDATE counters SET value = %s WHERE id = 1", [value])
        assert reader.execute("SELECT expect_value(%s)", [value]).fetchall() == [(value,)]
    assert notices == [f"read {value}" for value in range(ROUND_COUNT)]


def test_real_error_is_reported_once_with_its_context(connections: Connections) -> None:
    notices = collect_notices(connections[0])
    with pytest.raises(psycopg.errors.RaiseException, match="read 0 instead of 7") as raised:
        connections[0].execute("SELECT expect_value(7)")
    assert "expect_value(integer) line" in str(raised.value.diag.context)
    assert notices == ["read 0"]


@pytest.mark.parametrize("takes_session_lock", [False, True])
def test_conflicting_statements_take_effect_once(connections: Connections, takes_session_lock: bool) -> None:
    def take_tickets(connection: psycopg.Connection[Row]) -> list[int]:
        notices = collect_notices(connection)
        cursors = (connection.execute("SELECT take_ticket(%s)", [takes_session_lock]) for _ in range(ROUND_COUNT))
        tickets = [ticket for cursor in cursors for (ticket,) in cursor.fetchall()]
        assert notices == [f"ticket {ticket}" for ticket in tickets]
        lock_count = 0
        while connection.execute("SELECT pg_advisory_unlock_shared(42)").fetchall() == [(True,)]:
            lock_count += 1
        assert lock_count == (ROUND_COUNT if takes_session_lock else 0)
        return tickets

    with ThreadPoolExecutor(len(connections)) as executor:
        tickets = sorted(ticket for tickets in executor.map(take_tickets, connections) for ticket in tickets)
    assert tickets == list(range(1, len(connections) * ROUND_COUNT + 1))
    assert connections[0].execute("SELECT count(*) FROM tickets").fetchall() == [(len(tickets),)]


@pytest.mark.parametrize("sqlstate", ["55P03", "57014", "58030"])
def test_outdated_read_raises_no_error_of_any_class(connections: Connections, sqlstate: str) -> None:
    writer, reader = connections[:2]
    writer.execute(
        f"""CREATE FUNCTION require_value(expected int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                IF (SELECT value FROM counters WHERE id = 1) <> expected THEN RAISE SQLSTATE '{sqlstate}'; END IF;
                RETURN expected;
            END $$""".encode()
    )
    for value in range(20):
        writer.execute("UPDATE counters SET value = %s WHERE id = 1", [value])
        assert reader.execute("SELECT require_value(%s)", [value]).fetchall() == [(value,)]


def test_outdated_read_causes_no_lock_timeout(connections: Connections) -> None:
    writer, reader = connections[:2]
    writer.execute(
        """INSERT INTO tickets SELECT generate_series(0, 20);
           CREATE FUNCTION lock_current_ticket() RETURNS int LANGUAGE plpgsql AS $$
           DECLARE ticket int := (SELECT value FROM counters WHERE id = 1);
           BEGIN PERFORM FROM tickets WHERE value = ticket FOR UPDATE; RETURN ticket; END $$"""
    )
    reader.execute("SET lock_timeout = 90")
    for value in range(1, 4):
        writer.execute("UPDATE counters SET value = %s WHERE id = 1", [value + 10])
        reader.execute("SELECT * FROM counters WHERE id = 1")
        writer.execute("UPDATE counters SET value = %s WHERE id = 1", [value])
        with writer.transaction():
            writer.execute("SELECT FROM tickets WHERE value = %s FOR UPDATE", [value + 10])
            assert reader.execute("SELECT lock_current_ticket()").fetchall() == [(value,)]


@pytest.mark.parametrize("is_in_block", [False, True])
@pytest.mark.parametrize(("duplicate", "row_bytes"), [(1, 1), (3, 1), (3, 100_000), (9000, 1), (700, 1000)])
def test_result_ends_before_the_row_that_inserted_a_duplicate(
    connections: Connections, is_in_block: bool, duplicate: int, row_bytes: int
) -> None:
    connection = connections[0]
    connection.execute("INSERT INTO tickets VALUES (%s)", [duplicate])
    connection.execute(
        "CREATE FUNCTION add_ticket(int) RETURNS int LANGUAGE sql AS 'INSERT INTO tickets VALUES ($1) RETURNING value'"
    )
    queries = {
        "SELECT add_ticket(value), repeat('x', %s) FROM generate_series(1, %s::int) AS value": range(1, duplicate),
        "INSERT INTO tickets SELECT generate_series(least(1, %s), %s::int) RETURNING value": range(0),
    }
    for query, expected_values in queries.items():
        values = []
        if is_in_block:
            connection.execute("BEGIN")
        with pytest.raises(psycopg.errors.UniqueViolation):
            values.extend(row[0] for row in connection.cursor().stream(query.encode(), [row_bytes, duplicate + 2]))
        connection.rollback()
        assert values == list(expected_values)


def test_returning_rows_of_a_failed_attempt_are_discarded(connections: Connections) -> None:
    for value in range(1, ROUND_COUNT):
        cursor = connections[value % 2].execute("UPDATE counters SET value = value + 1 WHERE id = 1 RETURNING value")
        assert (cursor.rowcount, cursor.fetchall()) == (1, [(value,)])


def test_pipeline_is_still_one_transaction(connections: Connections) -> None:
    with pytest.raises(psycopg.errors.DivisionByZero), connections[0].pipeline():
        connections[0].execute("SELECT take_ticket(%s)", [False])
        connections[0].execute("SELECT 1 / %s", [0])
    assert connections[1].execute("SELECT count(*) FROM tickets").fetchall() == [(0,)]


def test_statement_in_a_transaction_reads_acknowledged_writes(connections: Connections) -> None:
    writer, reader = connections[:2]
    reader.execute("CREATE TABLE copies (id serial PRIMARY KEY, value int CHECK (value >= 0))")
    statement = "INSERT INTO copies (value) SELECT value - %s FROM counters WHERE id = 1 RETURNING id, value"
    for value in range(0, ROUND_COUNT, 2):
        with reader.transaction():
            for expected in value, value + 1:
                writer.execute("UPDATE counters SET value = %s WHERE id = 1", [expected])
                assert reader.execute(statement, [expected]).fetchall() == [(expected + 1, 0)]
    assert writer.execute("SELECT count(*) FROM copies").fetchall() == [(ROUND_COUNT,)]


def test_duplicate_in_a_transaction_belongs_to_its_statement(connections: Connections) -> None:
    statement = "INSERT INTO tickets SELECT value FROM counters WHERE id = 1"
    connections[1].execute(statement)
    for _ in range(3):
        connections[0].execute("BEGIN")
        with pytest.raises(psycopg.errors.UniqueViolation, match=r"Key \(value\)=\(0\)"):
            connections[0].execute(statement)
        connections[0].execute("ROLLBACK")


def test_function_in_a_transaction_holds_its_locks_when_it_returns(connections: Connections) -> None:
    for ticket in range(1, 21):
        connection, other = connections[ticket // 3 % 2], connections[2]
        with connection.transaction():
            connection.execute("INSERT INTO tickets VALUES (%s)", [-ticket])
            assert connection.execute("SELECT take_ticket(false)").fetchall() == [(ticket,)]
            with pytest.raises(psycopg.errors.LockNotAvailable):
                other.execute("SELECT value FROM counters WHERE id = 2 FOR UPDATE NOWAIT")
    assert connections[3].execute("SELECT count(*), sum(value) FROM tickets").fetchall() == [(40, 0)]


def test_cursor_keeps_its_snapshot_across_a_speculative_statement(connections: Connections) -> None:
    writer, reader = connections[:2]
    reader.execute("SELECT expect_value(0)")
    with reader.transaction():
        reader.execute("DECLARE old_value CURSOR FOR SELECT value FROM counters WHERE id = 1")
        writer.execute("UPDATE counters SET value = 1 WHERE id = 1")
        reader.execute("SELECT expect_value(1)")
        assert reader.execute("FETCH old_value").fetchall() == [(0,)]


def test_cursor_that_a_function_opens_sees_acknowledged_writes(connections: Connections) -> None:
    writer, reader = connections[:2]
    reader.execute(
        """CREATE FUNCTION open_cursor(name refcursor) RETURNS refcursor LANGUAGE plpgsql AS $$
           BEGIN OPEN name FOR SELECT value FROM counters WHERE id = 1; RETURN name; END $$"""
    )
    for value in range(20):
        with reader.transaction():
            writer.execute("UPDATE counters SET value = %s WHERE id = 1", [value])
            reader.execute("SELECT open_cursor('new_value')")
            writer.execute("UPDATE counters SET value = -1 WHERE id = 1")
            assert reader.execute("FETCH new_value").fetchall() == [(value,)]


def test_function_reads_at_a_past_position(connections: Connections) -> None:
    connection = connections[0]
    [(lsn,)] = connection.execute("SELECT waterline.current_lsn()").fetchall()
    connection.execute(f"ALTER FUNCTION expect_value SET waterline.read_lsn = {lsn}".encode())
    connection.execute(
        "CREATE FUNCTION read_past() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN expect_value(0); END'"
    )
    notices = collect_notices(connection)
    connection.execute("UPDATE counters SET value = 1 WHERE id = 1")
    connection.execute("SELECT value FROM counters WHERE id = 1")
    assert connection.execute("SELECT read_past()").fetchall() == [(0,)]
    with pytest.raises(psycopg.errors.RaiseException, match="read 0 instead of 1"):
        connection.execute("SELECT expect_value(1)")
    assert notices == ["read 0"] * 2


def test_action_of_a_rule_runs_once(connections: Connections) -> None:
    connection = connections[0]
    connection.execute(
        "CREATE RULE count AS ON INSERT TO tickets DO INSTEAD UPDATE counters SET value = value + 1 WHERE id = 1"
    )
    for value in range(1, 4):
        connection.execute("INSERT INTO tickets VALUES (1)")
        assert connection.execute("SELECT value FROM counters WHERE id = 1").fetchall() == [(value,)]


def test_foreign_key_in_a_transaction_is_checked_against_acknowledged_deletes(connections: Connections) -> None:
    writer, inserter = connections[:2]
    writer.execute("CREATE TABLE children (id int PRIMARY KEY, ticket int REFERENCES tickets)")
    for ticket in range(10):
        inserter.execute("INSERT INTO tickets VALUES (%s)", [ticket])
        with inserter.transaction(force_rollback=True):
            inserter.execute("INSERT INTO children VALUES (1, %s)", [ticket])
            with pytest.raises(psycopg.errors.LockNotAvailable):
                writer.execute("SELECT * FROM tickets WHERE value = %s FOR UPDATE NOWAIT", [ticket])
        with inserter.transaction(force_rollback=True):
            writer.execute("DELETE FROM tickets WHERE value = %s", [ticket])
            with pytest.raises(psycopg.errors.ForeignKeyViolation):
                inserter.execute("INSERT INTO children VALUES (1, %s)", [ticket])


def test_statement_whose_rows_cannot_be_sent_stores_nothing(connections: Connections) -> None:
    with pytest.raises(psycopg.errors.UndefinedFunction, match="no binary output function"):
        connections[0].execute("INSERT INTO tickets VALUES (1) RETURNING acldefault('r', 10)", binary=True)
    assert connections[1].execute("SELECT * FROM tickets").fetchall() == []


def test_function_that_an_earlier_statement_prepared_takes_effect_once(connections: Connections) -> None:
    connection = connections[0]
    connection.execute(
        """CREATE FUNCTION lock_and_divide(divisor int) RETURNS int LANGUAGE plpgsql AS $$
           DECLARE is_locked boolean := pg_try_advisory_lock(43);
           BEGIN RETURN 1 / divisor; END $$"""
    )
    with pytest.raises(psycopg.errors.DivisionByZero), connection.transaction():
        connection.execute("SELECT lock_and_divide(1), pg_advisory_unlock(43)")
        connection.execute("SELECT lock_and_divide(0)")
    assert connection.execute("SELECT pg_advisory_unlock(43), pg_advisory_unlock(43)").fetchall() == [(True, False)]


def test_exception_handler_does_not_see_a_failed_validation(connections: Connections) -> None:
    writer, reader = connections[:2]
    reader.execute(
        """CREATE FUNCTION copy_value() RETURNS void LANGUAGE plpgsql AS $$
           DECLARE ticket int := (SELECT value FROM counters WHERE id = 1);
           BEGIN LOOP
               BEGIN INSERT INTO tickets VALUES (ticket); RETURN; EXCEPTION WHEN serialization_failure THEN END;
           END LOOP; END $$;
           SET statement_timeout = '60s'"""
    )
    for value in range(20):
        writer.execute("UPDATE counters SET value = %s WHERE id = 1", [value])
        reader.execute("SELECT copy_value()")
    assert writer.execute("SELECT value FROM tickets ORDER BY 1").fetchall() == [(value,) for value in range(20)]


def test_trigger_sees_the_row_of_the_last_attempt_in_a_session_that_uses_ctid(connections: Connections) -> None:
    connection = connections[0]
    connection.execute(
        """CREATE FUNCTION reject_row() RETURNS trigger LANGUAGE plpgsql AS $$
           BEGIN RAISE 'difference: %', NEW.value - (SELECT value FROM counters WHERE id = 1); END $$;
           CREATE TRIGGER reject_row AFTER UPDATE ON counters FOR EACH ROW EXECUTE FUNCTION reject_row();
           SELECT ctid FROM counters"""
    )
    with pytest.raises(psycopg.errors.RaiseException, match="difference: 0"):
        connection.execute("UPDATE counters SET value = random(1, 1000000) WHERE id = 1")


def test_row_is_locked_again_after_a_savepoint_released_it(connections: Connections) -> None:
    connection, other = connections[:2]
    with connection.transaction():
        connection.execute("SELECT ctid FROM counters; SET LOCAL enable_seqscan = off")
        with connection.transaction(force_rollback=True):
            connection.execute("UPDATE counters SET value = 1 WHERE id = 1")
        connection.execute("SELECT * FROM counters WHERE id + 0 = 1 FOR NO KEY UPDATE")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            other.execute("SELECT * FROM counters WHERE id = 1 FOR UPDATE NOWAIT")


def test_timeout_during_the_commit_fails_no_statement(cluster: Cluster) -> None:
    update, log_nodes = "UPDATE counters SET value = value + 1 WHERE id = 1", cluster.get_node_names("log")
    with cluster.connect_postgres(0) as connection, ThreadPoolExecutor() as pool:
        connection.execute(SCHEMA)
        connection.execute(update)
        connection.execute("SET statement_timeout = 1000")
        cluster.pause_node(*log_nodes)
        paused_update = pool.submit(connection.execute, update)
        time.sleep(1.5)
        cluster.resume_node(*log_nodes)
        # On a slow machine the timeout can come before the commit.
        expected = 1 if isinstance(paused_update.exception(), psycopg.errors.QueryCanceled) else 2
        connection.execute("RESET statement_timeout")
        assert connection.execute("SELECT value FROM counters WHERE id = 1").fetchall() == [(expected,)]


@pytest.mark.parametrize("change", ["value + 1", "value * 2", "0"])
@pytest.mark.parametrize("held_lock", ["UPDATE counters SET value = 5 WHERE id = 1", "LOCK counters IN SHARE MODE"])
def test_lock_timeout_is_not_repeated_by_another_attempt(connections: Connections, held_lock: str, change: str) -> None:
    holder, waiter = connections[:2]
    timeout_seconds = 1.5
    waiter.execute(
        f"""CREATE FUNCTION change_value() RETURNS void LANGUAGE plpgsql AS
            'BEGIN UPDATE counters SET value = {change} WHERE id = 1; END';
            SET lock_timeout = '{timeout_seconds}s'""".encode()
    )
    waiter.execute("SELECT change_value()")
    with holder.transaction():
        holder.execute(held_lock.encode())
        start_time = time.monotonic()
        with pytest.raises(psycopg.errors.LockNotAvailable):
            waiter.execute("SELECT change_value()")
        assert timeout_seconds <= time.monotonic() - start_time < 1.5 * timeout_seconds
