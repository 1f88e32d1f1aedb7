"""The systems under test: a cluster with its faults, or stock PostgreSQL, which tests the checker."""

import itertools
import signal
import threading
from collections import Counter

import psutil

from faults.fast_paths import FastPathMeter
from harness import Cluster, wait_until
from harness.processes import suspend_processes
from harness.wire import build_query
from programs.model import Fault
from programs.recorder import run_with_retries
from programs.schema import ROLE
from programs.wire import Connection

COMPUTE_COUNT = 3
CLUSTER_OPTIONS = {"computes": COMPUTE_COUNT, "page_servers": 3}
FAST_PATHS_SQL = (
    "SELECT name FROM pg_settings WHERE name LIKE 'waterline.enable%' AND context IN ('user', 'superuser') ORDER BY 1"
)
# Requests that are sent during a stall arrive together, in any order. It is too short for a failover.
STALL_SECONDS = 0.2


class Target:
    def __init__(self, urls: list[str]) -> None:
        self.urls = urls
        connection = Connection(urls[0])
        connection.run_query(f"CREATE ROLE {ROLE}")
        self.fast_path_settings = connection.run_query(FAST_PATHS_SQL)
        connection.close()

    def start_fault(self, fault: Fault) -> None:
        """Terminates the sessions that a cluster would have on a restarted compute node."""
        if fault.action == "restart":
            connection = Connection(self.urls[0])
            condition = f"application_name = '{fault.node_name}'"
            connection.run_query(f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE {condition}")
            wait_until(lambda: not connection.run_query(f"SELECT 1 FROM pg_stat_activity WHERE {condition}"))
            connection.close()

    def end_fault(self, fault: Fault) -> None:
        """A single server has no node to resume."""


class ClusterTarget(Target):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__([cluster.get_postgres_url(index) for index in range(COMPUTE_COUNT)])
        self.cluster = cluster
        cluster.query("CREATE TABLE stalls (id int)")
        self.should_commit_first = itertools.cycle((True, True, False))
        self.page_servers = self.list_page_servers()

    def start_fault(self, fault: Fault) -> None:
        if fault.action == "evict":
            self.cluster.tier(evict=True)
        elif fault.action == "stall":
            connection = Connection(self.urls[0])
            connection.run_query("SELECT FROM stalls LIMIT 0")
            suspend_processes(*(process.pid for process in self.page_servers))
            self.stall_timer = threading.Timer(STALL_SECONDS, self.signal_page_servers, [signal.SIGCONT])
            self.stall_timer.start()
            # This commit needs no page server. It makes the log's records reach them before the programs' requests.
            if next(self.should_commit_first):
                run_with_retries(connection, build_query("INSERT INTO stalls DEFAULT VALUES"))
            connection.close()
        else:
            self.cluster.run_local(fault.action, fault.node_name)
            if fault.action == "restart":
                self.page_servers = self.list_page_servers()

    def end_fault(self, fault: Fault) -> None:
        if fault.action == "pause":
            self.cluster.resume_node(fault.node_name)
        elif fault.action == "stall":
            self.stall_timer.join()

    def count_fast_paths(self) -> Counter[str]:
        """Returns the uses of each fast path since the compute nodes' last starts."""
        return sum(map(FastPathMeter(self.cluster).read_counters, self.cluster.get_node_names("compute")), Counter())

    def signal_page_servers(self, signal_number: int) -> None:
        for process in self.page_servers:
            process.send_signal(signal_number)

    def list_page_servers(self) -> list[psutil.Process]:
        nodes = self.cluster.get_status()["nodes"]
        return [psutil.Process(node["pid"]) for node in nodes if node["role"] == "pageserver"]
