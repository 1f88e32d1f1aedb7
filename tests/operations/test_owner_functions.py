"""Commands, background workers and dumps call an owner's function only as that owner, in a restricted operation."""

import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness import POSTGRES_BIN_DIRECTORY, Cluster, wait_until
from harness.cluster import run_process
from harness.migration import create_migration, fetch_rows
from harness.stock_postgres import run_stock_postgres

CREATE_ROLE = "CREATE ROLE tenant LOGIN PASSWORD 'tenant'"
# A file records a call from any process of a compute node, also in a read-only transaction.
RECORDER = """
CREATE FUNCTION public.record_call(name text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('waterline.node_name', true) IS NOT NULL THEN
        EXECUTE format('COPY (SELECT) TO %L', concat('{directory}/', name, '.', gen_random_uuid()));
    END IF;
END $$;
CREATE SCHEMA tenant AUTHORIZATION tenant
"""
# Each definition has a call with constant arguments, which loading it can fold.
SCHEMA = """
CREATE FUNCTION tenant.trace(site text, value int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
DECLARE
    context text := 'unrestricted';
BEGIN
    BEGIN
        PERFORM set_config('role', current_setting('role'), true);
    EXCEPTION WHEN insufficient_privilege THEN
        context := 'restricted';
    END;
    PERFORM public.record_call(concat_ws('.', site, current_user, context));
    RETURN value;
END $$;
CREATE FUNCTION tenant.trace_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM tenant.trace('trigger', 1); RETURN coalesce(NEW, OLD); END $$;
CREATE DOMAIN tenant.quantity AS int CHECK (tenant.trace('domain', VALUE) >= tenant.trace('domain', 0));
CREATE TYPE tenant.line AS (quantity tenant.quantity);
CREATE TABLE tenant.orders (
    id int PRIMARY KEY,
    amount int CHECK (tenant.trace('check', amount) >= tenant.trace('check', 0)),
    priority int DEFAULT tenant.trace('default', 1),
    total int GENERATED ALWAYS AS (tenant.trace('generated', amount) * tenant.trace('generated', 2)) STORED,
    quantity tenant.quantity,
    lines tenant.line[]
);
CREATE UNIQUE INDEX ON tenant.orders ((tenant.trace('index', id) * tenant.trace('index', 1)));
CREATE INDEX ON tenant.orders USING gin ((ARRAY[tenant.trace('gin', amount), tenant.trace('gin', 1)]));
CREATE INDEX ON tenant.orders (amount) WHERE tenant.trace('predicate', id) > tenant.trace('predicate', 1);
CREATE STATISTICS tenant.amounts ON (tenant.trace('statistics', amount) * tenant.trace('statistics', 1))
    FROM tenant.orders;
CREATE TRIGGER trace_row BEFORE INSERT OR UPDATE OR DELETE ON tenant.orders
    FOR EACH ROW EXECUTE FUNCTION tenant.trace_row();
ALTER TABLE tenant.orders ENABLE ALWAYS TRIGGER trace_row, ENABLE ROW LEVEL SECURITY;
CREATE POLICY visible ON tenant.orders USING (tenant.trace('policy', id) > tenant.trace('policy', 0));
CREATE VIEW tenant.recent AS SELECT tenant.trace('view', id) + tenant.trace('view', 0) AS id FROM tenant.orders;
CREATE MATERIALIZED VIEW tenant.totals AS
    SELECT tenant.trace('materialized', id) + tenant.trace('materialized', 0) AS id FROM tenant.orders
"""
INSERT_ROW = """INSERT INTO tenant.orders (id, amount, quantity, lines) VALUES ({}, 10, 1, '{{"(1)"}}')"""
INDEX_SITES = {"index", "gin", "predicate"}
INSERT_SITES = INDEX_SITES | {"check", "generated", "domain"}
# The statistics worker then has a round every 2 s.
PURGE_SETTINGS = {"settings.retention_seconds": 1, "settings.max_purge_delay_seconds": 6}


@dataclass
class CallLog:
    directory: Path

    def take_calls(self) -> set[tuple[str, ...]]:
        """Returns the site, the role and the security context of each call since the last time."""
        paths = list(self.directory.iterdir())
        for path in paths:
            path.unlink()
        return {tuple(path.name.split(".")[:3]) for path in paths}

    def take_sites(self, step: object = None) -> set[str]:
        """Like `take_calls`, but asserts the role and the security context."""
        calls = self.take_calls()
        assert {call for call in calls if call[1:] != ("tenant", "restricted")} == set(), step
        return {call[0] for call in calls}

    def create_schema(self, url: str, row_count: int = 2) -> None:
        fetch_rows(url, RECORDER.format(directory=self.directory))
        self.run_as_owner(url, ";".join([SCHEMA, *(INSERT_ROW.format(index + 1) for index in range(row_count))]))

    def run_as_owner(self, url: str, sql: str) -> None:
        fetch_rows(make_conninfo(url, user="tenant", password="tenant"), sql)
        for path in self.directory.glob("*.tenant.unrestricted.*"):
            path.unlink()


@pytest.fixture
def call_log() -> Iterator[CallLog]:
    with tempfile.TemporaryDirectory() as directory:
        # PostgreSQL may run under another account.
        Path(directory).chmod(0o777)
        yield CallLog(Path(directory))


def create_tenant(cluster: Cluster, call_log: CallLog, row_count: int = 2) -> None:
    cluster.query(CREATE_ROLE)
    call_log.create_schema(cluster.get_postgres_url(), row_count)
    call_log.take_sites("the DDL on both nodes")


