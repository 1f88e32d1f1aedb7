"""Transactions that only lock rows must not fill the log's disk while writes are refused."""

import os
import subprocess
from contextlib import ExitStack, suppress

import psycopg
import pytest

from harness import CommandError, wait_until

DISK_BUDGET_MIB = 16
RECOVERY_TIMEOUT_SECONDS = 45
READ_SQL = "SELECT id FROM accounts WHERE id IN (" + ", ".join(f":id + {index}" for index in range(200)) + ")"


def run_outage(start_cluster, locking_clause):
    cluster = start_cluster({"log.disk_budget": f"{DISK_BUDGET_MIB}MiB", "settings.retry_timeout_ms": 5000})
    cluster.stop()
    with ExitStack() as stack:
        for name in cluster.get_node_names():
            cluster.delete_node_data(name)
        # Each log node's file system is as large as its disk_budget.
        for directory in [cluster.directory / name for name in cluster.get_node_names("log")]:
            directory.mkdir()
            if subprocess.run(["mount", "-t", "tmpfs", f"-osize={DISK_BUDGET_MIB}m", "tmpfs", directory]).returncode:
                pytest.skip("mounting a tmpfs is not permitted")
            stack.callback(subprocess.run, ["umount", directory], check=True)
        stack.callback(cluster.stop)
        cluster.start()
        cluster.query("CREATE TABLE accounts (id integer PRIMARY KEY); CREATE TABLE events (payload bytea)")
        cluster.query("INSERT INTO accounts SELECT generate_series(1, 10000)")
        cluster.tier()

        cluster.set_object_store_faults({"rules": [{"action": "fail"}]})
        with cluster.connect_postgres() as connection, pytest.raises(psycopg.errors.DiskFull):
            for _ in range(1000):
                connection.execute("INSERT INTO events VALUES (%b)", [os.urandom(100_000)])
        script_path = cluster.directory / "read.sql"
        script_path.write_text(f"\\set id random(1, 9000)\n{READ_SQL} {locking_clause};\n")
        with suppress(CommandError):
            cluster.run_postgres_client("pgbench", "-n", "-c8", "-t2500", "-Mprepared", "-f", script_path)
        cluster.set_object_store_faults({})

        def insert_row():
            return cluster.query("INSERT INTO accounts VALUES (0) ON CONFLICT (id) DO UPDATE SET id = 0 RETURNING id")

        try:
            wait_until(insert_row, "a write", RECOVERY_TIMEOUT_SECONDS, ignored_errors=(psycopg.Error,))
        except TimeoutError as error:
            pytest.fail(f"no write after the outage: {error.__cause__}; {cluster.get_status()['problems']}")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_cluster_recovers_after_locking_reads_in_a_store_outage(start_cluster):
    run_outage(start_cluster, "FOR SHARE")


def test_cluster_recovers_after_locking_reads_in_a_store_outage_control(start_cluster):
    run_outage(start_cluster, "")
