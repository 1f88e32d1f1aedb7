"""In Polars a `uuid` is 16 bytes that never equal its text, through the catalog as on plain Parquet."""

import uuid
from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control

ORDER_ID = uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query(f"CREATE TABLE refunds AS SELECT '{ORDER_ID}'::uuid AS order_id, 1999 AS cents")
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "polars", "refunds") as engine:
        yield engine


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT cents FROM refunds WHERE order_id = {}",
        "SELECT sum(cents) AS total FROM refunds GROUP BY order_id HAVING order_id = {}",
        "SELECT a.cents FROM refunds AS a JOIN refunds AS b ON a.cents = b.cents WHERE b.order_id = {}",
    ],
)
def test_constant_equals_control(engine: ControlledEngine, sql: str) -> None:
    text_sql = sql.format(f"'{ORDER_ID}'")
    engine.assert_dialect_differs(text_sql)
    engine.assert_equals_postgres(sql.format(f"x'{ORDER_ID.hex}'"), text_sql)
