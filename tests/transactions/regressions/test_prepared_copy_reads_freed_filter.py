"""Every execution of a prepared COPY FROM ... WHERE must load the rows that satisfy its own condition."""

import psycopg
from psycopg import pq

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

IDENTITY_COLUMN = "id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY"
INPUT_ROWS = b"1,x\n2,\n,y\n4,z\n5,\n"
ROW_COUNTS_BY_CONDITION = {
    "amount IS NOT NULL": 4,
    "note IS NULL": 2,
    "amount > 0 AND note IS NOT NULL": 2,
    "note IS NOT NULL AND amount IS NOT NULL": 2,
}
EXECUTION_COUNT = 8


def run_prepared_copy(connection: pq.abc.PGconn, statement_name: bytes) -> str:
    """Returns the command tag, or the error message."""
    result = connection.exec_prepared(statement_name, [])
    if result.status == pq.ExecStatus.COPY_IN:
        connection.put_copy_data(INPUT_ROWS)
        connection.put_copy_end()
        connection.flush()
        result, *_ = list(iter(connection.get_result, None))
    return (result.command_status or result.error_message).decode()


def check_copies(url: str, key_column: str) -> None:
    with psycopg.connect(url, autocommit=True) as session:
        session.execute(f"CREATE TABLE payments ({key_column}, amount int, note text)".encode())
        expected_tags = {}
        for index, (condition, row_count) in enumerate(ROW_COUNTS_BY_CONDITION.items()):
            statement_name = f"load_{index}".encode()
            statement = f"COPY payments (amount, note) FROM STDIN (FORMAT csv) WHERE {condition}"
            session.pgconn.prepare(statement_name, statement.encode())
            expected_tags[statement_name] = f"COPY {row_count}"
        for execution_number in range(1, EXECUTION_COUNT + 1):
            for statement_name, expected_tag in expected_tags.items():
                tag = run_prepared_copy(session.pgconn, statement_name)
                assert tag == expected_tag, f"execution {execution_number} of {statement_name!r}"
        expected_count = EXECUTION_COUNT * sum(ROW_COUNTS_BY_CONDITION.values())
        assert session.execute("SELECT count(*) FROM payments").fetchall() == [(expected_count,)]


def test_prepared_copy_keeps_its_condition(cluster: Cluster) -> None:
    check_copies(cluster.get_postgres_url(), IDENTITY_COLUMN)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_copies(url, IDENTITY_COLUMN)
