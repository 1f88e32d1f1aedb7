"""Signals, and the child processes of the benchmark."""

import contextlib
import multiprocessing
import os
from collections.abc import Callable
from pathlib import Path

import psutil

from harness import wait_until


def list_process_tree(pid: int) -> list[int]:
    return [pid, *(child.pid for child in psutil.Process(pid).children(recursive=True))]


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def is_process_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def wait_for_exit(pids: list[int]) -> None:
    wait_until(lambda: not any(map(is_process_running, pids)), f"the exit of the processes {pids}")


def start_process(stack: contextlib.ExitStack, function: Callable[..., None], *arguments: object) -> None:
    process = multiprocessing.Process(target=function, args=arguments, daemon=True)
    process.start()
    stack.callback(process.kill)
