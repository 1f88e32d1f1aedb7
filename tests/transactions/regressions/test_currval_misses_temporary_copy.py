"""`currval` and `lastval` must return the last identity value that COPY has generated."""

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres


def read_values_after_copy(url: str, persistence: str) -> tuple[int, ...]:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"CREATE {persistence} TABLE items (id int GENERATED ALWAYS AS IDENTITY, name text)")
        connection.execute("INSERT INTO items (name) VALUES ('first')")
        with connection.cursor().copy("COPY items (name) FROM STDIN") as copy:
            copy.write("second\nthird\n")
        return connection.execute("SELECT currval('items_id_seq'), lastval()").fetchall()[0]


def test_copy_into_temporary_table_sets_currval(cluster: Cluster) -> None:
    assert read_values_after_copy(cluster.get_postgres_url(), "TEMPORARY") == (3, 3)


def test_permanent_table_control(cluster: Cluster) -> None:
    assert read_values_after_copy(cluster.get_postgres_url(), "") == (3, 3)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert read_values_after_copy(url, "TEMPORARY") == (3, 3)
