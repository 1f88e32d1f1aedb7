"""A DROP DATABASE that is refused with 53100 leaves the other sessions of its node able to read."""

import time

import psycopg
import pytest

from harness import Cluster

INSERT = "INSERT INTO payloads SELECT string_agg(uuid_send(gen_random_uuid()), '') FROM generate_series(1, %s)"
SETTINGS = {"log.disk_budget": "64MiB"}


def fill_log(cluster: Cluster) -> None:
    cluster.kill_node("transcoder-0")
    with cluster.connect_postgres() as connection:
        for uuid_count in (100_000, 10_000, 1000, 100, 10, 1):
            with pytest.raises(psycopg.errors.DiskFull):
                while True:
                    connection.execute(INSERT, [uuid_count])


def check_read_after_refused_statement(cluster: Cluster, statement: str) -> None:
    cluster.query("CREATE DATABASE staging")
    cluster.query("CREATE TABLE payloads (payload bytea); CREATE TABLE orders AS SELECT 1 AS id")
    with cluster.connect_postgres() as application:
        fill_log(cluster)
        with pytest.raises(psycopg.OperationalError):
            cluster.query(statement)
        time.sleep(2)
        assert application.execute("SELECT id FROM orders").fetchall() == [(1,)]


def test_refused_drop_database_keeps_other_sessions(start_cluster):
    check_read_after_refused_statement(start_cluster(SETTINGS), "DROP DATABASE staging")


def test_refused_drop_table_keeps_other_sessions_control(start_cluster):
    check_read_after_refused_statement(start_cluster(SETTINGS), "DROP TABLE payloads")
