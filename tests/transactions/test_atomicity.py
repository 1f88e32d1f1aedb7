"""Storage commits only when PostgreSQL does, and no part of a discarded execution can be observed."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.cluster import Cluster
from harness.oracle import Oracle

ACCOUNTS = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (2, 0)"
DEBIT = "UPDATE accounts SET balance = balance - 60 WHERE id = 1 RETURNING balance"
READ_CACHED_ROW = "PERFORM FROM accounts WHERE id = 1"


@pytest.fixture
def oracle(shared_cluster: Cluster) -> Iterator[Oracle]:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(ACCOUNTS, "SELECT * FROM accounts WHERE id = 1")
        yield oracle


def test_failed_or_rolled_back_transaction_commits_no_write(oracle: Oracle) -> None:
    oracle.check_statements(
        f"""CREATE PROCEDURE debit_and_end(should_fail boolean) LANGUAGE plpgsql AS $$
            DECLARE debited record;
            BEGIN
                FOR debited IN {DEBIT} LOOP END LOOP;
                IF should_fail THEN RAISE 'insufficient funds'; END IF;
                ROLLBACK;
            END $$""",
        f"DO $$ DECLARE debits CURSOR FOR {DEBIT}; BEGIN OPEN debits; MOVE debits; RAISE 'abort'; END $$",
        f"{DEBIT}; SELECT 1 / 0",
    )
    connection = oracle.stored
    connection.execute("CALL debit_and_end(%s)", [False])
    with pytest.raises(psycopg.errors.RaiseException):
        connection.execute("CALL debit_and_end(%s)", [True])
    with pytest.raises(psycopg.errors.DivisionByZero), connection.pipeline():
        connection.execute(DEBIT)
        connection.execute("SELECT 1 / %s", [0])
    # PREPARE comes last, because a session that it has pinned to a backend does not speculate.
    oracle.check_statements(
        f"PREPARE debit AS {DEBIT}",
        "DO $$ BEGIN EXECUTE 'EXECUTE debit'; RAISE 'abort'; END $$",
        "EXECUTE debit; SELECT 1 / 0",
    )
    with pytest.raises(psycopg.errors.DivisionByZero), connection.pipeline():
        connection.execute("EXECUTE debit")
        connection.execute("SELECT 1 / %s", [0])
    oracle.check_on_all_nodes("SELECT * FROM accounts")


@pytest.mark.parametrize("failure", ["PERFORM lastval()", "PERFORM FROM absent", "RAISE SQLSTATE 'AB123'"])
def test_later_error_does_not_mask_a_duplicate(oracle: Oracle, failure: str) -> None:
    oracle.check_statements(
        f"""CREATE FUNCTION insert_and_fail() RETURNS void LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO accounts VALUES (1, 0); {failure}; END $$""",
        *("SELECT insert_and_fail()", "BEGIN", "SELECT insert_and_fail()", "ROLLBACK"),
    )


def test_function_runs_in_the_top_level_transaction(oracle: Oracle) -> None:
    oracle.check_statements(
        "CREATE FUNCTION enter_read_only() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET TRANSACTION READ ONLY; END'",
        "CREATE FUNCTION export_snapshot() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM pg_export_snapshot(); END'",
        *("BEGIN", "SELECT enter_read_only()", "INSERT INTO accounts VALUES (3, 0)", "COMMIT"),
        "SELECT export_snapshot()",
    )


def test_failing_statement_advances_session_state_once(oracle: Oracle) -> None:
    oracle.check_statements(
        "CREATE SEQUENCE numbers",
        f"""CREATE FUNCTION draw_and_fail() RETURNS void LANGUAGE plpgsql AS $$
            BEGIN {READ_CACHED_ROW}; PERFORM random(), nextval('numbers'); RAISE 'no'; END $$""",
        "SELECT draw_and_fail()",
        "SELECT setseed(0.5)",
        "SELECT draw_and_fail()",
        "SELECT random(), currval('numbers'), nextval('numbers')",
    )


def test_discarded_execution_does_not_define_currval(oracle: Oracle) -> None:
    oracle.check_statements(
        "CREATE SEQUENCE numbers",
        """CREATE FUNCTION draw_if_funded() RETURNS bigint LANGUAGE plpgsql AS $$
           BEGIN RETURN (SELECT nextval('numbers') FROM accounts WHERE id = 1 AND balance > 0); END $$""",
    )
    reader, writer = oracle.nodes[:2]
    for _ in range(50):
        reader.execute("UPDATE accounts SET balance = 1 WHERE id = 1")
        writer.execute("UPDATE accounts SET balance = 0 WHERE id = 1")
        assert reader.execute("SELECT draw_if_funded()").fetchall() == [(None,)]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        reader.execute("SELECT currval('numbers')")


@pytest.mark.parametrize(
    ("statement", "expected_rows"),
    [
        ("RETURN NEXT repeat('x', 70000)", [("x" * 70000,)]),
        ("RETURN QUERY SELECT 'x' FROM generate_series(1, 10000)", [("x",)] * 10000),
        (
            "BEGIN INSERT INTO accounts VALUES (number, 0); RETURN NEXT 'x';"
            "EXCEPTION WHEN assert_failure OR query_canceled OR OTHERS THEN RETURN NEXT 'handler'; END",
            [("x",)],
        ),
    ],
    ids=["large-row", "many-rows", "exception-block"],
)
def test_function_on_a_hot_row_returns_all_its_rows(
    shared_cluster: Cluster, oracle: Oracle, statement: str, expected_rows: list[tuple[str]]
) -> None:
    client_count, call_count = 4, 50
    oracle.stored.execute(
        f"""CREATE FUNCTION increment() RETURNS SETOF text LANGUAGE plpgsql AS $$
            DECLARE number int;
            BEGIN
                UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance INTO number;
                {statement};
            END $$""".encode()
    )

    def count_correct_calls(_: int) -> int:
        with shared_cluster.connect_postgres(options=f"-c search_path={oracle.schema}") as connection:
            results = (connection.execute("SELECT * FROM increment()").fetchall() for _ in range(call_count))
            return sum(rows == expected_rows for rows in results)

    with ThreadPoolExecutor(client_count) as executor:
        assert sum(executor.map(count_correct_calls, range(client_count))) == client_count * call_count
    balance = oracle.stored.execute("SELECT balance FROM accounts WHERE id = 1").fetchall()
    assert balance == [(100 + client_count * call_count,)]


@pytest.mark.parametrize("is_extended", [False, True], ids=["simple", "extended"])
def test_failed_commit_starts_no_chained_transaction(oracle: Oracle, is_extended: bool) -> None:
    connection, other = oracle.nodes[:2]
    connection.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE accounts; {DEBIT}")
    other.execute("UPDATE accounts SET balance = 1 WHERE id = 2")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("COMMIT AND CHAIN", binary=is_extended)
    connection.execute("INSERT INTO accounts VALUES (3, 0)")
    assert other.execute("TABLE accounts ORDER BY id").fetchall() == [(1, 100), (2, 1), (3, 0)]
