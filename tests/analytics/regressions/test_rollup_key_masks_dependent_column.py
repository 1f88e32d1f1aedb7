"""The query server takes a part of `coalesce` for a key of a grouping set, and so replaces a value by the default."""

from collections import Counter

import pytest

from harness import Cluster

SETUP = """
CREATE TABLE regions (id int PRIMARY KEY, manager text);
INSERT INTO regions VALUES (0, 'Ada'), (1, NULL);
CREATE TABLE orders (id bigint PRIMARY KEY, region int);
INSERT INTO orders SELECT n, n % 2 FROM generate_series(1, 200000) n;
ANALYZE orders, regions
"""
# The primary key determines `manager` in every grouping set.
REPORT = """
SELECT regions.id, coalesce(manager, 'vacant'), count(*) FROM orders JOIN regions ON regions.id = region
GROUP BY regions.id, ROLLUP ({key})
"""
EXPECTED_COUNTS = {(0, "Ada", 100_000): 2, (1, "vacant", 100_000): 2}


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SETUP)
    return shared_cluster


def test_subtotal_keeps_the_dependent_column(cluster: Cluster) -> None:
    assert Counter(cluster.query(REPORT.format(key="manager IS NOT NULL"))) == EXPECTED_COUNTS


def test_other_key_control(cluster: Cluster) -> None:
    assert Counter(cluster.query(REPORT.format(key="manager IS NULL"))) == EXPECTED_COUNTS


def test_without_offload_control(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.enable_offload = off")
        assert Counter(connection.execute(REPORT.format(key="manager IS NOT NULL")).fetchall()) == EXPECTED_COUNTS


@pytest.mark.parametrize(
    "sql",
    [
        REPORT.format(key="manager IS NOT NULL"),
        "SELECT id, manager FROM regions GROUP BY id, ROLLUP (manager::varchar::text)",
        "SELECT coalesce(id + region, -1), count(*) FROM orders WHERE id < 4"
        " GROUP BY id + region, ROLLUP (id + region IS NOT NULL)",
        "SELECT id + region + (2 - 1) FROM orders WHERE id < 4 GROUP BY id + region, ROLLUP (id + region + 1)",
    ],
)
def test_expression_is_not_taken_for_a_derived_key(cluster: Cluster, sql: str) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 0")
        actual_rows = connection.execute(sql).fetchall()
        connection.execute("SET waterline.enable_offload = off")
        assert Counter(actual_rows) == Counter(connection.execute(sql).fetchall())
    with pytest.raises(Exception, match="a key that is computed from the others"):
        cluster.query(sql, "query-server")
