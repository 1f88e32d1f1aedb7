"""The query server must not return the NULL that stands for a virtual generated column as a subquery's value."""

from contextlib import suppress

import adbc_driver_manager
import pytest

from harness import Cluster

QUERIES = {"SELECT (SELECT * FROM {})::text": [("19",)], "SELECT count((SELECT * FROM {}))": [(1,)]}


def check_queries(cluster: Cluster, kind: str) -> None:
    table = f"{kind}_rates"
    cluster.query(f"CREATE TABLE {table} (rate int GENERATED ALWAYS AS (19) {kind})")
    cluster.query(f"INSERT INTO {table} DEFAULT VALUES")
    for template, expected in QUERIES.items():
        assert cluster.query(template.format(table)) == expected
        with suppress(adbc_driver_manager.NotSupportedError, adbc_driver_manager.ProgrammingError):
            assert cluster.query(template.format(table), "query-server") == expected
    assert cluster.query(f"SELECT EXISTS (SELECT * FROM {table})", "query-server") == [(True,)]


@pytest.mark.parametrize("kind", ["virtual", "stored"], ids=["virtual", "stored_control"])
def test_subquery_is_answered_or_refused(shared_cluster: Cluster, kind: str) -> None:
    check_queries(shared_cluster, kind)
