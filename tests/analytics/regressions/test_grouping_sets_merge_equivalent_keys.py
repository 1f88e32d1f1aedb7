"""Expressions that PostgreSQL distinguishes became one grouping key or one result column on the query server."""

from collections import Counter

import pytest

from harness import Cluster
from harness.offload import fetch_offloaded


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""
        CREATE DOMAIN quantity AS int;
        CREATE TABLE sales (id int, units quantity, amount numeric(6,2), city text, sold_on date);
        INSERT INTO sales VALUES (1, 5, 1.5, 'Oslo', '2024-01-02'), (2, 6, 2.5, 'Paris', '2025-03-04')""")
    return shared_cluster


@pytest.mark.parametrize(
    "keys",
    [
        "amount, amount::numeric",
        "id, +id",
        "length(city), char_length(city)",
        "id IN (1, 3), id = 1 OR id = 3",
        "id + 2, id + (1 + 1)",
        "CASE id WHEN 1 THEN 1 END, CASE WHEN id = 1 THEN 1 END",
        "units, units::int",
    ],
)
def test_equivalent_keys_are_null_separately(cluster: Cluster, keys: str) -> None:
    sql = f"SELECT {keys}, count(*) FROM sales GROUP BY GROUPING SETS ({keys})"
    with cluster.connect_postgres() as connection:
        expected_rows = connection.execute(sql).fetchall()
        connection.execute("SET waterline.offload_min_rows = 0")
        assert Counter(connection.execute(sql).fetchall()) == Counter(expected_rows)


def test_query_server_refuses_equivalent_keys(cluster: Cluster) -> None:
    with pytest.raises(Exception, match="a key that is computed from the others"):
        cluster.query("SELECT amount FROM sales GROUP BY ROLLUP (amount, amount::numeric)", "query-server")


def test_query_server_refuses_equivalent_target_references(cluster: Cluster) -> None:
    with pytest.raises(Exception, match="a key that is computed from the others"):
        cluster.query("SELECT amount, amount::numeric FROM sales GROUP BY ROLLUP (1, 2)", "query-server")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT DISTINCT units, units::int FROM sales",
        "SELECT extract(year FROM sold_on), extract(month FROM sold_on), count(*) FROM sales GROUP BY ROLLUP (1, 2)",
        "SELECT id IN (1, 3), city, count(*) FROM sales GROUP BY GROUPING SETS ((1, 2), (1))",
        "SELECT id + 1, city, count(*) FROM sales GROUP BY GROUPING SETS ((id + 1, city), (id + 1), (sales.city))",
        "SELECT a, b, count(*) FROM (SELECT id AS a, id AS b FROM sales) GROUP BY CUBE (a, b)",
    ],
)
def test_similar_expressions_are_offloaded(cluster: Cluster, sql: str) -> None:
    with cluster.connect_postgres() as connection:
        expected_rows = connection.execute(sql).fetchall()
        connection.execute("SET waterline.offload_min_rows = 0")
        assert Counter(fetch_offloaded(cluster, connection, sql)) == Counter(expected_rows)
