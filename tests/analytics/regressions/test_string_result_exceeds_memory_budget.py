"""A statement that builds more text than the query server's `memory_budget` holds must not take it past that budget."""

import pytest

from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib

FUNCTION = "SELECT sum(length(repeat(body, 1000))) FROM orders"
AGGREGATE = "SELECT length(string_agg(body, '')) FROM orders GROUP BY id % 3"


def check_peak_memory(start_cluster, sql: str, body_bytes: int) -> None:
    cluster = start_cluster({"query.memory_budget": "512MiB"}, computes=1)
    cluster.query("CREATE TABLE orders AS SELECT generate_series(1, 9000) AS id")
    cluster.tier()
    cluster.query(f"ALTER TABLE orders ADD body text DEFAULT '{'x' * body_bytes}'")
    cluster.tier()
    try:
        assert cluster.query(sql, "query-server")
    except Exception as error:
        assert sql == AGGREGATE and "ResourceExhausted" in str(error)
    assert get_peak_mib(cluster, "query-0") <= 512


@pytest.mark.parametrize("sql, body_bytes", [(FUNCTION, 100), (AGGREGATE, 100_000)])
def test_wide_result_fits_the_budget(start_cluster, sql: str, body_bytes: int) -> None:
    check_peak_memory(start_cluster, sql, body_bytes)


@pytest.mark.parametrize("sql", [FUNCTION, AGGREGATE])
def test_narrow_result_fits_the_budget_control(start_cluster, sql: str) -> None:
    check_peak_memory(start_cluster, sql, 1)
