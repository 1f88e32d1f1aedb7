"""`xmax` of a row that another transaction has locked must be nonzero, or be refused with 0A000 as `xmin` is."""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres


def check_xmax(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as reader, psycopg.connect(url) as holder:
        reader.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        holder.execute("SELECT FROM jobs FOR UPDATE")
        outcome = run_statement(reader, "SELECT id FROM jobs WHERE xmax <> 0")
        assert outcome.sqlstate == "0A000" or outcome.rows == [(b"1",)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_xmax_of_a_locked_row(cluster: Cluster):
    check_xmax(cluster.get_postgres_url())


def test_xmax_of_a_locked_row_control():
    with run_stock_postgres() as url:
        check_xmax(url)
