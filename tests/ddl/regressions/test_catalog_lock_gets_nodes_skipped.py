"""DDL must wait for a healthy node's table locks, also while a LOCK TABLE of a system catalog delays logins there."""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from harness import Cluster

# Exceeds the 3 s after which DDL skips a node that does not answer.
LOCK_SECONDS = 6


def run_statement(connection: psycopg.Connection, statement: str) -> str | None:
    """Returns the command tag, or the SQLSTATE."""
    try:
        return connection.execute(statement.encode()).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def alter_table_during_catalog_lock(cluster: Cluster, catalog: str) -> tuple[str | None, str | None]:
    """Returns the outcomes of an ALTER TABLE on compute-0, and of a COMMIT on compute-1 that wrote another table."""
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE prices (id int PRIMARY KEY)", compute_index=1)
    with (
        ThreadPoolExecutor(1) as executor,
        cluster.connect_postgres(0) as migrator,
        cluster.connect_postgres(0) as administrator,
        cluster.connect_postgres(1) as writer,
    ):
        # This pins a backend that has no connection to compute-1 yet.
        migrator.execute("CREATE TEMPORARY TABLE notes ()")
        writer.execute("BEGIN; INSERT INTO orders VALUES (1)")
        administrator.execute(f"BEGIN; LOCK TABLE {catalog}".encode())
        migration = executor.submit(run_statement, migrator, "ALTER TABLE prices ADD COLUMN note text")
        wait([migration], LOCK_SECONDS)
        administrator.execute("COMMIT")
        return migration.result(), run_statement(writer, "COMMIT")


@pytest.mark.parametrize("catalog", ["pg_authid", "pg_database"])
def test_unrelated_transaction_commits(cluster: Cluster, catalog: str) -> None:
    assert alter_table_during_catalog_lock(cluster, catalog) == ("ALTER TABLE", "COMMIT")
