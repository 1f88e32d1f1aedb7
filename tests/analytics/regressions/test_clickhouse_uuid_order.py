"""ClickHouse compares the second half of a `uuid` first, through the catalog as on plain Parquet."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("""
        CREATE TABLE events (id int, event_id uuid);
        INSERT INTO events VALUES (1, '00000001-0000-0000-0000-000000000000');
        INSERT INTO events VALUES (2, '00000000-0000-0000-0000-000000000002');
    """)
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "clickhouse", "events") as engine:
        yield engine


def test_range_filter_equals_control(engine: ControlledEngine) -> None:
    sql = "SELECT id FROM events WHERE {} > '00000000-0000-0000-0000-000000000001' ORDER BY id"
    engine.assert_dialect_differs(sql.format("event_id"))
    engine.assert_equals_postgres(sql.format("toString(event_id)"), sql.format("event_id"))
