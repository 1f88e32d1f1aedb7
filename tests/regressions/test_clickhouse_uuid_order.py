"""ClickHouse must order a `uuid` by its bytes, as PostgreSQL does. It compares the second half first."""

import pytest

from harness import Cluster
from harness.readers import attach_engine


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
def test_range_filter(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE events AS SELECT '00000001-0000-0000-0000-000000000000'::uuid AS id")
    shared_cluster.tier()
    sql = "SELECT count(*) FROM {} WHERE id > '00000000-0000-0000-0000-000000000001'"
    expected = shared_cluster.query(sql.format("events"))
    with attach_engine(shared_cluster, "clickhouse") as reader:
        assert reader.execute_sql(sql.format('waterline."public.events"')) == expected
