"""Faults, their repairs, and the schedules that combine them."""

import argparse
import itertools
import math
import os
import random
import shutil
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from faults.fast_paths import FastPathMeter
from harness.cluster import Cluster, run_process
from harness.network import Network

ROLES = ("log", "pageserver", "compute", "transcoder", "metadata", "compactor", "query", "object-store")
PARTITIONS = {
    "cut-off": (True, True),
    "cut-inbound": (True, False),
    "cut-outbound": (False, True),
    "split": (True, True),
}
DISK_LOSSES = ("empty-disk", "old-disk", "corrupt-disk")
KINDS = ("kill", "pause", *PARTITIONS, *DISK_LOSSES)
# How long commits may take to resume while one redundant node is down. This is a liveness check, not a target.
FAILOVER_TIMEOUT_SECONDS = 60
OLD_DISK_AGE_SECONDS = 1.5


@dataclass(frozen=True)
class Fault:
    kind: str
    node_name: str
    # The other nodes on its side of a split.
    peer_names: tuple[str, ...] = ()

    def __str__(self) -> str:
        return " ".join((self.kind, *self.list_node_names()))

    def list_node_names(self) -> tuple[str, ...]:
        return self.node_name, *self.peer_names


@dataclass(frozen=True)
class Schedule:
    seed: int
    # Each kind is injected alone into each role.
    roles: Sequence[str] = ROLES
    kinds: Sequence[str] = KINDS
    # The number of random combinations. If there are any, a crash of every node follows them.
    combination_count: int = 0
    # Whether everything is evicted every few seconds. If not, the page servers' layers accumulate.
    evicts_periodically: bool = True
    # After this time, the only round that starts is the crash of every node.
    time_limit_seconds: float = math.inf


def create_schedule(arguments: argparse.Namespace) -> Schedule:
    faults = arguments.roles, arguments.kinds, arguments.combinations
    return Schedule(arguments.seed, *faults, time_limit_seconds=arguments.time_limit)


class ServiceMonitor(Protocol):
    """The clients' view of the cluster."""

    def record_event(self, description: str) -> None: ...

    def wait_for_commits(self, compute_indexes: set[int], timeout_seconds: float) -> None: ...

    def wait_for_full_service(self) -> None: ...


def is_tolerated(role: str, kind: str) -> bool:
    """A split is named by its log node. The bucket is the only copy of the cold tier, so it may not lose its disk."""
    return role == "log" if kind == "split" else role != "object-store" or kind not in DISK_LOSSES


def damage_files(directory: Path, seed: float) -> None:
    """Truncates a third of the files, and overwrites 64 bytes in another third."""
    generator = random.Random(seed)
    for path in sorted(path for path in directory.rglob("*") if path.is_file()):
        # Squaring favours the start, since the end of a preallocated file holds nothing.
        offset, damage = int(path.stat().st_size * generator.random() ** 2), generator.randrange(3)
        if damage == 0:
            os.truncate(path, offset)
        elif damage == 1:
            with path.open("r+b") as stream:
                stream.seek(offset)
                stream.write(generator.randbytes(64))


