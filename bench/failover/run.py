"""The state of one run, and the description of a fault."""

import argparse
import contextlib
import ctypes
import json
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from bench.failover.zoned_cluster import (
    ZonedCluster,
)

# The connections that the first nodes of each pair open to the second pass through the proxy.
ProxiedLinks = tuple[tuple[tuple[str, ...], tuple[str, ...]], ...]


@dataclass
class Run:
    cluster: ZonedCluster
    options: argparse.Namespace
    proxy_delay_seconds: ctypes.c_double
    violations: list[str] = field(default_factory=list)
    details: dict[str, Any] = field(default_factory=dict)

    def require(self, condition: bool, violation: str) -> None:
        if not condition:
            self.violations.append(violation)

    def hold_fault(self) -> None:
        """Waits for --fault-seconds, and records what `waterline status` reports two thirds into that time."""
        deadline = time.monotonic() + self.options.fault_seconds
        time.sleep(self.options.fault_seconds * 2 / 3)
        command = [str(self.cluster.binary), "status", "--json", "--dir", str(self.cluster.directory)]
        with contextlib.suppress(subprocess.SubprocessError):
            status = json.loads(subprocess.check_output(command, timeout=self.options.fault_seconds / 3))
            self.details["status"] = [text[:160] for text in status["problems"] + status["bottlenecks"]][:3]
            self.details["log_leader"] = [
                node["name"] for node in status["nodes"] if node["role"] == "log" and node["leader"]
            ]
        time.sleep(max(0.0, deadline - time.monotonic()))


@dataclass
class Fault:
    description: str
    inject: Callable[[Run], None]
    proxied_links: ProxiedLinks = ()
    settings: tuple[str, ...] = ()
    prepare: Callable[[Run], None] | None = None
    needs_sync_delay: bool = False
    has_standby: bool = False
