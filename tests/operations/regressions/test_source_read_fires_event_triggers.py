"""Reading the tables of a migration's source must not depend on what its event triggers do."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, CommandError, wait_until
from harness.fail_points import FailPoints
from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

DATABASE_NUMBERS = itertools.count()
AUDIT_TRIGGER = """
CREATE TABLE ddl_audit (id serial PRIMARY KEY, tag text);
CREATE FUNCTION record_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
    AS 'BEGIN INSERT INTO public.ddl_audit (tag) VALUES (tg_tag); END';
CREATE EVENT TRIGGER record_ddl ON ddl_command_end
    WHEN TAG IN ('CREATE TABLE', 'CREATE VIEW', 'CREATE FUNCTION') EXECUTE FUNCTION record_ddl()"""
FREEZE_TRIGGER = """
CREATE FUNCTION refuse_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'the schema is frozen'; END $$;
CREATE EVENT TRIGGER refuse_ddl ON ddl_command_start
    WHEN TAG IN ('CREATE TABLE', 'CREATE VIEW', 'CREATE FUNCTION') EXECUTE FUNCTION refuse_ddl()"""
GENERATED_COLUMN = "ALTER TABLE orders ADD doubled int GENERATED ALWAYS AS (id * 2) STORED"
# The cutover then runs GRANT and REVOKE to lock the table, which the trigger records too.
AUDITED_GRANT_TRIGGER = AUDIT_TRIGGER.replace("'CREATE TABLE'", "'GRANT', 'REVOKE'")
APPEND_ONLY = "REVOKE UPDATE, DELETE, TRUNCATE, MAINTAIN ON orders FROM {0}"
LOCKS_QUERY = "SELECT 1 FROM pg_locks WHERE mode = 'ShareLock' AND relation = 'orders'::regclass"


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


def start_shop_migration(
    cluster: Cluster, migration: Migration, name: str, trigger_sql: str, grant: str | None
) -> None:
    """With `grant`, the migration's role is no superuser, and has those privileges too."""
    cluster.query(f"CREATE ROLE {name}")
    migration.query_source(f"""
        CREATE ROLE {name}; CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
        ALTER TABLE orders OWNER TO {name}; {trigger_sql}; ALTER TABLE IF EXISTS ddl_audit OWNER TO {name}""")
    if grant is None:
        migration.start_migration("--jobs=2")
        return
    migration.query_source(f"""
        GRANT CREATE ON DATABASE {name} TO {name};
        CREATE ROLE {name}_mover LOGIN REPLICATION PASSWORD 'secret' IN ROLE {name}; {grant.format(name)}""")
    migration.run_command("start", "--jobs=2", "--source", f"{migration.source_url}&user={name}_mover&password=secret")


@pytest.mark.parametrize(
    ("trigger_sql", "grant", "is_written"),
    [
        pytest.param(AUDIT_TRIGGER, None, False, id="superuser"),
        pytest.param(AUDIT_TRIGGER, "", False, id="unprivileged_role"),
        pytest.param(AUDIT_TRIGGER, "", True, id="later_write"),
        pytest.param(AUDITED_GRANT_TRIGGER, APPEND_ONLY, False, id="lock_needs_grant"),
        pytest.param(f"{GENERATED_COLUMN}; {AUDITED_GRANT_TRIGGER}", APPEND_ONLY, False, id="generated_column"),
        pytest.param("", None, False, id="no_trigger_control"),
    ],
)
def test_cutover_is_repeated(
    shared_cluster: Cluster,
    fail_points: FailPoints,
    server_url: str,
    tmp_path: Path,
    trigger_sql: str,
    grant: str | None,
    is_written: bool,
) -> None:
    name = f"shop_{next(DATABASE_NUMBERS)}"
    with create_migration(shared_cluster, server_url, name, tmp_path) as migration:
        start_shop_migration(shared_cluster, migration, name, trigger_sql, grant)
        fail_points.enable_point("cutover_after_slot_drop")
        command = migration.spawn_command("cutover")
        fail_points.wait_for_pause("cutover_after_slot_drop")
        command.kill()
        command.communicate()
        wait_until(lambda: not migration.query_source(LOCKS_QUERY), "the release of the killed cutover's lock")
        if is_written:
            migration.query_source("INSERT INTO orders VALUES (2)")
            with pytest.raises(CommandError, match="orders: the source has 2 rows"):
                migration.run_command("cutover")
        else:
            assert "ready for the application" in migration.run_command("cutover")
        assert migration.query_target("SELECT id FROM orders") == [(1,)]
        assert migration.query_source("SELECT FROM pg_namespace WHERE nspname LIKE 'waterline%'") == []


