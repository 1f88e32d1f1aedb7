"""A role that is no superuser can cut over a source that audits its DDL and has an append-only table."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster
from harness.migration import create_migration
from harness.stock_postgres import run_stock_postgres

DATABASE_NUMBERS = itertools.count()
SCHEMA = """
CREATE ROLE {name} LOGIN REPLICATION PASSWORD 'secret';
GRANT CREATE ON DATABASE {name} TO {name}; GRANT CREATE ON SCHEMA public TO {name}; SET ROLE {name};
CREATE TABLE ledger (id int PRIMARY KEY); INSERT INTO ledger VALUES (1);
CREATE TABLE ddl_audit (id serial PRIMARY KEY, tag text); RESET ROLE"""
APPEND_ONLY = "REVOKE UPDATE, DELETE, TRUNCATE ON ledger FROM {name}"
NO_MAINTENANCE = "REVOKE MAINTAIN ON ledger FROM {name}"
AUDIT_TRIGGER = """
CREATE FUNCTION record_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
    AS 'BEGIN INSERT INTO public.ddl_audit (tag) VALUES (tg_tag); END';
CREATE EVENT TRIGGER record_ddl ON ddl_command_end WHEN TAG IN ('GRANT', 'REVOKE') EXECUTE FUNCTION record_ddl()"""


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


def check_cutover(cluster: Cluster, server_url: str, state_directory: Path, *scripts: str) -> None:
    name = f"bank_{next(DATABASE_NUMBERS)}"
    cluster.query(f"CREATE ROLE {name}")
    with create_migration(cluster, server_url, name, state_directory) as migration:
        migration.query_source("; ".join([SCHEMA, *scripts]).format(name=name))
        migration.run_command("start", "--jobs=1", "--source", f"{migration.source_url}&user={name}&password=secret")
        assert "ready for the application" in migration.run_command("cutover")
        assert migration.query_target("TABLE ledger") == [(1,)]
        query = "SELECT last_value, is_called FROM ddl_audit_id_seq"
        assert migration.query_target(query) == migration.query_source(query)


def test_append_only_table_with_audit_trigger(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_cutover(shared_cluster, server_url, tmp_path, APPEND_ONLY, AUDIT_TRIGGER)


def test_table_that_needs_grant_with_audit_trigger(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_cutover(shared_cluster, server_url, tmp_path, APPEND_ONLY, NO_MAINTENANCE, AUDIT_TRIGGER)


@pytest.mark.parametrize(
    "script", [f"{APPEND_ONLY}; {NO_MAINTENANCE}", AUDIT_TRIGGER], ids=["append_only", "audit_trigger"]
)
def test_one_condition_control(shared_cluster: Cluster, server_url: str, tmp_path: Path, script: str) -> None:
    check_cutover(shared_cluster, server_url, tmp_path, script)
