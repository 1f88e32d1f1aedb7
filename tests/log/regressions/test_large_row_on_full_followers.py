"""A row that exceeds the free space of both log followers must get 53100, and the log must keep serving."""

import os
import subprocess
import threading
import time
from contextlib import ExitStack

import psycopg
import pytest

from harness import wait_until

FOLLOWER_FILE_SYSTEM_MIB = 80
RECOVERY_TIMEOUT_SECONDS = 45


def insert_on_small_followers(cluster, row_count, row_bytes):
    """Inserts 100 MB in one transaction. log-0 leads and has enough space, and the other log nodes do not."""
    cluster.stop()
    with ExitStack() as stack:
        for name in cluster.get_node_names():
            cluster.delete_node_data(name)
        for directory in (cluster.directory / "log-1", cluster.directory / "log-2"):
            directory.mkdir()
            command = ["mount", "-t", "tmpfs", f"-osize={FOLLOWER_FILE_SYSTEM_MIB}m", "tmpfs", directory]
            if subprocess.run(command).returncode != 0:
                pytest.skip("mounting a tmpfs is not permitted")
            stack.callback(subprocess.run, ["umount", directory], check=True)
        stack.callback(cluster.stop)
        cluster.start()
        for _ in range(20):
            if (leader := wait_until(cluster.get_leader)) != "log-0":
                # A paused follower is not chosen as the successor. The command returns once it has resumed.
                [follower] = {"log-1", "log-2"} - {leader}
                cluster.pause_node(follower)
                time.sleep(1)
                timer = threading.Timer(3, cluster.resume_node, [follower])
                timer.start()
                cluster.run_command("hand-over", leader)
                timer.join()
        assert cluster.get_leader() == "log-0"
        cluster.query("CREATE TABLE attachments (content bytea)")

        with (
            cluster.connect_postgres() as connection,
            pytest.raises(psycopg.Error) as refusal,
            connection.transaction(),
        ):
            for _ in range(row_count):
                connection.execute("INSERT INTO attachments VALUES (%b)", [os.urandom(row_bytes)])

        def insert_row():
            return cluster.query("INSERT INTO attachments VALUES ('small') RETURNING 1")

        try:
            wait_until(insert_row, "a write", RECOVERY_TIMEOUT_SECONDS, ignored_errors=(psycopg.Error,))
        except TimeoutError as error:
            pytest.fail(
                f"no write after {refusal.value.sqlstate}: {error.__cause__}; {cluster.get_status()['problems']}"
            )
        assert refusal.value.sqlstate == "53100"


def test_row_larger_than_free_space_is_refused(cluster):
    insert_on_small_followers(cluster, row_count=1, row_bytes=100_000_000)


def test_row_larger_than_free_space_is_refused_control(cluster):
    insert_on_small_followers(cluster, row_count=1000, row_bytes=100_000)
