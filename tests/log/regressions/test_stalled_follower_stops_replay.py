"""A log follower whose disk stops answering must be as invisible to clients as one that has died."""

import os
import shutil
import subprocess
import time
from unittest.mock import patch

import psycopg
import pytest

from harness import Cluster, wait_until

pytestmark = pytest.mark.skipif(not shutil.which("cc"), reason="the stalled disk needs a C compiler")

# In total above the unsynced bytes that a follower accepts.
DOCUMENT_COUNT = 100
DOCUMENT_BYTES = 1_000_000
ACCOUNT_COUNT = 100

# `fdatasync` waits while the file STALL_PATH exists.
STALLED_DISK_SOURCE = """#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
  while (access(STALL_PATH, F_OK) == 0) usleep(10000);
  return syscall(SYS_fdatasync, descriptor);
}"""


def preload_stalled_disk(cluster: Cluster, node_name: str) -> None:
    library = cluster.directory / f"{node_name}.so"
    command = ["cc", "-shared", "-fPIC", f'-DSTALL_PATH="{cluster.directory}/{node_name}.stall"', "-xc", "-"]
    subprocess.run([*command, "-o", library], input=STALLED_DISK_SOURCE, text=True, check=True)
    with patch.dict(os.environ, LD_PRELOAD=str(library)):
        cluster.restart_node(node_name)


def run_follower_fault(cluster: Cluster, is_disk_stalled: bool) -> None:
    for node_name in cluster.get_node_names("log"):
        preload_stalled_disk(cluster, node_name)
    # After a start, pageserver-0 and pageserver-2 read the log from the first follower.
    cluster.restart_node(*cluster.get_node_names("pageserver"))
    leader = wait_until(cluster.get_leader, "a log leader")
    follower = next(name for name in cluster.get_node_names("log") if name != leader)
    stall_path = cluster.directory / f"{follower}.stall"
    with cluster.connect_postgres() as connection:
        connection.execute(
            "CREATE TABLE documents (body bytea); CREATE TABLE accounts (id int PRIMARY KEY, balance int)"
        )
        connection.execute(f"INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT}), 0")
        if is_disk_stalled:
            stall_path.touch()
        else:
            cluster.pause_node(follower)
        start_time = time.monotonic()
        try:
            for _ in range(DOCUMENT_COUNT):
                connection.execute("INSERT INTO documents VALUES (%b)", [os.urandom(DOCUMENT_BYTES)])
            connection.execute("UPDATE accounts SET balance = balance + 1")
            assert connection.execute("SELECT sum(balance) FROM accounts").fetchall() == [(ACCOUNT_COUNT,)]
        except psycopg.Error as error:
            elapsed_seconds = time.monotonic() - start_time
            message = f"{error.sqlstate} after {elapsed_seconds:.0f} s: {error}; healthy: {cluster.is_healthy()}"
            raise AssertionError(message) from None
        finally:
            stall_path.unlink(missing_ok=True)
            cluster.resume_node(follower)


def test_follower_with_stalled_disk_is_invisible(cluster: Cluster) -> None:
    run_follower_fault(cluster, is_disk_stalled=True)


def test_paused_follower_is_invisible_control(cluster: Cluster) -> None:
    run_follower_fault(cluster, is_disk_stalled=False)
