"""ANALYZE on another compute node must not hide the rows of a temporary inheritance child."""

import pytest

from harness import Cluster


def check_child_rows(cluster: Cluster, analyze_index: int) -> None:
    with cluster.connect_postgres(0) as connection:
        connection.execute("CREATE TABLE prices (amount int); INSERT INTO prices VALUES (1)")
        connection.execute("CREATE TEMPORARY TABLE draft_prices () INHERITS (prices)")
        connection.execute("INSERT INTO draft_prices VALUES (2)")
        assert connection.execute("TABLE prices ORDER BY 1").fetchall() == [(1,), (2,)]
        cluster.query("ANALYZE prices", compute_index=analyze_index)
        assert connection.execute("TABLE prices ORDER BY 1").fetchall() == [(1,), (2,)]


def test_remote_analyze_keeps_temporary_child(cluster: Cluster):
    check_child_rows(cluster, analyze_index=1)


def test_remote_analyze_keeps_temporary_child_control(cluster: Cluster):
    check_child_rows(cluster, analyze_index=0)
