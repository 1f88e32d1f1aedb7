"""A sort that exceeds the query server's memory must spill."""

import pytest

from harness import Cluster

ROW_COUNT = 1_500_000
RANKING = "SELECT count(position) FROM (SELECT rank() OVER (ORDER BY repeat(digest, {})) AS position FROM events) AS r"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster({"query.memory_budget": "512MiB"}, computes=1)
    cluster.query(
        f"""CREATE TABLE events AS SELECT n AS id, md5((n % 700001)::text) AS digest
            FROM generate_series(1, {ROW_COUNT}) AS n"""
    )
    cluster.tier()
    return cluster


@pytest.mark.parametrize("repeat_count", [6, 10, 16])
def test_sort_by_long_key_spills(cluster: Cluster, repeat_count: int) -> None:
    for _ in range(3):
        assert cluster.query(RANKING.format(repeat_count), "query-server") == [(ROW_COUNT,)]


def test_sort_with_an_offset_spills(cluster: Cluster) -> None:
    sql = f"SELECT id FROM events ORDER BY {{}}, id OFFSET {ROW_COUNT - 3}"
    assert cluster.query(sql.format("repeat(digest, 16)"), "query-server") == cluster.query(sql.format("digest"))


def test_sort_by_short_key_control(cluster: Cluster) -> None:
    assert cluster.query(RANKING.format(1), "query-server") == [(ROW_COUNT,)]
