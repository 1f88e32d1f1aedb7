"""With an implicit cast of an enum to text, PostgreSQL compares the enum with a literal as text."""

import adbc_driver_manager
import pytest

from harness import Cluster

SETUP = """
CREATE TYPE {0}_priority AS ENUM ('low', 'normal', 'high');
CREATE TABLE {0}_tickets (id int PRIMARY KEY, priority {0}_priority);
INSERT INTO {0}_tickets VALUES (1, 'low'), (2, 'normal'), (3, 'high');
CREATE CAST ({0}_priority AS text) WITH INOUT AS {0}
"""


def check_comparison(cluster: Cluster, cast_context: str, expected_ids: list[int]) -> None:
    cluster.query(SETUP.format(cast_context))
    sql = f"SELECT id FROM {cast_context}_tickets WHERE priority >= 'normal' ORDER BY id"
    expected_rows = [(ticket_id,) for ticket_id in expected_ids]
    assert cluster.query(sql) == expected_rows
    try:
        assert cluster.query(sql, "query-server") == expected_rows
    except adbc_driver_manager.NotSupportedError:
        assert cast_context == "implicit"


def test_implicit_cast_is_applied_or_refused(shared_cluster: Cluster) -> None:
    check_comparison(shared_cluster, "implicit", [2])


def test_assignment_cast_control(shared_cluster: Cluster) -> None:
    check_comparison(shared_cluster, "assignment", [2, 3])


def test_only_affected_calls_are_refused(shared_cluster: Cluster) -> None:
    shared_cluster.query(SETUP.replace("AS {0}\n", "AS IMPLICIT").format("other"))
    for expression in (
        "priority = 'low'",
        "priority IN ('low')",
        "priority BETWEEN 'low' AND 'normal'",
        "max(priority)",
    ):
        with pytest.raises(adbc_driver_manager.NotSupportedError, match="user-defined"):
            shared_cluster.query(f"SELECT {expression} FROM other_tickets", "query-server")
    sql = "SELECT count(priority) FROM other_tickets WHERE priority::text >= 'normal'"
    assert shared_cluster.query(sql, "query-server") == [(1,)]
