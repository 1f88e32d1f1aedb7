"""CREATE DATABASE must not stall or restart another compute node on which the template has a session."""

import contextlib

import psycopg
import pytest

from harness import Cluster
from harness.sessions import KEEP_BACKEND


def check_other_node(cluster: Cluster, template_index: int) -> None:
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    with (
        cluster.connect_postgres(template_index, "template1") as template_session,
        cluster.connect_postgres(1) as application,
    ):
        template_session.execute("BEGIN; SELECT 1")
        with contextlib.suppress(psycopg.errors.ObjectInUse):
            cluster.query("CREATE DATABASE reports", compute_index=0)
        application.execute("SET statement_timeout = '20s'")
        assert application.execute("TABLE orders").fetchall() == [(1,)]


def test_template_session_on_another_node(cluster: Cluster):
    check_other_node(cluster, template_index=1)


def test_template_session_on_another_node_control(cluster: Cluster):
    check_other_node(cluster, template_index=0)


def test_skipped_node_ends_its_sessions_in_the_template(cluster: Cluster):
    with cluster.connect_postgres(1, "template1") as template_session, cluster.connect_postgres(1) as application:
        template_session.execute(f"BEGIN; {KEEP_BACKEND}")
        with pytest.raises(psycopg.errors.ObjectInUse, match='source database "template1"'):
            cluster.query("CREATE DATABASE reports")
        cluster.pause_node("compute-1")
        cluster.query("CREATE DATABASE reports")
        cluster.resume_node("compute-1")
        with cluster.connect_postgres(1, "reports"):
            with pytest.raises(psycopg.errors.AdminShutdown):
                template_session.execute("COMMIT")
            assert application.execute("SELECT count(*) FROM pg_database WHERE datname = 'reports'").fetchall() == [
                (1,)
            ]
