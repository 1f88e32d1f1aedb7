"""The query server rejects a name in a LATERAL subquery that two earlier items of FROM have."""

import adbc_driver_manager
import psycopg
import pytest

from harness import Cluster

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
        f"orders, refunds CROSS JOIN {SUBQUERY}",
        f"orders, refunds LEFT JOIN {SUBQUERY} ON true",
        f"orders JOIN (refunds CROSS JOIN {SUBQUERY}) ON true",
        f"orders, (refunds CROSS JOIN {SUBQUERY}) CROSS JOIN (SELECT 1) AS one",
        f"orders, (SELECT 1) AS one CROSS JOIN (refunds CROSS JOIN {SUBQUERY})",
        "orders AS sales, (refunds AS sales CROSS JOIN LATERAL (SELECT sales.amount AS total) AS totals) AS joined",
        "orders, refunds CROSS JOIN generate_series(1, amount) AS total",
        f"orders, refunds, {SUBQUERY}",
    ],
    ids=["nested", "left", "right_input", "left_input", "deep", "table_name", "function", "control"],
)
def test_ambiguous_name_is_rejected(orders_cluster: Cluster, from_clause: str) -> None:
    query = f"SELECT total FROM {from_clause}"
    with pytest.raises((psycopg.errors.AmbiguousColumn, psycopg.errors.AmbiguousAlias)):
        orders_cluster.query(query)
    with pytest.raises(adbc_driver_manager.ProgrammingError, match="ambiguous"):
        orders_cluster.query(query, "query-server")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT total FROM orders, refunds CROSS JOIN LATERAL (SELECT refunds.amount AS total) AS totals",
        "SELECT total FROM orders, refunds JOIN LATERAL (SELECT 20 AS total) AS totals ON amount = total",
        "SELECT total FROM orders, refunds JOIN generate_series(19, 21) AS total ON amount = total",
        "SELECT total FROM orders, refunds CROSS JOIN LATERAL (SELECT amount AS total FROM refunds) AS totals",
        f"SELECT (SELECT max(total) FROM refunds CROSS JOIN {SUBQUERY}) FROM orders",
    ],
    ids=["qualified", "lateral_condition", "function_condition", "own_table", "outer_query"],
)
def test_unambiguous_name_is_resolved(orders_cluster: Cluster, query: str) -> None:
    assert orders_cluster.query(query, "query-server") == orders_cluster.query(query) == [(20,)]