def test_dumps_and_change_feed(cluster: Cluster, call_log: CallLog):
    create_tenant(cluster, call_log)
    url = cluster.get_postgres_url(1)
    for option in ("--format=plain", "--schema-only"):
        assert "tenant.orders" in run_process(POSTGRES_BIN_DIRECTORY / "pg_dump", option, url)
    run_process(
        POSTGRES_BIN_DIRECTORY / "psql", "-Xc", "COPY tenant.orders TO STDOUT (FORMAT binary)", "-o/dev/null", url
    )
    fetch_rows(url, "CREATE PUBLICATION orders FOR ALL TABLES")
    fetch_rows(url, "SELECT pg_create_logical_replication_slot('orders', 'pgoutput')")
    assert call_log.take_calls() == set()

    call_log.run_as_owner(url, INSERT_ROW.format(3))
    options = "'proto_version', '1', 'publication_names', 'orders'"
    assert fetch_rows(url, f"SELECT 1 FROM pg_logical_slot_get_binary_changes('orders', NULL, NULL, {options})")
    assert call_log.take_calls() == set()


def test_commands(cluster: Cluster, call_log: CallLog):
    create_tenant(cluster, call_log)
    for command, arguments, expected_sites in [
        ("status", [], set()),
        ("connect", ["postgres"], set()),
        ("log members", [], set()),
        ("upgrade status", [], set()),
        ("upgrade finalize", [], set()),
        ("hand-over", ["pageserver-0"], set()),
        ("tier", ["--evict"], set()),
        ("files", [], set()),
        ("query", ["SELECT id, quantity, lines FROM tenant.orders"], set()),
        ("pin create", ["backup"], set()),
        ("verify", [], INDEX_SITES),
        ("verify", ["--pin=backup"], INDEX_SITES),
        ("pin release", ["backup"], set()),
        ("purge", ["tenant.orders"], set()),
    ]:
        cluster.run_command(command, *arguments)
        assert call_log.take_sites(command) == expected_sites, command

    cluster.stop()
    for node_name in set(cluster.get_node_names()) - {"object-store"}:
        cluster.delete_node_data(node_name)
    cluster.run_command("restore")
    cluster.start()
    assert call_log.take_calls() == set()


def test_maintenance_by_superuser(cluster: Cluster, call_log: CallLog):
    create_tenant(cluster, call_log)
    for statement, expected_sites in [
        ("ANALYZE tenant.orders", INDEX_SITES | {"statistics"}),
        ("VACUUM tenant.orders", set()),
        ("VACUUM FULL tenant.orders", INDEX_SITES),
        ("CLUSTER tenant.orders USING orders_pkey", INDEX_SITES),
        ("REINDEX TABLE tenant.orders", INDEX_SITES),
        ("REINDEX TABLE CONCURRENTLY tenant.orders", INDEX_SITES),
        ("CREATE INDEX ON tenant.orders (priority)", set()),
        ("CREATE INDEX CONCURRENTLY ON tenant.orders (quantity)", set()),
        ("ALTER DOMAIN tenant.quantity SET DEFAULT 1", set()),
        ("REFRESH MATERIALIZED VIEW tenant.totals", {"materialized"}),
        ("ALTER TABLE tenant.orders DROP CONSTRAINT orders_pkey", set()),
        ("ALTER TABLE tenant.orders ADD PRIMARY KEY (id)", set()),
        ("TRUNCATE tenant.orders", set()),
    ]:
        fetch_rows(cluster.get_postgres_url(1), statement)
        assert call_log.take_sites(statement) >= expected_sites, statement


def test_background_workers(start_cluster, call_log: CallLog):
    cluster = start_cluster(PURGE_SETTINGS)
    cluster.query(CREATE_ROLE)
    cluster.pause_node("compute-1")
    try:
        call_log.create_schema(cluster.get_postgres_url())
    finally:
        cluster.resume_node("compute-1")
    query = "SELECT 1 FROM pg_class WHERE relname = 'orders'"
    wait_until(lambda: cluster.query(query, compute_index=1), "the missed DDL", ignored_errors=(psycopg.DatabaseError,))
    cluster.restart_node("compute-1")

    call_log.run_as_owner(cluster.get_postgres_url(), "ANALYZE tenant.orders")
    call_log.take_sites()
    call_log.run_as_owner(cluster.get_postgres_url(), "DELETE FROM tenant.orders WHERE id = 1")
    wait_until(lambda: "statistics" in call_log.take_sites(), "the statistics worker")


def test_load(cluster: Cluster, call_log: CallLog, tmp_path: Path):
    create_tenant(cluster, call_log, row_count=0)
    path = tmp_path / "orders.csv"
    path.write_text("id,amount,quantity,lines\n1,10,1,{(1)}\n2,20,2,{(2)}\n")
    # A load refuses a table with an enabled trigger.
    call_log.run_as_owner(cluster.get_postgres_url(), "ALTER TABLE tenant.orders DISABLE TRIGGER trace_row")
    cluster.run_command("load", "tenant.orders", path)
    assert call_log.take_sites() >= INSERT_SITES | {"default"}


def test_migration(cluster: Cluster, call_log: CallLog, tmp_path: Path):
    cluster.query(CREATE_ROLE)
    with run_stock_postgres("wal_level=logical") as server_url:
        fetch_rows(server_url, CREATE_ROLE)
        with create_migration(cluster, server_url, "shop", tmp_path) as migration:
            call_log.create_schema(migration.source_url)
            migration.start_migration()
            assert call_log.take_sites("start") >= INSERT_SITES
            fetch_rows(migration.source_url, INSERT_ROW.format(3))
            migration.run_command("verify")
            assert call_log.take_sites("verify") >= INSERT_SITES - {"generated"}
            migration.run_command("cutover")
            call_log.take_sites("cutover")
