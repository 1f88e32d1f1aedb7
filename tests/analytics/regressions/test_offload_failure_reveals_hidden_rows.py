"""A condition failed on a row that a policy hides, and EXPLAIN ANALYZE showed that the query server had failed."""

import pytest

from harness import Cluster
from harness.offload import fetch_offloaded

IS_VISIBLE = "region IN (SELECT region FROM memberships WHERE member = current_user)"


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(f"""
        CREATE ROLE analyst;
        CREATE TABLE sales (region, amount) AS VALUES (1, 10), (1, 20), (2, 30);
        CREATE TABLE memberships (member, region) AS VALUES ('analyst', 1);
        ALTER TABLE sales ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON sales USING ({IS_VISIBLE});
        CREATE VIEW own_sales WITH (security_barrier) AS SELECT * FROM sales WHERE {IS_VISIBLE} ORDER BY amount;
        GRANT SELECT ON sales, own_sales, memberships TO analyst""")
    return shared_cluster


@pytest.mark.parametrize("relation", ["sales", "own_sales"])
@pytest.mark.parametrize(
    "template",
    [
        "SELECT amount FROM {} WHERE 100 / (amount - 30) = -5",
        "SELECT amount FROM (SELECT amount, 100 / (amount - 30) AS ratio FROM {}) WHERE ratio = -5",
        "SELECT amount FROM {} GROUP BY amount HAVING 100 / (amount - 30) = -5",
        "SELECT -min(100 / (amount - 30)) FROM {} WHERE amount > 0",
    ],
)
def test_hidden_row_causes_no_fallback(cluster: Cluster, relation: str, template: str) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 0; SET ROLE analyst")
        assert fetch_offloaded(cluster, connection, template.format(relation)) == [(10,)]
