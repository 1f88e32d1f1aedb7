"""`xmax` of a row that another transaction has locked must be nonzero."""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import Oracle, run_statement
from harness.sessions import open_sessions
from harness.stock_postgres import run_stock_postgres


def check_xmax(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as reader, psycopg.connect(url) as holder:
        reader.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        holder.execute("SELECT FROM jobs FOR UPDATE")
        outcome = run_statement(reader, "SELECT id FROM jobs WHERE xmax <> 0")
        assert outcome.rows == [(b"1",)]


def test_xmax_of_a_locked_row(cluster: Cluster):
    check_xmax(cluster.get_postgres_url())


def test_xmax_of_a_locked_row_control():
    with run_stock_postgres() as url:
        check_xmax(url)


@pytest.mark.parametrize(
    "holder_sql",
    [
        "SELECT FROM jobs WHERE id = 2 FOR KEY SHARE",
        "UPDATE jobs SET state = 1 WHERE id = 2",
        "DELETE FROM jobs WHERE id = 2",
    ],
)
def test_xmax_shows_each_kind_of_holder(shared_cluster: Cluster, holder_sql: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as sessions:
        sessions[0].run_checked("CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs VALUES (1), (2)")
        sessions[0].run_checked(f"BEGIN; {holder_sql}")
        assert sessions[1].run("SELECT id, xmax <> 0 FROM jobs") == "1,f 2,t"
        assert sessions[1].run("SELECT xmax <> 0 FROM jobs WHERE id = 2") == "t"


def test_xmax_shows_own_locks(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs SELECT generate_series(1, 6)",
            "BEGIN",
            "SELECT xmax = 0 FROM jobs WHERE id = 1 FOR UPDATE",
            "SELECT id, xmax = 0 FROM jobs",
            "UPDATE jobs SET state = 1 WHERE id = 2 AND xmax = 0 RETURNING xmax = 0, old.xmax = 0",
            "DELETE FROM jobs WHERE id = 3 RETURNING xmax = 0",
            "INSERT INTO jobs VALUES (4), (7) ON CONFLICT (id) DO UPDATE SET state = 1 RETURNING id, xmax = 0",
        )
