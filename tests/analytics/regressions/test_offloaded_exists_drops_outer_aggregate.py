"""An offloaded query loses its aggregation if its only aggregate is in the select list of an EXISTS subquery."""

import pytest

from harness import Cluster

SETUP = """
CREATE TABLE orders (id bigint PRIMARY KEY, amount int);
INSERT INTO orders SELECT n, 1 FROM generate_series(1, 200000) n;
CREATE TABLE regions (id int PRIMARY KEY);
INSERT INTO regions VALUES (1), (2), (3);
ANALYZE orders, regions
"""
# The aggregate reads only columns of `regions`, so it belongs to the outer query, which therefore has one row.
QUERY = "SELECT EXISTS (SELECT count(regions.id) FROM orders WHERE amount < 0) FROM regions"


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SETUP)
    return shared_cluster


def test_outer_aggregate_gives_one_row(cluster: Cluster) -> None:
    assert cluster.query(QUERY) == [(False,)]


def test_outer_aggregate_without_offload_control(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.enable_offload = off")
        assert connection.execute(QUERY).fetchall() == [(False,)]


@pytest.mark.parametrize(
    "expression",
    [
        "EXISTS (SELECT FROM orders WHERE amount < 0 WINDOW unused AS (ORDER BY count(regions.id)))",
        "(SELECT max(amount) FROM (SELECT amount, count(regions.id) FROM orders) AS rows)",
    ],
)
def test_outer_aggregate_in_another_omitted_expression(cluster: Cluster, expression: str) -> None:
    assert len(cluster.query(f"SELECT {expression} FROM regions")) == 1
