"""ClickHouse must compare a `time` column with a time. It reads the column as a number of microseconds."""

import pytest

from harness import Cluster
from harness.readers import attach_engine


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
def test_comparison_with_time_constant(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE shifts AS SELECT unnest('{11:00, 12:00:00.5, 13:00}'::time[]) AS start_time")
    shared_cluster.tier()
    sql = "SELECT count(*) FROM {} WHERE start_time > '12:00:00'::time"
    expected = shared_cluster.query(sql.format("shifts"))
    with attach_engine(shared_cluster, "clickhouse") as reader:
        assert reader.execute_sql(sql.format('waterline."public.shifts"')) == expected
