"""ANALYZE must keep the statistics of an expression index that its transaction has made valid."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA_SQL = """DROP TABLE IF EXISTS customers; CREATE TABLE customers (id int PRIMARY KEY, email text);
    INSERT INTO customers VALUES (1, 'ada'), (2, 'ADA'), (3, 'bob')"""
REPAIR_SQL = "REINDEX INDEX by_email; ANALYZE customers"


def count_index_statistics(url: str, repair_sql: str) -> int:
    """Returns the index's row count in `pg_stats` after a failed build and the transaction `repair_sql`."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA_SQL)
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("CREATE UNIQUE INDEX CONCURRENTLY by_email ON customers (lower(email))")
        connection.execute("DELETE FROM customers WHERE id = 2")
        connection.execute(f"BEGIN; {repair_sql}; COMMIT".encode())
        return connection.execute("SELECT FROM pg_stats WHERE tablename = 'by_email'").rowcount


def test_repaired_index_keeps_statistics(shared_cluster: Cluster) -> None:
    assert count_index_statistics(shared_cluster.get_postgres_url(), f"ANALYZE customers; {REPAIR_SQL}") == 1


def test_dropped_index_has_no_statistics(shared_cluster: Cluster) -> None:
    assert count_index_statistics(shared_cluster.get_postgres_url(), "ANALYZE customers; DROP INDEX by_email") == 0


def test_repair_without_earlier_analyze_control(shared_cluster: Cluster) -> None:
    assert count_index_statistics(shared_cluster.get_postgres_url(), REPAIR_SQL) == 1


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert count_index_statistics(url, f"ANALYZE customers; {REPAIR_SQL}") == 1
