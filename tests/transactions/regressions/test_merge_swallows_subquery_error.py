"""A MERGE must fail if an uncorrelated subquery of its WHEN clauses fails."""

from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

# Two rows of `settings` have the name `min_stock`, so a scalar subquery for it must fail with 21000.
SCHEMA = """
    DROP TABLE IF EXISTS stock, settings;
    CREATE TABLE stock (sku int PRIMARY KEY, quantity int);
    CREATE TABLE settings (name text, value int);
    INSERT INTO stock VALUES (1, 10), (2, 20);
    INSERT INTO settings VALUES ('min_stock', 5), ('min_stock', 6)"""
MIN_STOCK = "(SELECT value FROM settings WHERE name = 'min_stock')"
CASES = {
    "condition": f"""
        MERGE INTO stock USING (VALUES (1, 100), (2, 200)) AS counted (sku, quantity) ON stock.sku = counted.sku
        WHEN MATCHED AND counted.quantity >= {MIN_STOCK} THEN UPDATE SET quantity = counted.quantity
        WHEN MATCHED THEN DELETE""",
    "join_condition": f"""
        MERGE INTO stock USING (VALUES (1, 100), (2, 200)) AS counted (sku, quantity)
        ON stock.sku = counted.sku AND counted.quantity + stock.quantity >= {MIN_STOCK}
        WHEN MATCHED THEN UPDATE SET quantity = counted.quantity
        WHEN NOT MATCHED BY SOURCE THEN DELETE""",
    "inserted_value": f"""
        MERGE INTO stock USING (VALUES (3), (4)) AS added (sku) ON stock.sku = added.sku
        WHEN NOT MATCHED THEN INSERT VALUES (added.sku, {MIN_STOCK})""",
}
EXPECTED = ("21000", [(1, 10), (2, 20)])


def run_merge(url: str, name: str) -> tuple[str | None, list[tuple[int, int]]]:
    """Returns the SQLSTATE or the tag of the MERGE, and the committed rows."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA.encode())
        try:
            outcome = connection.execute(CASES[name].encode()).statusmessage
        except psycopg.Error as error:
            outcome = error.sqlstate
        return outcome, connection.execute("SELECT * FROM stock ORDER BY sku").fetchall()


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


@pytest.mark.parametrize("name", CASES)
def test_merge_fails(shared_cluster: Cluster, name: str) -> None:
    assert run_merge(shared_cluster.get_postgres_url(), name) == EXPECTED


@pytest.mark.parametrize("name", CASES)
def test_stock_postgres_control(stock_url: str, name: str) -> None:
    assert run_merge(stock_url, name) == EXPECTED
