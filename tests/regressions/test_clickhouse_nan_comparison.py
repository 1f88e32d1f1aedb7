"""A ClickHouse filter must treat a float's NaN as greater than every number, as PostgreSQL does."""

import pytest

from harness import Cluster
from harness.readers import attach_engine


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
def test_nan_is_greater_than_number(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE readings AS SELECT 1 AS id, 'NaN'::float8 AS reading")
    shared_cluster.tier()
    expected = shared_cluster.query("SELECT id FROM readings WHERE reading > 2")
    with attach_engine(shared_cluster, "clickhouse") as reader:
        assert reader.execute_sql('SELECT id FROM waterline."public.readings" WHERE reading > 2') == expected
