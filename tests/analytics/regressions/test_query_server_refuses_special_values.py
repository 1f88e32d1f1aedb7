"""The query server must read every stored value, since the catalog refuses the tables that have these."""

import pytest

from harness import Cluster


def check_value(cluster: Cluster, column_type: str, value: str) -> None:
    cluster.query(f"DROP TABLE IF EXISTS samples; CREATE TABLE samples AS SELECT '{value}'::{column_type} AS sample")
    assert cluster.query("SELECT sample::text FROM samples", "query-server") == [(value,)]


@pytest.mark.xfail(
    strict=True,
    reason="other: The query server refuses NaN in a numeric(p,s) column, and a timestamp after 294247-01-10.",
)
@pytest.mark.parametrize("column_type, value", [("numeric(6,2)", "NaN"), ("timestamp", "294270-01-01 00:00:00")])
def test_special_value_is_read(shared_cluster: Cluster, column_type: str, value: str):
    check_value(shared_cluster, column_type, value)


@pytest.mark.parametrize("column_type, value", [("numeric", "NaN"), ("timestamp", "infinity")])
def test_special_value_is_read_control(shared_cluster: Cluster, column_type: str, value: str):
    check_value(shared_cluster, column_type, value)
