"""The peer: a PostgreSQL primary with two quorum standbys and a logical decoding slot."""

import subprocess
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

from bench.measurement import Measurement, Usage, measure_load
from harness import POSTGRES_BIN_DIRECTORY, CommandError, reserve_ports
from harness.workload import LoadOptions

NODE_ROLES = {"node0": "primary", "node1": "standbys", "node2": "standbys"}


@dataclass
class Peer:
    data_root: Path
    port: int

    def get_usage(self) -> Usage:
        usage: dict[tuple[str, str], float] = defaultdict(float)
        for node_name, role in NODE_ROLES.items():
            postmaster = psutil.Process(int((self.data_root / node_name / "postmaster.pid").read_text().split()[0]))
            # A parent's counters include its children that have exited.
            for process in [*postmaster.children(), postmaster]:
                with suppress(psutil.NoSuchProcess, psutil.AccessDenied):
                    usage[role, "cpu_seconds"] += sum(process.cpu_times()[:4])
                    usage[role, "written_bytes"] += process.io_counters().write_bytes
        return usage

    def get_endpoint(self) -> dict[str, str]:
        return {"PGHOST": "127.0.0.1", "PGPORT": str(self.port), "PGUSER": "postgres", "PGDATABASE": "postgres"}

    def measure(self, options: LoadOptions) -> Measurement:
        return measure_load("peer", [self.get_endpoint()], options, self.get_usage)


@contextmanager
def start_peer(
    work_directory: Path, order_count: int, is_replicated: bool = True, shared_buffers_mb: int | None = None
) -> Iterator[Peer]:
    shared_buffers_mb = shared_buffers_mb or min(8192, psutil.virtual_memory().total // 16 >> 20)
    with reserve_ports() as port:
        command = ["bash", str(Path(__file__).with_name("start-peer.sh")), "replicated" if is_replicated else "single"]
        command += ["--port", str(port)]
        command += ["--bin-directory", str(POSTGRES_BIN_DIRECTORY), "--work-directory", str(work_directory)]
        command += ["--scale", str(order_count), "--shared-buffers", f"{shared_buffers_mb}MB"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout is not None
            if not (data_root := process.stdout.readline().strip()):
                raise CommandError(f"the peer did not start: exit status {process.wait()}")
            yield Peer(Path(data_root), port)
