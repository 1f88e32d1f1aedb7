"""Prepares the logs on which `waterline log accept-data-loss-risk` is tested."""

import time
from contextlib import ExitStack, closing
from itertools import product

from harness.cluster import Cluster
from harness.network import Network, create_network
from harness.polling import wait_until

ORDER_COUNT = 100
DUPLICATE_COUNT_QUERY = "SELECT count(*) - count(DISTINCT order_id + 0) FROM refunds"


def kill_leader_with_unreplicated_commits(
    cluster: Cluster, network: Network, leader: str, commit_count: int = ORDER_COUNT
) -> None:
    with ExitStack() as stack:
        connections = [stack.enter_context(closing(cluster.connect_postgres())) for _ in range(commit_count)]
        for order_id, connection in enumerate(connections):
            connection.execute(f"BEGIN; INSERT INTO refunds VALUES ({order_id}, {order_id})".encode())
            connection.execute("TABLE refunds")
        followers = [name for name in cluster.get_node_names("log") if name != leader]
        # If an election precedes the kill, compute-0 must not send its commits again to the new leader.
        network.set_blocked_links(product([leader, "compute-0"], followers))
        for connection in connections:
            connection.pgconn.send_query(b"COMMIT")
        time.sleep(0.3)
        cluster.kill_node("compute-0", leader)


def diverge_log(cluster: Cluster) -> None:
    """Stops the cluster, and keeps only the log of a deposed leader, whose last commits conflict with folded ones."""
    with create_network(cluster) as network:
        cluster.query("CREATE TABLE refunds (id int PRIMARY KEY, order_id int UNIQUE)")
        cluster.tier()
        old_leader = wait_until(cluster.get_leader, "a log leader")
        kill_leader_with_unreplicated_commits(cluster, network, old_leader)
        insert = f"INSERT INTO refunds SELECT 1000 + id, id FROM generate_series(0, {ORDER_COUNT - 1}) AS id"
        cluster.query(insert, compute_index=1)
        cluster.tier()
    for name in set(cluster.get_node_names("log")) - {old_leader}:
        cluster.delete_node_data(name)


def wait_for_unconfirmed_pair(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run_command("log members").count("unconfirmed") == 2, "two log nodes")
