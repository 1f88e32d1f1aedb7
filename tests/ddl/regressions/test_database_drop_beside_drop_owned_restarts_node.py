"""DROP DATABASE beside an uncommitted DROP OWNED, which revokes a privilege on it, must not stop a compute node."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster
from harness.oracle import run_statement


def drop_database_beside_drop_owned(
    cluster: Cluster, drop_compute_index: int, change: str = "DROP OWNED BY clerk"
) -> None:
    cluster.query("CREATE DATABASE tenant")
    cluster.query("CREATE ROLE clerk; GRANT CONNECT ON DATABASE tenant TO clerk")
    with (
        cluster.connect_postgres(drop_compute_index) as database_session,
        cluster.connect_postgres(1) as role_session,
        cluster.connect_postgres(1) as unrelated_session,
        ThreadPoolExecutor() as executor,
    ):
        unrelated_session.execute("BEGIN; SELECT 1")
        role_session.execute(f"BEGIN; {change}".encode())
        future = executor.submit(run_statement, database_session, "DROP DATABASE tenant")
        time.sleep(1)
        # PostgreSQL fails one of the two statements too.
        executor.submit(run_statement, role_session, "COMMIT").exception()
        future.exception()
        time.sleep(1)
        assert "rebuilding it" not in cluster.read_log("compute-1")
        unrelated_session.execute("COMMIT")


def test_statements_on_two_nodes(cluster: Cluster):
    drop_database_beside_drop_owned(cluster, drop_compute_index=0)


@pytest.mark.parametrize(
    "change",
    [
        "CREATE ROLE guest; ALTER ROLE guest IN DATABASE tenant SET work_mem = 1000; COMMIT; BEGIN; DROP ROLE guest",
        "UPDATE pg_database SET datallowconn = false WHERE datname = 'tenant'",
    ],
)
def test_other_change_of_database_rows(cluster: Cluster, change: str):
    drop_database_beside_drop_owned(cluster, drop_compute_index=0, change=change)


def test_statements_on_one_node_control(cluster: Cluster):
    drop_database_beside_drop_owned(cluster, drop_compute_index=1)
