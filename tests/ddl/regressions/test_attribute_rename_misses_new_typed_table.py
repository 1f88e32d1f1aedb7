"""RENAME ATTRIBUTE must reach a typed table whose creation on another node it has waited for."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from ddl.lock_waits import wait_for_lock_waiter
from harness import Cluster
from harness.stock_postgres import run_stock_postgres

with_each_definition = pytest.mark.parametrize(
    "definition", ["CREATE TABLE homes OF address", "ALTER TABLE sites OF address; ALTER TABLE sites RENAME TO homes"]
)


def check_rename(creator_url: str, renamer_url: str, definition: str) -> None:
    with (
        psycopg.connect(creator_url, autocommit=True) as creator,
        psycopg.connect(renamer_url, autocommit=True) as renamer,
        ThreadPoolExecutor(1) as executor,
    ):
        creator.execute("""DROP SCHEMA public CASCADE; CREATE SCHEMA public;
            CREATE TYPE address AS (zip text, city text); CREATE TABLE sites (zip text, city text)""")
        with creator.transaction():
            creator.execute(definition.encode())
            rename = executor.submit(renamer.execute, "ALTER TYPE address RENAME ATTRIBUTE zip TO postcode CASCADE")
            wait_for_lock_waiter(rename, creator_url, renamer_url)
        rename.result()
        columns = creator.execute("SELECT * FROM homes").description or []
        assert [column.name for column in columns] == ["postcode", "city"]


@with_each_definition
def test_rename_reaches_table_of_other_node(shared_cluster: Cluster, definition: str) -> None:
    check_rename(shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(1), definition)


@with_each_definition
def test_stock_postgres_control(definition: str) -> None:
    with run_stock_postgres() as url:
        check_rename(url, url, definition)
