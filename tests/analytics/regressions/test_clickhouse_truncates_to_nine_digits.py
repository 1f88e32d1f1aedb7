"""ClickHouse must keep as many digits of a constant or a quotient as on plain Parquet, or be refused the column."""

import pytest

from harness import Cluster
from harness.parquet_control import attach_with_control
from harness.readers import RESCALING_SETTINGS, attach_engine

FILTER_QUERY = "SELECT id FROM {table} WHERE {rate} = '0.0000000001'"
QUERIES = [
    FILTER_QUERY,
    "SELECT id FROM {table} WHERE {rate} < '0.0000000001'",
    "SELECT {rate} / 3 FROM {table} WHERE id = 2",
]
WIDE_TYPES = {"plain_rates": "numeric", "wide_rates": "numeric(38,18)", "long_rates": "numeric(19,10)"}
NARROW_TYPES = {"coarse_rates": "numeric(38,9)", "short_rates": "numeric(18,10)"}


def create_tables(cluster: Cluster) -> Cluster:
    for table, rate_type in (WIDE_TYPES | NARROW_TYPES).items():
        cluster.query(f"CREATE TABLE {table} (id int, rate {rate_type}); INSERT INTO {table} VALUES (1, 0), (2, 1)")
    cluster.tier()
    return cluster


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return create_tables(start_shared_cluster(computes=1))


@pytest.mark.parametrize("table", WIDE_TYPES)
def test_wide_scale_is_refused(shared_cluster: Cluster, table: str) -> None:
    with attach_engine(shared_cluster, "clickhouse") as reader:
        for query in QUERIES:
            with pytest.raises(Exception, match=r"rate.* analytics\.allow_decimal_rescaling"):
                reader.execute_sql(query.format(table=reader.format_table_name(table), rate="rate"))
        assert sorted(reader.read_rows(f"{table}__partial")) == [(1,), (2,)]


def test_narrow_scale_equals_parquet(shared_cluster: Cluster) -> None:
    with attach_with_control(shared_cluster, "clickhouse", *NARROW_TYPES) as engine:
        for table in NARROW_TYPES:
            for query in QUERIES:
                engine.assert_equals_control(query.format(table=table, rate="rate"))
        engine.assert_dialect_differs(FILTER_QUERY.format(table="coarse_rates", rate="rate"))


def test_rescaled_column_equals_postgres_after_a_cast(start_cluster) -> None:
    cluster = create_tables(start_cluster(RESCALING_SETTINGS, computes=1))
    with attach_with_control(cluster, "clickhouse", "plain_rates") as engine:
        for query in QUERIES:
            engine.assert_equals_postgres(query.format(table="plain_rates", rate="rate::decimal(76,20)"))
