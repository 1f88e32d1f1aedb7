"""`suppress_redundant_updates_trigger` skips exactly the updates that change no value."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE TABLE {table} (id int PRIMARY KEY, amount numeric, ratio float8, note text);
INSERT INTO {table} SELECT id, 1.0, 0, 'a' FROM generate_series(1, 40) AS id;
CREATE TRIGGER skip_update BEFORE UPDATE ON {table}
    FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()"""
ADD_COLUMNS = "ALTER TABLE {table} ADD priority int DEFAULT 7, ADD label text"
REDUNDANT_ASSIGNMENTS = ["id = id", "priority = 7", "label = NULL", "amount = 1.0", "priority = priority + 0"]
CHANGING_ASSIGNMENTS = [
    "priority = NULL",
    "priority = priority + 1",
    "label = ''",
    "note = NULL",
    "amount = 1.00",
    "ratio = '-0'",
]


def count_updated_rows(url: str, table: str, assignment: str) -> list[int]:
    """Returns the row counts of an update by key, by range and by scan, each of which is rolled back."""
    with psycopg.connect(url, autocommit=True) as connection:
        row_counts = []
        for condition in ["id = 1", "id <= 10", "note = 'a'"]:
            with connection.transaction(force_rollback=True):
                row_counts.append(
                    connection.execute(f"UPDATE {table} SET {assignment} WHERE {condition}".encode()).rowcount
                )
        return row_counts


@pytest.mark.parametrize("is_evicted", [False, True])
def test_only_redundant_updates_are_skipped(shared_cluster: Cluster, is_evicted: bool) -> None:
    table, url = f"orders_{is_evicted}".lower(), shared_cluster.get_postgres_url()
    shared_cluster.query(SCHEMA.format(table=table))
    if is_evicted:
        shared_cluster.run_command("tier", "--evict")
    shared_cluster.query(ADD_COLUMNS.format(table=table))
    for assignment in CHANGING_ASSIGNMENTS:
        assert count_updated_rows(url, table, assignment) == [1, 10, 40], assignment
    for assignment in REDUNDANT_ASSIGNMENTS:
        assert count_updated_rows(url, table, assignment) == [0, 0, 0], assignment


def test_stock_postgres_updates_rows_older_than_a_column() -> None:
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"{SCHEMA}; {ADD_COLUMNS}".format(table="orders").encode())
        assert count_updated_rows(url, "orders", "id = id") == [1, 10, 40]
        connection.execute("VACUUM FULL orders")
        assert count_updated_rows(url, "orders", "id = id") == [0, 0, 0]
