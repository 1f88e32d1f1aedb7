"""The query server applies a user-defined operator, or refuses the statement, also where it rewrites a comparison."""

from contextlib import suppress

import adbc_driver_manager
import pytest

from harness import Cluster

SCHEMA = """
CREATE FUNCTION is_equal_without_case(varchar, varchar) RETURNS boolean IMMUTABLE RETURN lower($1) = lower($2);
CREATE OPERATOR = (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = is_equal_without_case);
CREATE FUNCTION is_shorter(varchar, varchar) RETURNS boolean IMMUTABLE RETURN length($1) < length($2);
CREATE OPERATOR < (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = is_shorter);
CREATE DOMAIN rank AS int; CREATE FUNCTION is_always_true(rank, rank) RETURNS boolean IMMUTABLE RETURN true;
CREATE OPERATOR <> (LEFTARG = rank, RIGHTARG = rank, FUNCTION = is_always_true);
CREATE TABLE codes (id int PRIMARY KEY, code varchar, low varchar, high varchar, rank rank DEFAULT 1);
INSERT INTO codes VALUES (1, 'eur', 'aaaa', 'z'), (2, 'EUR', 'A', 'Z')"""


@pytest.fixture(scope="module")
def code_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    return shared_cluster


def check_count(cluster: Cluster, condition: str, expected_count: int) -> None:
    query = f"SELECT count(*) FROM codes WHERE {condition}"
    assert cluster.query(query) == [(expected_count,)]
    with suppress(adbc_driver_manager.NotSupportedError):
        assert cluster.query(query, "query-server") == [(expected_count,)]


def test_all_subquery(code_cluster: Cluster) -> None:
    check_count(code_cluster, "code = ALL (SELECT code FROM codes)", 2)


def test_not_between(code_cluster: Cluster) -> None:
    check_count(code_cluster, "code NOT BETWEEN low AND high", 1)


def test_not_in_list(code_cluster: Cluster) -> None:
    check_count(code_cluster, "rank NOT IN (rank, rank)", 2)


def test_plain_operators_control(code_cluster: Cluster) -> None:
    check_count(code_cluster, "code = ANY (SELECT code FROM codes WHERE id = 1)", 2)
    check_count(code_cluster, "code < low OR code > high", 1)
    check_count(code_cluster, "code::text = ALL (SELECT code::text FROM codes)", 0)
