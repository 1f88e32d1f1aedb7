"""A Polars filter that compares a `uuid` column with its text form must give PostgreSQL's rows, or fail."""

import uuid

import polars
import pytest

from harness import Cluster
from harness.readers import execute_python_settings

ORDER_ID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"


@pytest.fixture(scope="module")
def refunds(start_shared_cluster) -> polars.LazyFrame:
    cluster: Cluster = start_shared_cluster(computes=1)
    cluster.query(f"CREATE TABLE refunds AS SELECT '{ORDER_ID}'::uuid AS order_id, 1999 AS cents")
    cluster.tier()
    assert cluster.query(f"SELECT cents FROM refunds WHERE order_id = '{ORDER_ID}'") == [(1999,)]
    scan_table = execute_python_settings(cluster.run_command("connect", "polars"))["scan_table"]
    return scan_table("public.refunds")


@pytest.mark.xfail(reason="known issue", strict=True, raises=polars.exceptions.InvalidOperationError)
def test_text_constant(refunds: polars.LazyFrame) -> None:
    assert refunds.sql(f"SELECT cents FROM self WHERE order_id = '{ORDER_ID}'").collect().rows() == [(1999,)]


@pytest.mark.parametrize(
    "sql",
    [
        *(f"SELECT cents FROM self WHERE order_id {operator} $1" for operator in ("=", "<>", ">=", "IS DISTINCT FROM")),
        "SELECT cents FROM self WHERE $1 < order_id",
        "SELECT cents FROM self WHERE order_id = $1::uuid",
        "SELECT cents FROM self WHERE order_id BETWEEN $1 AND $1",
        "SELECT sum(CASE WHEN order_id = $1 THEN cents END) FROM self",
        "SELECT * FROM (SELECT order_id AS id FROM self LIMIT 5) AS recent WHERE id = $1",
        "SELECT a.cents FROM self AS a JOIN self AS b ON a.cents = b.cents WHERE b.order_id = $1",
    ],
)
def test_comparison_with_text_is_refused(refunds: polars.LazyFrame, sql: str) -> None:
    with pytest.raises(polars.exceptions.InvalidOperationError, match=r"uuid column '(order_)?id'.*uuid\.UUID"):
        refunds.sql(sql.replace("$1", f"'{ORDER_ID}'")).collect()


def test_each_execution_method_refuses(refunds: polars.LazyFrame, tmp_path) -> None:
    selected = refunds.filter(order_id=ORDER_ID)
    for execute_query in (
        lambda: polars.collect_all(iter([refunds, selected])),
        lambda: list(selected.collect_batches()),
        lambda: selected.sink_parquet(tmp_path / "refunds.parquet"),
        lambda: refunds.collect().filter(order_id=ORDER_ID),
        refunds.rename({"order_id": "id"}).filter(id=ORDER_ID).collect,
    ):
        with pytest.raises(polars.exceptions.InvalidOperationError, match="uuid column"):
            execute_query()


def test_other_comparisons_control(refunds: polars.LazyFrame, tmp_path) -> None:
    selected = refunds.with_columns(message_key=polars.lit(ORDER_ID.encode())).sql(
        f"SELECT cents FROM self WHERE message_key = '{ORDER_ID}' AND order_id = x'{uuid.UUID(ORDER_ID).hex}'"
    )
    selected.sink_parquet(tmp_path / "refunds.parquet")
    frames = polars.collect_all(iter([selected, polars.scan_parquet(tmp_path / "refunds.parquet")]))
    assert [frame.rows() for frame in frames] == [[(1999,)]] * 2


def test_binary_constant_control(refunds: polars.LazyFrame) -> None:
    condition = polars.col("order_id") == uuid.UUID(ORDER_ID).bytes
    assert refunds.filter(condition).select("cents").collect().rows() == [(1999,)]
