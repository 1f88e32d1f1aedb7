"""The systems under test: a cluster with its faults, or stock PostgreSQL, which tests the checker."""

import random
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import psutil

from harness import Cluster, wait_until
from programs.schema import ROLE
from programs.wire import Connection

NODE_COUNT = 3
CLUSTER_OPTIONS = {"computes": NODE_COUNT, "page_servers": 3}
FAST_PATHS_SQL = (
    "SELECT name FROM pg_settings WHERE name LIKE 'waterline.enable%' AND context IN ('user', 'superuser') ORDER BY 1"
)
MAX_STALL_SECONDS = 0.04


@dataclass(frozen=True)
class Fault:
    # "restart", "pause", or "evict", which concerns all nodes.
    action: str
    node_name: str
    # How long a program waits for its replies before the fault ends.
    timeout_seconds: float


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

    def list_storage_processes(self) -> list[list[psutil.Process]]:
        """Returns the groups of processes that `stall_storage` chooses from."""
        return [[]]

    @contextmanager
    def stall_storage(self, seed: int) -> Iterator[None]:
        """Suspends storage processes repeatedly for a few milliseconds, which widens the races between requests."""
        groups = self.list_storage_processes()
        generator = random.Random(seed)
        stop_event = threading.Event()

        def suspend_processes() -> None:
            while not stop_event.wait(generator.uniform(0, MAX_STALL_SECONDS)):
                processes = generator.choice(groups)
                for process in processes:
                    process.suspend()
                stop_event.wait(generator.uniform(0, MAX_STALL_SECONDS))
                for process in processes:
                    process.resume()

        thread = threading.Thread(target=suspend_processes)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()


class ClusterTarget(Target):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__([cluster.get_postgres_url(index) for index in range(NODE_COUNT)])
        self.cluster = cluster

    def start_fault(self, fault: Fault) -> None:
        if fault.action == "evict":
            self.cluster.tier(evict=True)
        else:
            self.cluster.run_local(fault.action, fault.node_name)

    def end_fault(self, fault: Fault) -> None:
        if fault.action == "pause":
            self.cluster.resume_node(fault.node_name)

    def list_storage_processes(self) -> list[list[psutil.Process]]:
        nodes = self.cluster.get_status()["nodes"]
        page_servers = [psutil.Process(node["pid"]) for node in nodes if node["role"] == "pageserver"]
        log_nodes = [psutil.Process(node["pid"]) for node in nodes if node["role"] == "log"]
        return [page_servers, page_servers, page_servers, log_nodes, *([process] for process in page_servers)]