class Injector:
    def __init__(self, cluster: Cluster, monitor: ServiceMonitor, network: Network, seed: int) -> None:
        self.cluster, self.monitor, self.network = cluster, monitor, network
        self.generator = random.Random(seed)
        self.fast_paths = FastPathMeter(cluster)

    def choose_node(self, role: str, leader_probability: float) -> str:
        leader = self.cluster.get_leader(role)
        other_names = [name for name in self.cluster.get_node_names(role) if name != leader]
        is_leader_chosen = self.generator.random() < leader_probability
        return leader if leader and (is_leader_chosen or not other_names) else self.generator.choice(other_names)

    def create_fault(self, kind: str, node_name: str) -> Fault:
        """A split leaves a compute node and a page server connected to only the largest minority of the log."""
        if kind != "split":
            return Fault(kind, node_name)
        other_log_names = [name for name in self.cluster.get_node_names("log") if name != node_name]
        peer_names = self.generator.sample(other_log_names, len(other_log_names) // 2 - 1)
        peer_names += (self.generator.choice(self.cluster.get_node_names(role)) for role in ("compute", "pageserver"))
        return Fault(kind, node_name, tuple(peer_names))

    def generate_rounds(self, schedule: Schedule) -> Iterator[list[Fault]]:
        deadline = time.monotonic() + schedule.time_limit_seconds
        single_faults = self.generate_single_faults(schedule.roles, schedule.kinds)
        rounds = itertools.chain(single_faults, self.generate_combinations(schedule.combination_count))
        yield from itertools.takewhile(lambda _: time.monotonic() < deadline, rounds)
        if schedule.combination_count:
            yield self.list_total_crash()

    def generate_single_faults(self, roles: Sequence[str], kinds: Sequence[str]) -> Iterator[list[Fault]]:
        """Yields each kind on each role: on its leader if it has one, and for the log also on a follower."""
        for role in roles:
            for kind in (kind for kind in kinds if is_tolerated(role, kind)):
                for leader_probability in (1, 0) if role == "log" else (1,):
                    yield [self.create_fault(kind, self.choose_node(role, leader_probability))]

    def generate_combinations(self, round_count: int) -> Iterator[list[Fault]]:
        """Yields random sets of faults. Any number of log nodes may be down, and a minority may lose their disks."""
        log_names = self.cluster.get_node_names("log")
        weights = [{"log": 2 * len(log_names), "pageserver": 4, "compute": 2}.get(role, 1) for role in ROLES]
        for _ in range(round_count):
            faults: dict[str, Fault] = {}
            for role in self.generator.choices(ROLES, weights, k=self.generator.randint(2, 5)):
                fault = self.create_fault(self.generator.choice(KINDS), self.choose_node(role, 0.5))
                loss_count = sum(item.kind in DISK_LOSSES and item.node_name in log_names for item in faults.values())
                is_majority_loss = role == "log" and fault.kind in DISK_LOSSES and loss_count == len(log_names) // 2
                is_allowed = is_tolerated(role, fault.kind) and not is_majority_loss
                faults[fault.node_name] = fault if is_allowed else Fault("kill", fault.node_name)
            yield list(faults.values())

    def list_total_crash(self) -> list[Fault]:
        return [Fault("kill", name) for name in self.cluster.get_node_names()]

    def run_round(self, faults: list[Fault], required_paths: Sequence[str] = ()) -> None:
        """Injects `faults` in order, holds them, repairs them in another order, and waits for full service.

        A single fault that the cluster must survive is held until each of `required_paths` has run during some fault.
        """
        self.copy_old_disks([fault.node_name for fault in faults if fault.kind == "old-disk"])
        active_faults: list[Fault] = []
        if faults == self.list_total_crash():
            self.monitor.record_event("kill every node")
            self.cluster.kill_node(*(fault.node_name for fault in faults))
            active_faults += faults
        for fault in faults[len(active_faults) :]:
            active_faults.append(fault)
            self.inject_fault(fault, active_faults)
            time.sleep(self.generator.choice((0, 0.1, 1)))
        self.fast_paths.start_interval({name for fault in faults for name in fault.list_node_names()})
        if len(faults) == 1:
            self.wait_for_failover(faults[0], required_paths)
        # Some rounds end before any timeout, and some after all of them.
        time.sleep(self.generator.choice((0, 0.5, 2, 4, 7)))
        self.fast_paths.update_counts()
        for fault in self.generator.sample(faults, len(faults)):
            active_faults.remove(fault)
            self.repair_fault(fault, active_faults)
            time.sleep(self.generator.choice((0, 0.1, 0.5)))
        self.monitor.wait_for_full_service()

    def copy_old_disks(self, node_names: list[str]) -> None:
        for name in node_names:
            self.cluster.pause_node(name)
            run_process(
                "cp", "-a", "--sparse=always", self.cluster.directory / name, self.cluster.directory / f"{name}.old"
            )
            self.cluster.resume_node(name)
        if node_names:
            self.monitor.wait_for_full_service()
            time.sleep(OLD_DISK_AGE_SECONDS)

    def update_partitions(self, active_faults: list[Fault]) -> None:
        partitions = (fault for fault in active_faults if fault.kind in PARTITIONS)
        self.network.set_blocked_links(
            link
            for fault in partitions
            for name in fault.list_node_names()
            for link in self.network.list_links(name, *PARTITIONS[fault.kind])
            if not set(link) <= set(fault.list_node_names())
        )

    def inject_fault(self, fault: Fault, active_faults: list[Fault]) -> None:
        self.monitor.record_event(str(fault))
        if fault.kind in PARTITIONS:
            self.update_partitions(active_faults)
        elif fault.kind == "pause":
            self.cluster.pause_node(fault.node_name)
        else:
            self.cluster.kill_node(fault.node_name)
        if fault.kind == "corrupt-disk":
            damage_files(self.cluster.directory / fault.node_name, self.generator.random())
        elif fault.kind in DISK_LOSSES:
            self.cluster.delete_node_data(fault.node_name)
        if fault.kind == "old-disk":
            shutil.move(self.cluster.directory / f"{fault.node_name}.old", self.cluster.directory / fault.node_name)

    def repair_fault(self, fault: Fault, active_faults: list[Fault]) -> None:
        self.monitor.record_event(f"repair {fault.node_name}")
        if fault.kind in PARTITIONS:
            self.update_partitions(active_faults)
        elif fault.kind == "pause":
            self.cluster.resume_node(fault.node_name)
        else:
            self.cluster.restart_node(fault.node_name, is_waiting=False)

    def wait_for_failover(self, fault: Fault, required_paths: Sequence[str]) -> None:
        """While one node is down, the others must commit and fold."""
        role = self.cluster.get_node_config(fault.node_name)["role"]
        if role == "object-store":
            # The clients read evicted rows.
            return
        compute_names = self.cluster.get_node_names("compute")
        indexes = {index for index, name in enumerate(compute_names) if name not in fault.list_node_names()}
        self.monitor.wait_for_commits(indexes, FAILOVER_TIMEOUT_SECONDS)
        self.cluster.wait_for_fold(FAILOVER_TIMEOUT_SECONDS)
        self.fast_paths.wait_for_paths(required_paths, FAILOVER_TIMEOUT_SECONDS)
