"""After a restore in place, a read at a position of the lost log gives that position's rows or an error."""

import psycopg
import pytest
from adbc_driver_manager import Error as AdbcError

from harness import Cluster, CommandError

QUERY = "SELECT sum(amount) FROM orders"


@pytest.fixture(scope="module")
def restored_cluster(start_shared_cluster) -> tuple[Cluster, int, int]:
    """Returns the cluster, a position that the bucket had, and one that only the lost log had."""
    cluster = start_shared_cluster(computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 100)")
    tiered_lsn = cluster.get_current_lsn()
    cluster.tier()
    cluster.kill_node("transcoder-0")
    cluster.query("UPDATE orders SET amount = 0")
    lost_lsn = cluster.get_current_lsn()
    assert cluster.query(QUERY, at_lsn=lost_lsn) == [(0,)]
    cluster.stop()
    for node_name in set(cluster.get_node_names()) - {"object-store"}:
        cluster.delete_node_data(node_name)
    assert int(cluster.run_command("restore").split()[1]) < lost_lsn
    cluster.start()
    return cluster, tiered_lsn, lost_lsn


@pytest.mark.parametrize("engine", ["postgres", "query-server"])
def test_read_at_lost_position_gives_its_rows_or_fails(restored_cluster, engine):
    cluster, _, lost_lsn = restored_cluster
    try:
        rows = cluster.query(QUERY, engine, at_lsn=lost_lsn)
    except (psycopg.Error, AdbcError) as error:
        assert f"snapshot too old: LSN {lost_lsn} is not in this cluster" in str(error)
        return
    assert rows == [(0,)]


def test_lost_position_cannot_be_pinned(restored_cluster):
    cluster, _, lost_lsn = restored_cluster
    with pytest.raises(CommandError):
        cluster.run_command("pin create", "lost", "--at-lsn", lost_lsn)


def test_read_at_tiered_position_control(restored_cluster):
    cluster, tiered_lsn, _ = restored_cluster
    for engine in ("postgres", "query-server"):
        assert cluster.query(QUERY, engine, at_lsn=tiered_lsn) == [(100,)]
