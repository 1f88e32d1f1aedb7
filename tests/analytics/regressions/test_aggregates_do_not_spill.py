"""Sorts and aggregates spill, so these statements must succeed with the default `memory_budget`."""

import pytest

from harness import Cluster

MEDIAN_ROW_COUNT = 12_000_000
DISTINCT_ROW_COUNT = 40_000_000
ORDERS = "(SELECT n::bigint AS id, -n::bigint AS customer_id FROM generate_series(1, {}) n) AS orders"
MEDIAN = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FROM " + ORDERS
DISTINCT_COUNTS = "SELECT count(DISTINCT id), count(DISTINCT customer_id) FROM " + ORDERS


@pytest.mark.parametrize(
    "sql, row_count", [(MEDIAN, MEDIAN_ROW_COUNT), (DISTINCT_COUNTS, DISTINCT_ROW_COUNT)], ids=["median", "distinct"]
)
def test_aggregate_larger_than_memory(shared_cluster: Cluster, sql: str, row_count: int) -> None:
    expected = ((row_count + 1) / 2,) if sql == MEDIAN else (row_count, row_count)
    assert shared_cluster.query(sql.format(row_count), "query-server") == [expected]


def test_small_aggregates_control(shared_cluster: Cluster) -> None:
    assert shared_cluster.query(MEDIAN.format(1000), "query-server") == [(500.5,)]
    assert shared_cluster.query(DISTINCT_COUNTS.format(1000), "query-server") == [(1000, 1000)]


def test_sort_with_a_limit_larger_than_memory(start_cluster) -> None:
    cluster = start_cluster({"query.memory_budget": "256MiB"})
    sql = """SELECT count(*), min(digest) FROM
             (SELECT repeat(md5(n::text), 4) AS digest FROM generate_series(1, 2000000) n ORDER BY 1 LIMIT 1500000)"""
    [(smallest,)] = cluster.query("SELECT min(md5(n::text)) FROM generate_series(1, 2000000) n")
    assert cluster.query(sql, "query-server") == [(1_500_000, smallest * 4)]
