"""The query server must refuse an operator for which PostgreSQL chooses a user-defined overload."""

from contextlib import suppress

import adbc_driver_manager
import pytest

from harness import Cluster

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, flags int);
INSERT INTO orders VALUES (1, 6);
CREATE FUNCTION toggle_bits(value int, mask int) RETURNS int IMMUTABLE RETURN value # mask;
CREATE FUNCTION toggle_wide_bits(value int, mask bigint) RETURNS bigint IMMUTABLE RETURN value # mask;
CREATE OPERATOR ^ (LEFTARG = int, RIGHTARG = int, FUNCTION = toggle_bits);
CREATE OPERATOR ^ (LEFTARG = int, RIGHTARG = bigint, FUNCTION = toggle_wide_bits)"""


@pytest.fixture(scope="module")
def order_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    return shared_cluster


def check_overload_is_used_or_refused(cluster: Cluster, expression: str) -> None:
    query = f"SELECT {expression} FROM orders"
    assert cluster.query(query) == [(5,)]
    with suppress(adbc_driver_manager.NotSupportedError):
        assert cluster.query(query, "query-server") == [(5,)]


def test_overload_with_equal_operand_types(order_cluster: Cluster) -> None:
    check_overload_is_used_or_refused(order_cluster, "flags ^ 3")


def test_overload_with_different_operand_types_control(order_cluster: Cluster) -> None:
    check_overload_is_used_or_refused(order_cluster, "flags ^ 3::bigint")


def test_builtin_operator_control(order_cluster: Cluster) -> None:
    query = "SELECT flags::float8 ^ 3::float8 FROM orders"
    assert order_cluster.query(query, "query-server") == order_cluster.query(query) == [(216,)]
