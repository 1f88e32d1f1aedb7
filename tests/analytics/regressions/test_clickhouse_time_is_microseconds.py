"""ClickHouse reads Iceberg's `time` as an integer of microseconds, so the catalog must refuse it the column."""

import pytest

from harness import Cluster
from harness.readers import attach_engine


def test_time_column_is_refused_only_to_clickhouse(shared_cluster: Cluster) -> None:
    shared_cluster.query(
        """CREATE TABLE shifts (start_time time,
               start_seconds numeric(11,6) GENERATED ALWAYS AS (extract(epoch FROM start_time)) STORED);
           INSERT INTO shifts VALUES ('11:00'), ('12:00:00.5'), ('13:00')"""
    )
    shared_cluster.tier()
    sql = "SELECT start_seconds FROM shifts WHERE start_time > '12:00:00'::time ORDER BY 1"
    expected = shared_cluster.query(sql)
    with attach_engine(shared_cluster, "clickhouse") as reader:
        with pytest.raises(Exception, match=r"start_time.* integer of microseconds"):
            reader.read_rows("shifts", "start_time > '12:00:00'::time")
        assert sorted(reader.read_rows("shifts__partial", "start_seconds > 12 * 3600")) == expected
    assert shared_cluster.query(sql, "duckdb") == expected
