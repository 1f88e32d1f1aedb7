"""An identity column must not change which WHERE conditions COPY FROM accepts."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

IDENTITY = "int GENERATED ALWAYS AS IDENTITY"


def count_copied_rows(url: str, persistence: str, id_type: str) -> int:
    with psycopg.connect(url) as connection, connection.transaction(force_rollback=True):
        cursor = connection.execute(f"CREATE {persistence} TABLE items (id {id_type}, name text)")
        with cursor.copy("COPY items (name) FROM STDIN WHERE tableoid = 'items'::regclass") as copy:
            copy.write_row(["first"])
        return cursor.rowcount


@pytest.mark.parametrize("persistence", ["TEMPORARY", ""])
def test_condition_reads_tableoid(shared_cluster: Cluster, persistence: str) -> None:
    assert count_copied_rows(shared_cluster.get_postgres_url(), persistence, IDENTITY) == 1


def test_serial_column_control(shared_cluster: Cluster) -> None:
    assert count_copied_rows(shared_cluster.get_postgres_url(), "TEMPORARY", "serial") == 1


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert [count_copied_rows(url, persistence, IDENTITY) for persistence in ["TEMPORARY", ""]] == [1, 1]
