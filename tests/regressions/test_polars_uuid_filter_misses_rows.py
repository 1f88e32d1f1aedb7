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


@pytest.mark.xfail(reason="known issue", strict=True)
def test_text_constant(refunds: polars.LazyFrame) -> None:
    try:
        rows = refunds.sql(f"SELECT cents FROM self WHERE order_id = '{ORDER_ID}'").collect().rows()
    except polars.exceptions.PolarsError:
        return
    assert rows == [(1999,)]


def test_binary_constant_control(refunds: polars.LazyFrame) -> None:
    condition = polars.col("order_id") == uuid.UUID(ORDER_ID).bytes
    assert refunds.filter(condition).select("cents").collect().rows() == [(1999,)]
