"""Stops a backend at a named point of the extension. `pg/fail_points.rs` lists the names."""

import os
import re
import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import psycopg

from harness import Cluster, wait_until

STOP_MESSAGE = re.compile(r"process (\d+) stops at a fail point")


@contextmanager
def stop_commit_at(cluster: Cluster, node_name: str, connection: psycopg.Connection[Any], point: str) -> Iterator[int]:
    """Sends COMMIT for the open block of `connection`, and yields its backend's pid once that has stopped at `point`.

    The backend resumes at the end, unless it was killed.
    """

    def list_pids() -> list[str]:
        return STOP_MESSAGE.findall(cluster.read_log(node_name))

    earlier_count = len(list_pids())
    connection.execute(f"SET LOCAL waterline.fail_point = {point}".encode())
    connection.pgconn.send_query(b"COMMIT")
    wait_until(lambda: len(list_pids()) > earlier_count, f"the fail point {point}")
    pid = int(list_pids()[earlier_count])
    wait_until(lambda: "State:\tT" in Path(f"/proc/{pid}/status").read_text(), f"the stop of process {pid}")
    try:
        yield pid
    finally:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
