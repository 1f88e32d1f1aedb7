"""A query that PostgreSQL streams without a temporary file fails with 53400 if it is offloaded."""

import pytest

from harness import Cluster

ROW_COUNT = 200_000
SETUP = f"""
CREATE TABLE orders (id bigint PRIMARY KEY, ordered_at timestamptz, note text);
INSERT INTO orders SELECT n, timestamptz '2024-02-01' + n * interval '1 minute', repeat(md5(n::text), 4)
FROM generate_series(1, {ROW_COUNT}) n;
ANALYZE orders
"""
# The planner estimates that an equality on an expression selects 0.5% of the rows.
EXPORT = "SELECT * FROM orders WHERE extract(year FROM ordered_at) = 2024"


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SETUP)
    return shared_cluster


def export_rows(cluster: Cluster, settings: str) -> object:
    """Returns the number of rows, or the error."""
    with cluster.connect_postgres() as connection:
        connection.execute(settings)
        try:
            return connection.execute(EXPORT).rowcount
        except connection.Error as error:
            return f"{error.sqlstate}: {error}"


def test_export_needs_no_temporary_file(cluster: Cluster) -> None:
    assert export_rows(cluster, "SET temp_file_limit = '10MB'") == ROW_COUNT


def test_export_without_offload_control(cluster: Cluster) -> None:
    assert export_rows(cluster, "SET temp_file_limit = '10MB'; SET waterline.enable_offload = off") == ROW_COUNT


def test_cursors_share_the_limit(cluster: Cluster) -> None:
    """The limit holds one result, but not both."""
    with cluster.connect_postgres() as connection, connection.transaction():
        connection.execute("SET LOCAL temp_file_limit = '45MB'; SET LOCAL waterline.offload_min_rows = 0")
        for name in ("first", "second"):
            connection.execute(f"DECLARE {name} CURSOR FOR SELECT id, note FROM orders, generate_series(1, 1)")
            assert connection.execute(f"FETCH 1 FROM {name}").rowcount == 1
        assert [connection.execute(f"MOVE ALL IN {name}").rowcount for name in ("first", "second")] == [
            ROW_COUNT - 1
        ] * 2
        assert connection.execute("SHOW temp_file_limit").fetchall() == [("45MB",)]
