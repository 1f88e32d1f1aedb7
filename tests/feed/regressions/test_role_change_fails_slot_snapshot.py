"""A change of a shared catalog must not make a slot's exported snapshot unusable."""

import psycopg
import pytest

from harness import Cluster
from harness.cluster import run_process
from harness.paths import POSTGRES_BIN_DIRECTORY
from harness.stock_postgres import run_stock_postgres

STATEMENTS = {"password": "ALTER ROLE app PASSWORD 'rotated'", "database": "CREATE DATABASE other"}
SCHEMA = "CREATE ROLE app; CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)"


def check_dump(url: str, statement: str) -> None:
    with (
        psycopg.connect(url, autocommit=True) as connection,
        psycopg.connect(url, autocommit=True, replication="database") as creator,
    ):
        connection.execute(SCHEMA)
        [(_, _, snapshot, _)] = creator.execute("CREATE_REPLICATION_SLOT feed LOGICAL pgoutput (SNAPSHOT 'export')")
        connection.execute(statement.encode())
        connection.execute("INSERT INTO orders VALUES (2)")
        dump = run_process(POSTGRES_BIN_DIRECTORY / "pg_dump", f"--snapshot={snapshot}", url)
    assert "COPY public.orders (id) FROM stdin;\n1\n\\.\n" in dump


@pytest.mark.parametrize("name", STATEMENTS)
def test_dump_after_shared_catalog_change(cluster: Cluster, name: str) -> None:
    check_dump(cluster.get_postgres_url(), STATEMENTS[name])


def test_stock_postgres_control() -> None:
    with run_stock_postgres("wal_level=logical") as url:
        check_dump(url, STATEMENTS["password"])
