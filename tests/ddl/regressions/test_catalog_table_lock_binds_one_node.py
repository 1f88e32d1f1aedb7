"""LOCK TABLE of a system catalog must bind every node.

Scripts take such a lock to serialize a check and a change, such as the creation of a role that may exist.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

with_each_catalog = pytest.mark.parametrize("catalog", ["pg_authid", "pg_namespace"])


def check_exclusion(holder_url: str, rival_url: str, table: str) -> None:
    statement = f"LOCK TABLE {table} IN SHARE ROW EXCLUSIVE MODE NOWAIT".encode()
    with psycopg.connect(holder_url) as holder, psycopg.connect(rival_url) as rival:
        holder.execute(statement)
        with pytest.raises(psycopg.errors.LockNotAvailable):
            rival.execute(statement)


@with_each_catalog
def test_lock_excludes_other_node(shared_cluster: Cluster, catalog: str) -> None:
    check_exclusion(shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(1), catalog)


@with_each_catalog
def test_stock_postgres_control(catalog: str) -> None:
    with run_stock_postgres() as url:
        check_exclusion(url, url, catalog)


def test_guarded_creation_runs_once(shared_cluster: Cluster) -> None:
    def create_roles(compute_index: int) -> None:
        for index in range(5):
            script = f"""DO $$ BEGIN LOCK TABLE pg_authid IN SHARE ROW EXCLUSIVE MODE;
                IF NOT EXISTS (SELECT FROM pg_authid WHERE rolname = 'app_{index}')
                THEN CREATE ROLE app_{index}; END IF;
                END $$"""
            shared_cluster.query(script, compute_index=compute_index)

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(create_roles, range(2)))
    assert shared_cluster.query("SELECT count(*) FROM pg_roles WHERE rolname ~ '^app_'") == [(5,)]


@pytest.mark.parametrize("catalog", ["pg_authid", "pg_class", "pg_database", "pg_roles"])
def test_holder_of_exclusive_lock_runs_ddl(shared_cluster: Cluster, catalog: str) -> None:
    shared_cluster.query(f"BEGIN; LOCK TABLE {catalog}; CREATE TABLE after_{catalog} AS SELECT 1 AS id; COMMIT")
    assert shared_cluster.query(f"TABLE after_{catalog}", compute_index=1) == [(1,)]
