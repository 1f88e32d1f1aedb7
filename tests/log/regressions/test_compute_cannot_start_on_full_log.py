"""A compute node that restarts while the log refuses writes must serve reads."""

import os
from contextlib import suppress

import psycopg
import pytest

from harness import Cluster, CommandError, wait_until

START_TIMEOUT_SECONDS = 30
READ_SQL = "SELECT id FROM accounts WHERE id IN (" + ", ".join(f":id + {index}" for index in range(200)) + ")"


def read_after_restart(start_cluster, locking_clause: str) -> None:
    cluster: Cluster = start_cluster({"log.disk_budget": "16MiB"}, computes=1)
    cluster.query("CREATE TABLE accounts (id integer PRIMARY KEY); CREATE TABLE events (payload bytea)")
    cluster.query("INSERT INTO accounts SELECT generate_series(1, 10000)")
    cluster.tier()
    cluster.kill_node(*cluster.get_node_names("transcoder"))
    with cluster.connect_postgres() as connection, pytest.raises(psycopg.errors.DiskFull):
        for _ in range(1000):
            connection.execute("INSERT INTO events VALUES (%b)", [os.urandom(100_000)])
    # Commits that only lock rows take the log from 70% to 78% of `disk_budget`.
    script_path = cluster.directory / "read.sql"
    script_path.write_text(f"\\set id random(1, 9000)\n{READ_SQL} {locking_clause};\n")
    with suppress(CommandError):
        cluster.run_postgres_client("pgbench", "-n", "-c8", "-t1000", "-Mprepared", "-f", script_path)
    assert cluster.query("SELECT count(*) FROM accounts") == [(10000,)]

    cluster.kill_node("compute-0")
    cluster.restart_node("compute-0", is_waiting=False)
    try:
        rows = wait_until(
            lambda: cluster.query("SELECT count(*) FROM accounts"), "a read", START_TIMEOUT_SECONDS, (psycopg.Error,)
        )
    except TimeoutError:
        pytest.fail(f"no read in {START_TIMEOUT_SECONDS} s: {cluster.get_node_status('compute-0')['problem']}")
    assert rows == [(10000,)]


def test_restarted_compute_node_reads_after_locking_reads(start_cluster):
    read_after_restart(start_cluster, "FOR SHARE")


def test_restarted_compute_node_reads_after_plain_reads_control(start_cluster):
    read_after_restart(start_cluster, "")
