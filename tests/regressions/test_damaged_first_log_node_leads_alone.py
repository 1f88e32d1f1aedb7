"""After a log has grown from one node to three, the first node must not lead alone when its disk is damaged."""

import time
from contextlib import suppress

import psycopg
import pytest

from harness import Cluster
from harness.ports import reserve_ports


def insert_orders(connection: psycopg.Connection, order_ids: range) -> list[int]:
    """Returns the acknowledged ids."""
    acknowledged_ids = []
    for order_id in order_ids:
        with suppress(psycopg.OperationalError):
            connection.execute(f"INSERT INTO orders VALUES ({order_id})")
            acknowledged_ids.append(order_id)
    return acknowledged_ids


def run_damage(start_cluster, initial_node_count: int) -> None:
    # retry_timeout_ms only shortens the control.
    cluster: Cluster = start_cluster({"settings.retry_timeout_ms": 3000}, log_nodes=initial_node_count)
    connection = cluster.connect_postgres()
    connection.execute("CREATE TABLE orders (id int)")
    order_ids = insert_orders(connection, range(1, 5))
    cluster.tier()
    [segment_path] = (cluster.directory / "log-0").glob("*.segment")
    damaged_offset = len(segment_path.read_bytes().rstrip(b"\0")) + 10
    order_ids += insert_orders(connection, range(5, 7))
    with reserve_ports() as port:
        for index in range(initial_node_count, 3):
            cluster.add_node(f"log-{index}", "log", port + 2 * index)
            cluster.run_command("log add", f"log-{index}")
        order_ids += insert_orders(connection, range(7, 11))

        # log-0 restarts with one damaged byte, and hears from no other log node for a few seconds.
        cluster.pause_node("log-1", "log-2")
        cluster.kill_node("log-0")
        content = bytearray(segment_path.read_bytes())
        content[damaged_offset] ^= 1
        segment_path.write_bytes(content)
        cluster.restart_node("log-0", is_waiting=False)
        time.sleep(1)
        order_ids += insert_orders(connection, range(11, 13))
        cluster.resume_node("log-1", "log-2")
        time.sleep(3)

        cluster.kill_node("log-0")
        cluster.delete_node_data("log-0")
        cluster.restart_node("log-0", "compute-0")
        actual_ids = {order_id for (order_id,) in cluster.query("SELECT id FROM orders")}
        assert set(order_ids) - actual_ids == set()


@pytest.mark.xfail(reason="known issue", strict=True)
def test_grown_log_loses_no_commit_after_one_damaged_disk(start_cluster) -> None:
    run_damage(start_cluster, 1)


def test_log_that_began_with_three_nodes_loses_no_commit_control(start_cluster) -> None:
    run_damage(start_cluster, 3)
