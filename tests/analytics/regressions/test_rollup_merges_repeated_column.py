"""Grouping sets whose keys are two output columns with the same expression."""

from collections import Counter
from contextlib import suppress

import pytest
from adbc_driver_manager import NotSupportedError

from harness import Cluster

XFAIL_REASON = "other: The query server refuses a grouping set with only one of two keys that are equal output columns."
REPEATED_COLUMN_QUERY = "SELECT {0} AS area, {0} AS site, sum(amount) FROM orders GROUP BY {1}"


@pytest.fixture(scope="module")
def orders_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("CREATE TABLE orders (id int PRIMARY KEY, region int, amount int)")
    shared_cluster.query("INSERT INTO orders VALUES (1, 1, 10), (2, 2, 20)")
    return shared_cluster


def assert_equal_rows(cluster: Cluster, sql: str) -> None:
    assert Counter(cluster.query(sql, "query-server")) == Counter(cluster.query(sql))


@pytest.mark.parametrize("key", ["region", "region + 1"])
@pytest.mark.parametrize(
    "clause",
    [
        "ROLLUP (area, site)",
        "CUBE (2, 1)",
        "ROLLUP (site, {})",
        "area, ROLLUP (site)",
        "DISTINCT GROUPING SETS (area, site)",
    ],
)
def test_repeated_column_gives_no_wrong_rows(orders_cluster: Cluster, key: str, clause: str) -> None:
    with suppress(NotSupportedError):
        assert_equal_rows(orders_cluster, REPEATED_COLUMN_QUERY.format(key, clause.format(key)))


@pytest.mark.xfail(reason=XFAIL_REASON, raises=NotSupportedError, strict=True)
def test_repeated_column_is_answered(orders_cluster: Cluster) -> None:
    assert_equal_rows(orders_cluster, REPEATED_COLUMN_QUERY.format("region", "ROLLUP (area, site)"))


@pytest.mark.parametrize("key", ["region", "region + 1"])
@pytest.mark.parametrize(
    "clause", ["area, site", "ROLLUP (area)", "ROLLUP (site)", "GROUPING SETS (area, 1, ({}), ())"]
)
def test_one_key_control(orders_cluster: Cluster, key: str, clause: str) -> None:
    assert_equal_rows(orders_cluster, REPEATED_COLUMN_QUERY.format(key, clause.format(key)))
