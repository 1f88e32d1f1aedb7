"""The query server rejects a name in a LATERAL subquery that two earlier items of FROM have."""

import adbc_driver_manager
import psycopg
import pytest

from harness import Cluster

XFAIL_REASON = (
    "wrong answer: In a LATERAL subquery inside a join, the query server binds an ambiguous column name to the "
    "nearest table, where PostgreSQL gives 42702."
)
SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, amount int);
CREATE TABLE refunds (id int PRIMARY KEY, amount int);
INSERT INTO orders VALUES (1, 10);
INSERT INTO refunds VALUES (1, 20)"""
SUBQUERY = "LATERAL (SELECT amount AS total) AS totals"


@pytest.fixture(scope="module")
def orders_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    return shared_cluster


@pytest.mark.parametrize(
    "from_clause",
    [
        pytest.param(
            f"orders, refunds CROSS JOIN {SUBQUERY}", marks=pytest.mark.xfail(reason=XFAIL_REASON, strict=True)
        ),
        f"orders, refunds, {SUBQUERY}",
    ],
    ids=["nested", "control"],
)
def test_ambiguous_name_is_rejected(orders_cluster: Cluster, from_clause: str) -> None:
    query = f"SELECT total FROM {from_clause}"
    with pytest.raises(psycopg.errors.AmbiguousColumn):
        orders_cluster.query(query)
    with pytest.raises(adbc_driver_manager.ProgrammingError, match="ambiguous"):
        orders_cluster.query(query, "query-server")
