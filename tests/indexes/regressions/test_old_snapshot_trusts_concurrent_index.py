"""A unique index that was built CONCURRENTLY must not change the results of a snapshot that still has duplicates.

PostgreSQL marks such an index valid only after all older snapshots have ended, because the planner uses it as a proof.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import psycopg
import pytest

from harness import Cluster, wait_until

# A build that has not ended after this long is waiting for the reader.
BUILD_TIMEOUT_SECONDS = 10
REPORT_SQL = "SELECT count(*) FROM orders LEFT JOIN customers USING (email)"
EXPECTED_COUNT = 3
SERIALIZATION_FAILURE = "40001"


def create_tables(connection: psycopg.Connection, partition_clause: str = "") -> None:
    connection.execute(
        f"""DROP SCHEMA public CASCADE; CREATE SCHEMA public;
        CREATE TABLE orders (id int PRIMARY KEY, email text);
        INSERT INTO orders VALUES (1, 'ada'), (2, 'bob');
        CREATE TABLE customers (id int, email text) {partition_clause}""".encode()
    )
    if partition_clause:
        connection.execute("CREATE TABLE all_customers PARTITION OF customers DEFAULT")
    connection.execute("INSERT INTO customers VALUES (1, 'ada'), (2, 'ada'), (3, 'bob')")


@contextmanager
def run_migration(url: str, statements: list[str]) -> Iterator[None]:
    """Deletes the duplicate, and yields once `statements` have ended or are waiting."""
    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor(1) as executor:
        connection.execute("DELETE FROM customers WHERE id = 2")
        migration = executor.submit(lambda: [connection.execute(statement.encode()) for statement in statements])
        wait([migration], BUILD_TIMEOUT_SECONDS)
        yield
        migration.result()


def fetch_value(connection: psycopg.Connection, sql: str) -> object:
    """Returns the last column of the first row, or the SQLSTATE."""
    try:
        return connection.execute(sql.encode()).fetchall()[0][-1]
    except psycopg.Error as error:
        return error.sqlstate


def count_in_stable_function(reader_url: str, builder_url: str) -> object:
    """One READ COMMITTED statement runs the report before and after a wait, under the same snapshot."""
    with (
        psycopg.connect(reader_url, autocommit=True) as reader,
        psycopg.connect(reader_url, autocommit=True) as holder,
        ThreadPoolExecutor(1) as executor,
    ):
        create_tables(reader)
        body = f"BEGIN RETURN ({REPORT_SQL}); END"
        reader.execute(f"CREATE FUNCTION count_rows() RETURNS bigint STABLE LANGUAGE plpgsql AS '{body}'".encode())
        holder.execute("SELECT pg_advisory_lock(1)")
        count = executor.submit(fetch_value, reader, f"SELECT ({REPORT_SQL}), pg_advisory_xact_lock(1), count_rows()")
        wait_until(lambda: holder.execute("SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'").rowcount)
        with run_migration(builder_url, ["CREATE UNIQUE INDEX CONCURRENTLY ON customers (email)"]):
            holder.execute("SELECT pg_advisory_unlock(1)")
            return count.result()


def count_in_repeatable_read(reader_url: str, builder_url: str) -> object:
    """Uses PostgreSQL's documented steps for the index of a partitioned table."""
    statements = [
        "CREATE UNIQUE INDEX CONCURRENTLY by_email_part ON all_customers (email)",
        "ALTER INDEX by_email ATTACH PARTITION by_email_part",
    ]
    with psycopg.connect(reader_url, autocommit=True) as reader:
        create_tables(reader, "PARTITION BY LIST (email)")
        reader.execute("CREATE UNIQUE INDEX by_email ON ONLY customers (email)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert fetch_value(reader, REPORT_SQL) == EXPECTED_COUNT
        with run_migration(builder_url, statements):
            count = fetch_value(reader, REPORT_SQL)
            reader.execute("ROLLBACK")
            return count


Scenario = Callable[[str, str], object]
with_each_scenario = pytest.mark.parametrize("scenario", [count_in_stable_function, count_in_repeatable_read])


@with_each_scenario
def test_build_on_other_node_keeps_result(shared_cluster: Cluster, scenario: Scenario) -> None:
    count = scenario(shared_cluster.get_postgres_url(1), shared_cluster.get_postgres_url(0))
    assert count in (EXPECTED_COUNT, SERIALIZATION_FAILURE)
