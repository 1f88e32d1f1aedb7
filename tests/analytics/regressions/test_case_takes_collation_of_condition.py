"""A CASE has the collation of its results. The query server must order by that collation, or refuse the statement."""

import pytest
from adbc_driver_manager import NotSupportedError

from harness import Cluster
from harness.engines import Row

SCHEMA = """
CREATE TABLE products (id int PRIMARY KEY, sku text COLLATE "C", code text);
INSERT INTO products VALUES (1, 'E-1', 'E-1'), (2, 'G-1', 'G-1')"""
QUERY = "SELECT CASE WHEN {} LIKE 'E-%' THEN 'eBooks' ELSE 'Garden' END AS category FROM products ORDER BY 1 LIMIT 1"


@pytest.fixture(scope="module")
def product_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("CREATE DATABASE shop TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")
    for database in ("shop", "postgres"):
        shared_cluster.run_psql("-c", SCHEMA, database=database)
    return shared_cluster


def fetch_unless_refused(cluster: Cluster, database: str, query: str) -> list[Row] | None:
    with cluster.connect_query_server(database) as connection, connection.cursor() as cursor:
        try:
            return list(cursor.execute(query).fetchall())
        except NotSupportedError:
            return None


def check_first_category(cluster: Cluster, database: str, column: str, expected: str) -> None:
    query = QUERY.format(column)
    with cluster.connect_postgres(database=database) as connection:
        assert connection.execute(query).fetchall() == [(expected,)]
    assert fetch_unless_refused(cluster, database, query) in ([(expected,)], None)


def test_condition_does_not_determine_collation(product_cluster: Cluster) -> None:
    check_first_category(product_cluster, "shop", "sku", "eBooks")


def test_condition_in_database_collation_control(product_cluster: Cluster) -> None:
    check_first_category(product_cluster, "shop", "code", "eBooks")


def test_database_with_byte_order_control(product_cluster: Cluster) -> None:
    check_first_category(product_cluster, "postgres", "sku", "Garden")
