"""Polars must match or refuse a comparison of a plain `uuid` column with text, and run the plans that have none."""

import uuid

import polars
import pytest

from harness import Cluster
from harness.readers import execute_python_settings

ORDER_ID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
TOTALS = "SELECT order_id AS id, sum(cents) AS total FROM self GROUP BY order_id HAVING order_id = {}"


@pytest.fixture(scope="module")
def refunds(shared_cluster: Cluster) -> polars.LazyFrame:
    shared_cluster.query(
        f"CREATE TABLE refunds AS SELECT '{ORDER_ID}'::uuid AS order_id, 1999 AS cents, date '2024-01-01' AS paid_on"
    )
    shared_cluster.tier()
    return execute_python_settings(shared_cluster.run_command("connect", "polars"))["scan_table"]("public.refunds")


def check_match_or_refusal(frame: polars.LazyFrame) -> None:
    try:
        row_count = frame.collect().height
    except polars.exceptions.InvalidOperationError:
        return
    assert row_count == 1


@pytest.mark.xfail(reason="known issue", strict=True)
def test_having(refunds: polars.LazyFrame) -> None:
    check_match_or_refusal(refunds.sql(TOTALS.format(f"'{ORDER_ID}'")))


@pytest.mark.xfail(reason="known issue", strict=True)
def test_join_suffix(refunds: polars.LazyFrame) -> None:
    check_match_or_refusal(refunds.join(refunds, on="cents", suffix="_other").filter(order_id_other=ORDER_ID))


@pytest.mark.xfail(reason="known issue", strict=True)
def test_plan_that_cannot_be_formatted(refunds: polars.LazyFrame) -> None:
    max_date = polars.lit(2**31 - 1, dtype=polars.Date)
    try:
        assert refunds.collect().filter(polars.col("paid_on") < max_date).height == 1
    except polars.exceptions.PanicException as error:
        raise AssertionError(f"the check of the plan panicked: {error}") from None


def test_binary_constant_control(refunds: polars.LazyFrame) -> None:
    assert refunds.sql(TOTALS.format(f"x'{uuid.UUID(ORDER_ID).hex}'")).collect().height == 1
