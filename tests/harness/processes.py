"""Suspending processes. SIGSTOP takes effect some time after it is sent, and at another time in each thread."""

import time
from contextlib import suppress
from pathlib import Path

import psutil

STOP_TIMEOUT_SECONDS = 60
STOPPED_STATES = {"T", "t", "Z"}
# Once another thread has stopped, a thread in an uninterruptible system call stops before it returns.
UNINTERRUPTIBLE_STATE = "D"


def is_process_stopped(pid: int) -> bool:
    states = set()
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):
            states.add(path.read_text().rpartition(")")[2].split()[0])
    return states <= STOPPED_STATES | {UNINTERRUPTIBLE_STATE} and states != {UNINTERRUPTIBLE_STATE}


def suspend_processes(*pids: int) -> None:
    """Sends SIGSTOP, and returns once no thread of the processes runs."""
    for pid in pids:
        psutil.Process(pid).suspend()
    # Tests of short stalls cannot afford the polling interval of `wait_until`.
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    while not all(map(is_process_stopped, pids)):
        assert time.monotonic() < deadline, f"the processes {pids} still run {STOP_TIMEOUT_SECONDS} s after SIGSTOP"
        time.sleep(0.001)