def test_copy_omits_rows_of_its_own_trigger(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    name = f"shop_{next(DATABASE_NUMBERS)}"
    with create_migration(shared_cluster, server_url, name, tmp_path) as migration:
        trigger_sql = f"{AUDIT_TRIGGER}; INSERT INTO ddl_audit (tag) VALUES ('DROP TABLE')"
        start_shop_migration(shared_cluster, migration, name, trigger_sql, "")
        migration.run_command("verify")
        migration.run_command("cutover")
        assert migration.query_target("TABLE ddl_audit") == [(1, "DROP TABLE")]


def check_frozen_schema(
    cluster: Cluster, server_url: str, state_directory: Path, grant: str | None, alteration: str = ""
) -> None:
    name = f"shop_{next(DATABASE_NUMBERS)}"
    with create_migration(cluster, server_url, name, state_directory) as migration:
        start_shop_migration(cluster, migration, name, f"{alteration}; {FREEZE_TRIGGER}", grant)
        migration.run_command("cutover")
        assert migration.query_target("SELECT id FROM orders") == [(1,)]


def test_unprivileged_role_copies_frozen_schema(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_frozen_schema(shared_cluster, server_url, tmp_path, "")


@pytest.mark.xfail(
    strict=True,
    raises=CommandError,
    reason="other: If a migration's role may not disable the source's event triggers, one that refuses DDL, or that "
    "writes the table, fails the copy of a table with a stored generated column or `xml`.",
)
def test_unprivileged_role_copies_generated_column(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> None:
    check_frozen_schema(shared_cluster, server_url, tmp_path, "", GENERATED_COLUMN)


def test_export_is_divided_and_resumed(
    shared_cluster: Cluster, fail_points: FailPoints, server_url: str, tmp_path: Path
) -> None:
    name, point_name = "exported_shop", "migration_before_copy_task"
    shared_cluster.query(f"CREATE ROLE {name}")
    with create_migration(shared_cluster, server_url, name, tmp_path) as migration:
        # The table exceeds 64 MiB, so it is copied as a job of three tasks.
        migration.query_source(rf"""
            CREATE ROLE {name}; CREATE ROLE {name}_mover LOGIN REPLICATION IN ROLE {name};
            GRANT CREATE ON DATABASE {name} TO {name}_mover;
            CREATE TABLE orders (id int PRIMARY KEY, body text); ALTER TABLE orders OWNER TO {name};
            INSERT INTO orders SELECT id, repeat(E'line\n', 380) FROM generate_series(1, 34000) AS id;
            {FREEZE_TRIGGER}""")
        fail_points.enable_point(point_name)
        command = migration.spawn_command("start", "--jobs=1", "--source", f"{migration.source_url}&user={name}_mover")
        fail_points.wait_for_pause(point_name)
        fail_points.enable_point(point_name)
        fail_points.resume_thread(point_name)
        fail_points.wait_for_pause(point_name)
        migration.kill_worker()
        command.communicate()
        migration.query_source("UPDATE orders SET body = NULL WHERE id % 1000 = 0")
        migration.run_command("start")
        migration.run_command("verify")
        assert migration.query_target("SELECT count(*), count(body) FROM orders") == [(34000, 33966)]
        migration.query_target("UPDATE orders SET body = 'altered' WHERE id = 1")
        with pytest.raises(CommandError, match="orders: the source has 34000 rows"):
            migration.run_command("verify")


@pytest.mark.parametrize("parameter", [None, "event_triggers", "session_replication_role"])
def test_frozen_schema_is_copied(
    shared_cluster: Cluster, server_url: str, tmp_path: Path, parameter: str | None
) -> None:
    check_frozen_schema(
        shared_cluster, server_url, tmp_path, parameter and f"GRANT SET ON PARAMETER {parameter} TO {{}}"
    )
