"""A CROSS JOIN on the query server must succeed whichever of its inputs exceeds `memory_budget`."""

LARGE_INPUT = "(SELECT md5(n::text) AS digest FROM generate_series(1, 5000000) AS n) AS large"
SMALL_INPUT = "(SELECT md5(n::text) AS digest FROM generate_series(1, 2) AS n) AS small"


def check_cross_join(start_cluster, left_input: str, right_input: str) -> None:
    cluster = start_cluster({"query.memory_budget": "256MiB"}, computes=1)
    sql = f"SELECT count(*), max(length(large.digest || small.digest)) FROM {left_input} CROSS JOIN {right_input}"
    assert cluster.query(sql, "query-server") == [(10_000_000, 64)]


def test_cross_join_with_a_large_left_input(start_cluster):
    check_cross_join(start_cluster, LARGE_INPUT, SMALL_INPUT)


def test_cross_join_with_a_large_right_input_control(start_cluster):
    check_cross_join(start_cluster, SMALL_INPUT, LARGE_INPUT)
