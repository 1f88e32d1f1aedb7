"""Records when each node of a local cluster was faulty: by an injected fault, or because the machine was too busy."""

import os
import re
import threading
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime

from faults.injector import PARTITIONS, ROLES, Fault
from harness import Cluster
from stress.records import Machine, RecordWriter

# Times are in microseconds. This is below the cluster's shortest timeout, that of an election.
MIN_STALL_DURATION = 400_000
# How long before and after a failover or a stall its errors can occur.
STALL_MARGIN = 5_000_000
PROBE_INTERVAL_SECONDS = 0.1
# The log leader's messages about a failover. The group is the node that it gave up on.
FAILOVER_PATTERNS = {
    "log": r"(?:lost the leadership|became the leader)()",
    "pageserver": r"reassigning shards()",
    "compute": r'fencing a silent session.* client="([\w-]+)"',
    "transcoder": r"activating.* node=([\w-]+)",
}


class FaultLog:
    def __init__(self, cluster: Cluster, machine: Machine) -> None:
        self.cluster, self.machine, self.writer = cluster, machine, RecordWriter(machine, "injector")

    def add_faults(self, kind: str, node_names: Iterable[str], start_time: int, end_time: int) -> None:
        for name in node_names:
            self.writer.add_json("faults", kind=kind, node_name=name, start_time=start_time, end_time=end_time)

    @contextmanager
    def record_round(self, faults: list[Fault]) -> Iterator[None]:
        """The block must inject `faults`, repair them and wait for full service."""
        start_time = self.machine.get_time()
        yield
        for fault in faults:
            # A node that is paused or cut off fails its requests to the object store.
            store_names = ["object-store"] if fault.kind in ("pause", *PARTITIONS) else []
            self.add_faults(fault.kind, [*fault.list_node_names(), *store_names], start_time, self.machine.get_time())

    @contextmanager
    def record_stalls(self) -> Iterator[None]:
        stop_event = threading.Event()
        with ThreadPoolExecutor(1) as executor:
            probe = executor.submit(self.probe_machine, stop_event)
            try:
                yield
            finally:
                stop_event.set()
        probe.result()
        self.record_failovers()

    def probe_machine(self, stop_event: threading.Event) -> None:
        """Notices when the disk or the scheduler that all nodes share delays them."""
        with open(self.cluster.directory / "stall-probe", "wb", buffering=0) as file:
            end_time = self.machine.get_time()
            while not stop_event.wait(PROBE_INTERVAL_SECONDS):
                file.write(b"\0")
                os.fsync(file)
                start_time, end_time = end_time, self.machine.get_time()
                if end_time - start_time > MIN_STALL_DURATION + PROBE_INTERVAL_SECONDS * 1e6:
                    self.add_faults("machine stall", ROLES, start_time, end_time + STALL_MARGIN)

    def record_failovers(self) -> None:
        text = "".join(map(self.cluster.read_log, self.cluster.get_node_names("log")))
        for role, pattern in FAILOVER_PATTERNS.items():
            for timestamp, name in re.findall(rf"(\d{{4}}-\S+Z) .*{pattern}", text):
                time = int(datetime.fromisoformat(timestamp).timestamp() * 1e6)
                self.add_faults("failover", [name or role], time - STALL_MARGIN, time + STALL_MARGIN)
