"""A stable function must find the rows of its statement's snapshot if the table has since got another primary key."""

import pytest

from harness import Cluster
from harness.blocked_statement import run_behind_lock
from harness.stock_postgres import run_stock_postgres

SCHEMA_SQL = """CREATE TABLE products (id int NOT NULL, code int NOT NULL, price int);
    INSERT INTO products SELECT id, 6 - id, 10 * id FROM generate_series(1, 5) AS id"""
ADD_KEY = "ALTER TABLE products ADD PRIMARY KEY (id)"
REPLACE_KEY = "ALTER TABLE products DROP CONSTRAINT products_pkey, ADD PRIMARY KEY (code)"
# The earlier DDL, the DDL during the wait, and a query whose result is 10.
CASES = {
    "added_key_equality": ("", ADD_KEY, "SELECT price FROM products WHERE id = 1"),
    "added_key_range": ("", ADD_KEY, "SELECT sum(price) FROM products WHERE id < 2"),
    "replaced_key_equality": (ADD_KEY, REPLACE_KEY, "SELECT price FROM products WHERE code = 5"),
    "replaced_key_order": (ADD_KEY, REPLACE_KEY, "SELECT price FROM products ORDER BY code DESC LIMIT 1"),
}


def query_behind_ddl(url: str, earlier_ddl: str, ddl: str, query: str) -> bytes | None:
    """Returns the result of `query` in a stable function that waits for `ddl`, or its SQLSTATE."""
    return run_behind_lock(
        url,
        setup_sql=f"""{SCHEMA_SQL}; {earlier_ddl};
            CREATE FUNCTION get_price() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN ({query}); END'""",
        lock_sql="LOCK TABLE products",
        statement="SELECT get_price()",
        holder_sql=ddl,
    )


def delete_orphans_behind_ddl(url: str, ddl: str) -> bytes | None:
    """Returns the remaining row count, or the SQLSTATE. Both reviews have a product."""
    return run_behind_lock(
        url,
        setup_sql=f"""{SCHEMA_SQL}; CREATE TABLE reviews (product_id int); INSERT INTO reviews VALUES (1), (2);
            CREATE FUNCTION has_product(product_id int) RETURNS boolean STABLE LANGUAGE plpgsql AS
                'BEGIN RETURN EXISTS (SELECT FROM products WHERE id = product_id); END'""",
        lock_sql="LOCK TABLE products",
        statement="DELETE FROM reviews WHERE NOT has_product(product_id); SELECT count(*) FROM reviews",
        holder_sql=ddl,
    )


def test_delete_of_orphans_keeps_referenced_rows(shared_cluster: Cluster) -> None:
    assert delete_orphans_behind_ddl(shared_cluster.get_postgres_url(), ADD_KEY) in (b"2", b"40001")


@pytest.mark.parametrize("case_name", CASES)
def test_function_finds_row_after_key_change(shared_cluster: Cluster, case_name: str) -> None:
    assert query_behind_ddl(shared_cluster.get_postgres_url(), *CASES[case_name]) in (b"10", b"40001")


@pytest.mark.parametrize("case_name", CASES)
def test_ddl_without_key_change_control(shared_cluster: Cluster, case_name: str) -> None:
    earlier_ddl, ddl, query = CASES[case_name]
    url = shared_cluster.get_postgres_url()
    assert query_behind_ddl(url, f"{earlier_ddl}; {ddl}", "CLUSTER products USING products_pkey", query) == b"10"


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for case in CASES.values():
            assert query_behind_ddl(url, *case) == b"10"
        assert delete_orphans_behind_ddl(url, ADD_KEY) == b"2"
