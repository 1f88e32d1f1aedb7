"""`waterline load` must store the INT96 timestamps of a Parquet file exactly. Spark, Hive and Impala write those."""

import datetime

import duckdb
import pyarrow
import pyarrow.parquet
import pytest

from harness import Cluster

# The usual bounds of an open validity interval, and an ordinary value.
TIMESTAMPS = [datetime.datetime(1, 1, 1), datetime.datetime(2024, 2, 29, 1, 2, 3), datetime.datetime(9999, 12, 31)]


@pytest.fixture(scope="module")
def load_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(log_nodes=1, page_servers=1, computes=1)


def load_timestamps(cluster: Cluster, table: str, path, uses_int96: bool) -> list[datetime.datetime]:
    rows = pyarrow.table({"valid_to": pyarrow.array(TIMESTAMPS, pyarrow.timestamp("us"))})
    # Like Spark's, the file has no embedded Arrow schema.
    pyarrow.parquet.write_table(rows, path, use_deprecated_int96_timestamps=uses_int96, store_schema=False)
    with duckdb.connect() as reader:
        assert [value for (value,) in reader.execute("FROM read_parquet(?)", [str(path)]).fetchall()] == TIMESTAMPS
    cluster.query(f"CREATE TABLE {table} (valid_to timestamp)")
    cluster.run_command("load", table, path)
    with cluster.connect_postgres() as connection:
        return [value for (value,) in connection.execute(f"SELECT valid_to FROM {table} ORDER BY 1")]


def test_int96_timestamps_are_unchanged(load_cluster, tmp_path):
    assert load_timestamps(load_cluster, "prices", tmp_path / "rows.parquet", uses_int96=True) == TIMESTAMPS


def test_int64_timestamps_are_unchanged_control(load_cluster, tmp_path):
    assert load_timestamps(load_cluster, "control_prices", tmp_path / "rows.parquet", uses_int96=False) == TIMESTAMPS


@pytest.mark.parametrize("has_arrow_schema, expected_hour", [(False, 12), (True, 17)])
def test_int96_is_an_instant_unless_its_arrow_type_has_no_zone(load_cluster, tmp_path, has_arrow_schema, expected_hour):
    table, path = f"events_{expected_hour}", tmp_path / "rows.parquet"
    rows = pyarrow.table({"time": [datetime.datetime(2024, 1, 1, 12)]})
    pyarrow.parquet.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=has_arrow_schema)
    load_cluster.query(
        f"""CREATE ROLE {table}; ALTER ROLE {table} SET timezone = 'America/New_York';
        CREATE TABLE {table} (time timestamptz); ALTER TABLE {table} OWNER TO {table}"""
    )
    load_cluster.run_command("load", table, path)
    assert load_cluster.query(f"SELECT time::text FROM {table}") == [(f"2024-01-01 {expected_hour}:00:00+00",)]
