"""A function with a SET clause for `waterline.read_lsn` must read that position, also in a parallel plan."""

import pytest

from harness import Cluster
from harness.offload import disable_offload

ROW_COUNT = 600_000
REPORT = "SELECT sum(amount * (SELECT get_old_rate())) FROM orders"


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        f"""CREATE TABLE rates AS SELECT 1 AS rate;
            CREATE TABLE orders AS SELECT 1 AS amount, md5(id::text) FROM generate_series(1, {ROW_COUNT}) id"""
    )
    shared_cluster.query(
        f"""CREATE FUNCTION get_old_rate() RETURNS int LANGUAGE sql STABLE PARALLEL SAFE
                SET waterline.read_lsn = {shared_cluster.get_current_lsn()} AS 'SELECT rate FROM rates';
            UPDATE rates SET rate = 2"""
    )
    shared_cluster.tier()
    shared_cluster.query("ANALYZE orders")
    disable_offload(shared_cluster)
    return shared_cluster


def test_function_reads_its_position_in_parallel_plan(cluster: Cluster) -> None:
    assert "Gather" in str(cluster.query(f"EXPLAIN {REPORT}"))
    assert cluster.query(REPORT) == [(ROW_COUNT,)]


def test_serial_plan_control(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET max_parallel_workers_per_gather = 0")
        assert connection.execute(REPORT).fetchall() == [(ROW_COUNT,)]
