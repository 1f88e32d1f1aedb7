"""An offloaded SELECT DISTINCT compared the operands of some expressions in place of their results."""

from collections import Counter

import pytest

from harness import Cluster
from harness.offload import fetch_offloaded


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("CREATE TABLE sales (id, amount) AS VALUES (1, 1.0), (2, 1.00), (3, NULL), (4, NULL)")
    return shared_cluster


@pytest.mark.parametrize(
    "expression",
    [
        "id IS NULL",
        "(id > 0 OR id IS NULL) IS TRUE",
        "id IN (1, 2)",
        "id IS DISTINCT FROM 1",
        "least(id, 2)",
        "nullif(id, id)",
        "amount::text",
    ],
)
def test_distinct_compares_results(cluster: Cluster, expression: str) -> None:
    sql = f"SELECT DISTINCT {expression} FROM sales"
    with cluster.connect_postgres() as connection:
        expected_rows = connection.execute(sql).fetchall()
        connection.execute("SET waterline.offload_min_rows = 0")
        assert Counter(fetch_offloaded(cluster, connection, sql)) == Counter(expected_rows)
