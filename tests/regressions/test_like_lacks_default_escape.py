"""In a LIKE pattern, a backslash must escape the next character in every engine, as in PostgreSQL."""

import pytest

from harness import Cluster


def check_match(cluster: Cluster, clause: str) -> None:
    cluster.query("CREATE TABLE IF NOT EXISTS coupons AS SELECT 'new_year' AS code")
    cluster.tier()
    sql = rf"SELECT code FROM coupons WHERE code LIKE 'new\_%' {clause}"
    assert cluster.query(sql, "duckdb") == cluster.query(sql) == [("new_year",)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_default_escape(shared_cluster: Cluster) -> None:
    check_match(shared_cluster, "")


def test_explicit_escape_control(shared_cluster: Cluster) -> None:
    check_match(shared_cluster, r"ESCAPE '\'")
