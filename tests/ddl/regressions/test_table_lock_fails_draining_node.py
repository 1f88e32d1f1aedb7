"""A planned restart of a compute node fails no commit, also while another node runs LOCK TABLE on another table."""

import os
import signal
import time

import psycopg
import pytest

from harness import Cluster


def commit_during_restart(cluster: Cluster, lock_mode: str, sends_sigterm: bool = True) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoice_numbers (id int PRIMARY KEY)")
    pid = cluster.get_node_status("compute-1")["pid"]
    with cluster.connect_postgres(1) as writer:
        if sends_sigterm:
            os.kill(pid, signal.SIGTERM)
        # The sessions of a stopping node have 5 s before the first is closed.
        time.sleep(0.5)
        writer.execute("BEGIN")
        writer.execute("INSERT INTO orders VALUES (1)")
        cluster.query(f"BEGIN; LOCK TABLE invoice_numbers IN {lock_mode} MODE; COMMIT", compute_index=0)
        try:
            writer.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            pytest.fail(f"COMMIT failed during a planned restart: {error}")
    assert cluster.query("SELECT id FROM orders") == [(1,)]


def test_table_lock_fails_no_commit_on_a_stopping_node(cluster: Cluster):
    commit_during_restart(cluster, "SHARE")


def test_table_lock_without_restart_control(cluster: Cluster):
    commit_during_restart(cluster, "SHARE", sends_sigterm=False)


def test_restart_without_strong_table_lock_control(cluster: Cluster):
    commit_during_restart(cluster, "ROW EXCLUSIVE")
