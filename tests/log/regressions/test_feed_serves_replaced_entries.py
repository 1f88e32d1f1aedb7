"""A deposed log leader must not serve readers the uncommitted entries that its disk still holds."""

import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from unittest.mock import patch

from harness import Cluster, wait_until
from harness.network import Network, create_network

UNCOMMITTED_IDS = range(1, 41)
ACKNOWLEDGED_IDS = range(101, 161)

SLOW_SYNC_SOURCE = """#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) { usleep(20000); return syscall(SYS_fdatasync, descriptor); }"""


def slow_down_syncs(cluster: Cluster, node_name: str) -> None:
    """Adds 20 ms to each sync of the node, if a C compiler is installed. Without it the test fails less often."""
    if compiler := shutil.which("cc"):
        library = cluster.directory / "slow_sync.so"
        subprocess.run([compiler, "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_SYNC_SOURCE, text=True)
        with patch.dict(os.environ, LD_PRELOAD=str(library)):
            cluster.restart_node(node_name)


def list_links(left_names: list[str], right_names: list[str]) -> list[tuple[str, str]]:
    return [*product(left_names, right_names), *product(right_names, left_names)]


def make_log_2_leader(cluster: Cluster) -> None:
    def hand_over() -> bool:
        leader = wait_until(cluster.get_leader)
        if leader != "log-2":
            cluster.run_command("hand-over", leader)
        return leader == "log-2"

    wait_until(hand_over, "the leadership of log-2", 60)


def force_election(cluster: Cluster, network: Network, partition: list[tuple[str, str]]) -> str:
    network.set_blocked_links(partition + list_links(["log-0"], ["log-1"]))
    time.sleep(1.5)
    network.set_blocked_links(partition)
    time.sleep(1.5)
    return wait_until(cluster.get_leader)


def run_partition(start_cluster, document_bytes: int) -> None:
    # With this budget log-2 keeps 32 MiB of recent entries in memory.
    cluster: Cluster = start_cluster({"log-2.memory_budget": "256MiB"}, page_servers=1)
    with create_network(cluster) as network, ThreadPoolExecutor(len(UNCOMMITTED_IDS)) as executor:
        slow_down_syncs(cluster, "log-2")
        cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE documents (body bytea)")
        make_log_2_leader(cluster)
        connections = [cluster.connect_postgres(0, autocommit=False) for _ in UNCOMMITTED_IDS]
        for order_id, connection in zip(UNCOMMITTED_IDS, connections, strict=False):
            connection.execute(f"INSERT INTO orders VALUES ({order_id})")
        cluster.tier()

        # One machine is cut off. Its commits reach the disk of log-2 only, and its compute node dies.
        # The pause keeps the transcoder's timeouts from growing, so that it polls log-2 when that node returns.
        cluster.pause_node("transcoder-0")
        minority = ["log-2", "compute-0", "transcoder-0"]
        majority = [name for name in cluster.get_node_names() if name not in minority]
        partition = list_links(minority, majority)
        network.set_blocked_links(partition)
        commits = [executor.submit(connection.commit) for connection in connections]
        time.sleep(1)
        cluster.kill_node("compute-0")
        assert all(commit.exception() for commit in commits)

        with cluster.connect_postgres(1) as connection:
            for order_id in ACKNOWLEDGED_IDS:
                connection.execute(f"INSERT INTO orders VALUES ({order_id})")
            connection.execute("INSERT INTO documents VALUES (%b)", [os.urandom(document_bytes)])
            connection.execute("INSERT INTO documents VALUES ('')")
        # The proxies deliver held bytes when a link heals, which TCP does not after a long partition. So another leader
        # must reach log-2 before the first one's held messages do.
        first_leader = wait_until(cluster.get_leader, "a log leader")
        # About one election in twelve changes the leader.
        wait_until(lambda: force_election(cluster, network, partition) != first_leader, "another leader", 360)
        time.sleep(2)
        cluster.resume_node("transcoder-0")
        time.sleep(1.5)
        network.set_blocked_links(list_links(["transcoder-0"], majority) + list_links(["log-2"], [first_leader]))
        time.sleep(8)
        network.heal()
        cluster.restart_node("compute-0")
        sql = "SELECT id FROM orders ORDER BY id"
        expected_rows = [(order_id,) for order_id in ACKNOWLEDGED_IDS]
        assert cluster.query(sql, compute_index=1) == expected_rows

        cluster.tier(evict=True)
        actual_rows = cluster.query(sql, compute_index=1)
        lost_rows, uncommitted_rows = set(expected_rows) - set(actual_rows), set(actual_rows) - set(expected_rows)
        assert (len(lost_rows), len(uncommitted_rows)) == (0, 0)
        assert cluster.query(sql, "duckdb") == expected_rows


def test_partition_with_a_large_row_loses_no_commit(start_cluster) -> None:
    run_partition(start_cluster, 40 << 20)


def test_partition_with_a_small_row_loses_no_commit_control(start_cluster) -> None:
    run_partition(start_cluster, 1 << 20)
