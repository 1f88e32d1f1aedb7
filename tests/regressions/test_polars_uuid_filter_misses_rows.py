"""A Polars filter that compares a `uuid` column with its text form must give PostgreSQL's rows, or fail."""

import uuid

import polars
import pytest

from harness import Cluster
from harness.readers import execute_python_settings

ORDER_ID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
KNOWN_ISSUE = pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def refunds(start_shared_cluster) -> polars.LazyFrame:
    cluster: Cluster = start_shared_cluster(computes=1)
    cluster.query(
        f"CREATE TABLE refunds AS SELECT '{ORDER_ID}'::uuid AS order_id, 1999 AS cents, date '2024-01-01' AS paid_on"
    )
    cluster.tier()
    assert cluster.query(f"SELECT cents FROM refunds WHERE order_id = '{ORDER_ID}'") == [(1999,)]
    scan_table = execute_python_settings(cluster.run_command("connect", "polars"))["scan_table"]
    return scan_table("public.refunds")


@KNOWN_ISSUE
def test_text_constant(refunds: polars.LazyFrame) -> None:
    assert refunds.sql(f"SELECT cents FROM self WHERE order_id = '{ORDER_ID}'").collect().rows() == [(1999,)]


@pytest.mark.parametrize(
    "constant", [pytest.param(f"'{ORDER_ID}'", marks=KNOWN_ISSUE), f"x'{uuid.UUID(ORDER_ID).hex}'"]
)
def test_having(refunds: polars.LazyFrame, constant: str) -> None:
    sql = f"SELECT order_id AS id, sum(cents) AS total FROM self GROUP BY order_id HAVING order_id = {constant}"
    assert refunds.sql(sql).collect().height == 1


@KNOWN_ISSUE
def test_join_suffix(refunds: polars.LazyFrame) -> None:
    assert refunds.join(refunds, on="cents", suffix="_other").filter(order_id_other=ORDER_ID).collect().height == 1


def test_plan_that_cannot_be_formatted(refunds: polars.LazyFrame) -> None:
    max_date = polars.lit(2**31 - 1, dtype=polars.Date)
    assert refunds.collect().filter(polars.col("paid_on") < max_date).height == 1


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
