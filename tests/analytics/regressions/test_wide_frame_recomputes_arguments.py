"""A window function's argument must be computed once for each row, not again for each batch that its frame spans."""

import re

import pytest

from harness import Cluster


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TABLE payments AS
           SELECT id, nullif(id % 97, 0)::numeric(12, 2) AS amount, (id % 13 / 4.0)::numeric AS fee,
                  md5(id::text) AS note
           FROM generate_series(1, 20000) AS id"""
    )
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.parametrize("call", ["sum(amount / 1.2)", "avg(amount * 7)", "max(upper(note))", "sum(id % 7)"])
def test_argument_is_computed_below_the_window(cluster: Cluster, call: str) -> None:
    sql = f"SELECT id, {call} OVER (ORDER BY id RANGE 9999 PRECEDING) FROM payments"
    plan = "\n".join(row[-1] for row in cluster.query(f"EXPLAIN {sql}", "query-server"))
    [window] = [line for line in plan.splitlines() if "WindowAggr" in line]
    assert "sort_key" in window
    assert not re.search(r"\b(id|amount|note)_", window), window


def test_results_match_postgres(cluster: Cluster) -> None:
    sql = """SELECT id, sum(amount / 1.2) OVER w, avg(fee) OVER w, sum(fee) OVER w, count(amount + 1) OVER w,
                    sum(id % 7) OVER w, lag(note || 'x', 9000, 'none') OVER w, first_value(amount * 2) OVER w
             FROM payments WINDOW w AS (ORDER BY id RANGE 9999 PRECEDING) ORDER BY id"""
    with cluster.connect_postgres(options="-c waterline.enable_offload=off") as connection:
        assert cluster.query(sql, "query-server") == connection.execute(sql).fetchall()
