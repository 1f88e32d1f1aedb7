"""`waterline migrate` from stock PostgreSQL."""

import itertools
import random
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil
import psycopg
import pytest

from harness.cluster import CommandError, run_process
from harness.migration import Migration, create_migration, fetch_rows
from harness.paths import POSTGRES_BIN_DIRECTORY
from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres
from harness.workload import INVARIANTS, LoadOptions

DATABASE_NUMBERS = itertools.count()
SOURCE_OBJECTS = "SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication"
LARGE_TEXT = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 200))"
QUOTED_TABLE = '"a""; b/../c :x \\q $$"'
SCHEMA = f"""
CREATE EXTENSION citext;
CREATE TYPE mood AS ENUM ('sad', 'happy');
CREATE DOMAIN required_text AS text NOT NULL;
CREATE TABLE documents (id int PRIMARY KEY, version int, body required_text, notes text);
CREATE TABLE ranks (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, rank int UNIQUE, body text,
    doubled int GENERATED ALWAYS AS (rank * 2) STORED, tripled int GENERATED ALWAYS AS (rank * 3));
CREATE TABLE emails (address citext NOT NULL UNIQUE, visit_count int);
ALTER TABLE emails REPLICA IDENTITY USING INDEX emails_address_key;
CREATE TABLE keyless (amount numeric, payload json, body text);
ALTER TABLE keyless REPLICA IDENTITY FULL;
CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE, label text);
ALTER TABLE deferred REPLICA IDENTITY FULL;
CREATE TABLE parents (id serial PRIMARY KEY);
CREATE TABLE events (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE,
    body text) PARTITION BY RANGE (id);
CREATE TABLE events_low PARTITION OF events FOR VALUES FROM (0) TO (10);
CREATE TABLE events_high (body text, parent_id int, id int NOT NULL);
ALTER TABLE events ATTACH PARTITION events_high DEFAULT;
CREATE TABLE {QUOTED_TABLE} (id bigserial PRIMARY KEY, "user" text, mood mood[], ratio float8, data bytea,
    duration interval, day date, price money, code char(3));
CREATE TABLE audit (id serial PRIMARY KEY, operation text);
CREATE FUNCTION record_operation() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN INSERT INTO public.audit (operation) VALUES (TG_OP); RETURN NULL; END';
CREATE TRIGGER ordinary AFTER INSERT OR DELETE ON parents FOR EACH ROW EXECUTE FUNCTION record_operation();
CREATE TRIGGER always AFTER INSERT OR DELETE ON events FOR EACH ROW EXECUTE FUNCTION record_operation();
ALTER TABLE events ENABLE ALWAYS TRIGGER always;
CREATE MATERIALIZED VIEW audit_count AS SELECT count(*) FROM audit;
CREATE TABLE base (id int PRIMARY KEY);
CREATE TABLE derived (label text, PRIMARY KEY (id)) INHERITS (base);
ALTER TABLE base ADD amount int;
INSERT INTO derived VALUES (-1, 'old', NULL);
ALTER TABLE base ADD CHECK (id > 0) NOT VALID, ADD NOT NULL amount NOT VALID;
INSERT INTO deferred SELECT id, id FROM generate_series(1, 5) AS id;
"""
TABLES = ["documents", "ranks", "emails", "keyless", "deferred", "parents", "events", "audit", QUOTED_TABLE]
# {a} and {b} are random keys.
STATEMENTS = [
    f"INSERT INTO documents VALUES ({{a}}, 0, {LARGE_TEXT}, {LARGE_TEXT})",
    "UPDATE documents SET version = version + 1 WHERE id < {a}",
    "UPDATE documents SET id = {b} WHERE id = {a}",
    "UPDATE documents SET notes = NULL WHERE id = {a}",
    "DELETE FROM documents WHERE id = {a}",
    f"INSERT INTO ranks (rank, body) VALUES ({{a}}, {LARGE_TEXT})",
    "UPDATE ranks SET rank = -1 - rank; UPDATE ranks SET rank = 20 + rank",
    "INSERT INTO emails VALUES ('a{a}', 0)",
    "UPDATE emails SET address = upper(address), visit_count = {b} WHERE address = 'a{a}'",
    f"INSERT INTO keyless VALUES ({{a}}, '[1]', NULL), ({{a}}, '[1]', NULL), ({{a}}.0, NULL, {LARGE_TEXT})",
    "UPDATE keyless SET amount = {b} WHERE amount = {a}",
    "DELETE FROM keyless WHERE ctid = (SELECT min(ctid) FROM keyless WHERE amount = {a})",
    "UPDATE deferred SET id = id + 1",
    "INSERT INTO parents VALUES ({a})",
    "UPDATE parents SET id = {b} WHERE id = {a}",
    "DELETE FROM parents WHERE id = {a}",
    f"INSERT INTO events SELECT {{a}}, max(id), {LARGE_TEXT} FROM parents WHERE id < {{b}}",
    "UPDATE events SET id = {b} WHERE id = {a}",
    f"INSERT INTO {QUOTED_TABLE} VALUES (DEFAULT, E'é\\t\\\\.\\n\\r\\\\N', ARRAY['sad'::mood, NULL], random(), "
    "'\\x000a', '-1 day +{a} hours', '2024-03-04', {b}.5, 'x')",
]


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


@pytest.fixture(scope="module")
def target_cluster(start_shared_cluster):
    return start_shared_cluster(computes=2)


@pytest.fixture
def migration(target_cluster, server_url: str, tmp_path: Path) -> Iterator[Migration]:
    with create_migration(target_cluster, server_url, f"shop_{next(DATABASE_NUMBERS)}", tmp_path) as migration:
        yield migration


def run_random_statements(migration: Migration, seed: int) -> None:
    generator = random.Random(seed)
    with psycopg.connect(migration.source_url, autocommit=True) as connection:
        for statement in generator.choices(STATEMENTS, k=300):
            with suppress(psycopg.errors.UniqueViolation):
                connection.execute(statement.format(a=generator.randrange(20), b=generator.randrange(20)))


def test_every_kind_of_change_is_applied_once(migration: Migration):
    migration.query_source(SCHEMA)
    for setting in ("datestyle = 'SQL, DMY'", "extra_float_digits = -5", "intervalstyle = sql_standard"):
        migration.query_source(f"ALTER DATABASE {migration.database} SET {setting}")
    run_random_statements(migration, seed=0)
    migration.start_migration()
    run_random_statements(migration, seed=1)
    migration.run_command("verify")
    for seed, statement in enumerate(["UPDATE documents SET version = 0", "TRUNCATE parents, keyless CASCADE"], 2):
        with migration.pause_applier():
            migration.query_source(statement)
            run_random_statements(migration, seed)
            migration.wait_until_received()
        assert "equal_tables 12" in migration.run_command("verify")
    with psycopg.connect(migration.source_url) as open_transaction:
        open_transaction.execute("INSERT INTO parents VALUES (99); REFRESH MATERIALIZED VIEW audit_count")
        with pytest.raises(CommandError, match="open transactions: process"):
            migration.run_command("cutover")
    migration.run_command("cutover")

    for run_query in (migration.query_source, migration.query_target):
        run_query(f"ALTER DATABASE {migration.database} RESET ALL")
        run_query("INSERT INTO ranks (rank) VALUES (99); INSERT INTO events VALUES (99); DELETE FROM parents")
    for table in [*TABLES, "base", "audit_count"]:
        query = f"SELECT stored::text FROM {table} AS stored ORDER BY 1"
        assert migration.query_target(query) == migration.query_source(query), table
    assert migration.query_source(SOURCE_OBJECTS) == []
    assert migration.query_target("SELECT to_regnamespace('waterline_migration')") == [(None,)]
    assert list(migration.state_directory.iterdir()) == []
    with pytest.raises(psycopg.errors.CheckViolation):
        migration.query_target("INSERT INTO derived (id, amount) VALUES (-2, 1)")


def test_report_lists_every_refusal_and_leaves_the_source_unchanged(migration: Migration):
    migration.query_source("""
        CREATE TABLE keyless (id int);
        CREATE TABLE shapes (id int PRIMARY KEY, area box);
        CREATE INDEX shapes_area ON shapes USING spgist (area);
        CREATE UNLOGGED TABLE cache (id int PRIMARY KEY);
        CREATE ROLE missing_role;
        GRANT SELECT ON shapes TO missing_role;
        SELECT lo_create(0)""")
    with pytest.raises(CommandError) as error:
        migration.start_migration()
    for expected in ("keyless REPLICA IDENTITY FULL", "INDEX public.shapes_area", "unlogged", "missing_role", "large"):
        assert expected in str(error.value)
    migration.query_source("UPDATE keyless SET id = 1")
    assert migration.query_source(SOURCE_OBJECTS) == []
    assert migration.cluster.query(f"SELECT 1 FROM pg_database WHERE datname ~ 'trial|{migration.database}$'") == []


@pytest.mark.parametrize(
    ("statement", "cause"),
    [
        ("ALTER TABLE items ADD note text; INSERT INTO items VALUES (2, 2, 'x')", "TABLE public.items"),
        ("ALTER TABLE items ALTER amount TYPE int USING amount * 100", "public.items was renamed or replaced"),
        ("CREATE TABLE keyless AS SELECT 1 AS id; UPDATE keyless SET id = 2", "TABLE public.keyless"),
    ],
)
def test_schema_change_stops_the_migration(migration: Migration, statement: str, cause: str):
    migration.query_source("CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 1)")
    migration.start_migration()
    migration.query_source(statement)
    if "INSERT" in statement:
        wait_until(lambda: migration.get_status()["phase"] == "failed", "the failure")
        assert cause in migration.get_status()["error"]
        migration.wait_until_received()
    with pytest.raises(CommandError, match=f"schema has changed: {cause}"):
        migration.run_command("cutover")
    assert migration.query_target("TABLE items") == [(1, 1)]
    migration.run_command("abort")
    assert migration.query_source(SOURCE_OBJECTS) == []


def test_password_stays_private_and_verify_finds_a_difference(migration: Migration):
    [(hba_path,)] = migration.query_source("SHOW hba_file")
    Path(hba_path).write_text("local all mover scram-sha-256\nlocal all all trust\n")
    migration.cluster.query("CREATE ROLE mover")
    migration.query_source(f"""
        SELECT pg_reload_conf();
        CREATE ROLE mover LOGIN REPLICATION PASSWORD 'Hidden9@/';
        ALTER DATABASE {migration.database} OWNER TO mover;
        SET ROLE mover;
        CREATE TABLE items (id int PRIMARY KEY, amount int);
        INSERT INTO items VALUES (1, 1)""")
    with psycopg.connect(migration.source_url) as open_transaction:
        open_transaction.execute("INSERT INTO items VALUES (2, 2)")
        url = migration.source_url.replace("postgres@", "mover:Hidden9%40%2F@")
        command = migration.spawn_command("start", "--source", url)
        wait_until(lambda: migration.query_source("SELECT 1 FROM pg_replication_slots"), "the slot's creation")
        process = psutil.Process(command.pid)
        texts = [str(member.cmdline()) for member in (process, *process.children(recursive=True))]
    texts += [command.communicate()[0], migration.run_command("status"), migration.run_command("verify")]
    assert "Hidden9" not in str([*texts, migration.get_path("worker.log").read_text()])
    assert migration.get_path("plan.json").stat().st_mode & 0o077 == 0

    migration.query_target("UPDATE items SET amount = 3 WHERE id = 2")
    with pytest.raises(CommandError, match=r"public\.items: the source has 2 rows"):
        migration.run_command("verify")


@pytest.mark.parametrize("is_parallel", [False, True])
def test_transaction_larger_than_a_batch_survives_kills(migration: Migration, is_parallel: bool):
    migration.query_source("CREATE TABLE logs (id int, body text); ALTER TABLE logs REPLICA IDENTITY FULL")
    migration.query_source("CREATE TABLE items (id int PRIMARY KEY)")
    migration.start_migration(*["--parallel-apply"] * is_parallel)
    with migration.cluster.connect_postgres(database=migration.database, autocommit=False) as blocker:
        # One lane waits for this key. With --parallel-apply, the others commit their shares of the second batch.
        blocker.execute("INSERT INTO items VALUES (40000) ON CONFLICT DO NOTHING")
        migration.query_source("""
            WITH ids AS (INSERT INTO items SELECT generate_series(1, 70000) RETURNING id)
            INSERT INTO logs SELECT id, repeat('x', 1000) FROM ids""")
        if is_parallel:
            query = "SELECT 1 FROM items WHERE id > 40000 LIMIT 1"
            wait_until(lambda: migration.query_target(query), "a partial batch")
            assert 0 < migration.get_status()["applied_changes"] < 80000
        else:
            wait_until(migration.has_target_lock_waiter, "the applier's lock wait")
            assert migration.query_target("SELECT id FROM items UNION ALL SELECT id FROM logs") == []
            assert migration.get_status()["applied_changes"] == 0
        migration.kill_worker()
        blocker.rollback()
    migration.run_command("start")
    migration.run_command("verify")
    assert migration.query_target("SELECT count(*), count(DISTINCT id) FROM logs") == [(70000, 70000)]
    assert not migration.get_path("spool/000000000000").exists()


def test_workload_moves_across_kills_of_the_tool_and_of_nodes(migration: Migration):
    cluster, order_count = migration.cluster, 10_000
    migration.load_workload(order_count)
    # Sparse pages give a bulk job several tasks with few rows.
    migration.query_source("""
        CREATE TABLE history (id int PRIMARY KEY, code int UNIQUE DEFERRABLE, product_id int REFERENCES products,
            padding char(500)) WITH (fillfactor = 10);
        INSERT INTO history SELECT id, id, 1, '' FROM generate_series(1, 25000) AS id""")

    def wait_for_progress(field: str, minimum: int) -> None:
        wait_until(lambda: migration.get_status().get(field, 0) > minimum, f"{field} above {minimum}")

    with migration.run_workload(LoadOptions(order_count, 600, client_count=4, rate=500)) as workload:
        command = migration.spawn_command("start", "--source", migration.source_url, "--jobs=2")
        for copied_bytes, is_snapshot_lost in [(50 << 20, False), (100 << 20, True)]:
            wait_until(lambda: migration.get_status().get("phase") in ("copying", "following"), "the copy")
            while migration.get_status().get("copied_bytes", copied_bytes) < copied_bytes:
                migration.query_source("UPDATE history SET code = -code WHERE id IN (1, 25000)")
            migration.kill_worker()
            command.communicate()
            if is_snapshot_lost:
                migration.query_source("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
            command = migration.spawn_command("start")
        cluster.kill_node("compute-1")
        assert "copied_tables 6" in command.communicate()[0]
        cluster.restart_node("compute-1")
        for node_name in ("compute-0", cluster.get_leader(), None):
            wait_for_progress("applied_transactions", migration.get_status().get("applied_transactions", 0))
            if node_name:
                cluster.kill_node(node_name)
                cluster.restart_node(node_name)
            else:
                migration.kill_worker()
                migration.run_command("start")
        migration.run_command("verify")
        with pytest.raises(CommandError, match="still being written"):
            migration.run_command("cutover")
        assert workload.is_running()
    migration.run_command("verify")
    migration.kill_worker()
    migration.run_command("cutover")
    migration.query_target("SELECT place_order(1, 1, 1, 1, false)")
    for statement in INVARIANTS:
        assert migration.query_target(statement) == [(0,)]


def start_items_migration(migration: Migration) -> str:
    """Returns the name of the slot and of the publication."""
    migration.query_source("CREATE TABLE items (id serial PRIMARY KEY); INSERT INTO items VALUES (1)")
    migration.start_migration("--jobs=2")
    return str(migration.query_source("SELECT pubname FROM pg_publication")[0][0])


@pytest.mark.parametrize(
    ("alteration", "reversal"),
    [
        ("DROP TABLE items", "ADD TABLE items"),
        ("SET (publish = 'update')", "SET (publish = 'insert, update, delete, truncate')"),
    ],
)
def test_altered_publication_stops_the_migration(migration: Migration, alteration: str, reversal: str):
    name = start_items_migration(migration)
    migration.query_source(f"ALTER PUBLICATION {name} {alteration}")
    migration.query_source("INSERT INTO items VALUES (2)")
    migration.query_source(f"ALTER PUBLICATION {name} {reversal}")
    with pytest.raises(CommandError, match=f"publication {name} was altered"):
        migration.run_command("cutover")


def test_advanced_slot_stops_the_migration(migration: Migration):
    name = start_items_migration(migration)
    migration.kill_worker()
    wait_until(lambda: not migration.query_source("SELECT 1 FROM pg_replication_slots WHERE active"), "an idle slot")
    migration.query_source("INSERT INTO items VALUES (2)")
    migration.query_source(f"SELECT pg_replication_slot_advance('{name}', pg_current_wal_lsn())")
    for action in ("cutover", "start", "cutover"):
        with pytest.raises(CommandError, match="another client has advanced"):
            migration.run_command(action)
    wait_until(lambda: migration.get_status()["phase"] == "failed", "the failure")


@pytest.mark.parametrize(
    ("statement", "cause"),
    [
        ("INSERT INTO items VALUES (2)", "changes during the cutover: 1"),
        ("CREATE TABLE late AS SELECT 1 AS id", "TABLE public.late"),
    ],
)
def test_write_during_the_cutover_fails_it(migration: Migration, statement: str, cause: str):
    migration.query_source("CREATE MATERIALIZED VIEW blocked AS SELECT pg_advisory_xact_lock(1)::text")
    start_items_migration(migration)
    with migration.cluster.connect_postgres(database=migration.database, autocommit=False) as blocker:
        blocker.execute("SELECT pg_advisory_xact_lock(1)")
        command = migration.spawn_command("cutover")
        urls = [migration.cluster.get_postgres_url(compute_index=index) for index in range(2)]
        query = "SELECT 1 FROM pg_stat_activity WHERE query = 'REFRESH MATERIALIZED VIEW public.blocked'"
        wait_until(lambda: any(fetch_rows(url, query) for url in urls), "the cutover's refresh")
        migration.query_source(statement)
    assert cause in command.communicate()[0]


@pytest.mark.parametrize("is_target_complete", [False, True])
def test_write_after_a_killed_cutover_is_applied_or_reported(migration: Migration, is_target_complete: bool):
    start_items_migration(migration)
    # The states that a kill leaves before and after the cutover's last transaction on the target.
    migration.kill_worker()
    migration.get_path("cutover.json").write_text("1")
    if is_target_complete:
        migration.query_target("DROP SCHEMA waterline_migration CASCADE")
    migration.query_source("INSERT INTO items VALUES (2)")
    if is_target_complete:
        with pytest.raises(CommandError, match="written after the interrupted cutover"):
            migration.run_command("cutover")
    else:
        migration.run_command("cutover")
        assert migration.query_target("TABLE items ORDER BY 1") == [(1,), (2,)]


@pytest.mark.parametrize("operator", ["<>", "="])
def test_inherited_not_valid_constraints_are_restored(migration: Migration, operator: str):
    migration.query_source("""
        CREATE TABLE c_root (id int PRIMARY KEY, amount int);
        CREATE TABLE b_child (PRIMARY KEY (id)) INHERITS (c_root);
        CREATE TABLE a_leaf (PRIMARY KEY (id)) INHERITS (b_child);
        CREATE TABLE parts (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
        CREATE TABLE old_part PARTITION OF parts FOR VALUES FROM (MINVALUE) TO (0);
        INSERT INTO a_leaf VALUES (-1); INSERT INTO parts VALUES (-1)""")
    for table in ("a_leaf", "b_child", "c_root", "parts"):
        migration.query_source(f"""ALTER TABLE {table} ADD CONSTRAINT positive CHECK (id > 0) NOT VALID,
            ADD CONSTRAINT required NOT NULL amount NOT VALID""")
    migration.query_source("CREATE TABLE new_part PARTITION OF parts DEFAULT")
    migration.start_migration()
    migration.run_command("verify")
    migration.run_command("cutover")
    # pg_dump changes the flags of a later partition's constraints, so the control is a restore into stock PostgreSQL.
    dump_path = migration.state_directory / "schema.dump"
    control_url = migration.source_url.replace(f"/{migration.database}?", f"/{migration.database}_restored?")
    migration.query_source(f"CREATE DATABASE {migration.database}_restored")
    run_process(POSTGRES_BIN_DIRECTORY / "pg_dump", "-sFc", f"--file={dump_path}", migration.source_url)
    run_process(POSTGRES_BIN_DIRECTORY / "pg_restore", f"--dbname={control_url}", dump_path)
    query = f"""SELECT conrelid::regclass::text, conname, convalidated AND conrelid {operator} 'new_part'::regclass,
        conislocal, coninhcount FROM pg_constraint WHERE conname IN ('positive', 'required') ORDER BY 1, 2"""
    assert migration.query_target(query) == fetch_rows(control_url, query)


def test_state_tables_are_not_published(migration: Migration):
    migration.query_source("CREATE TABLE items (id int PRIMARY KEY)")
    migration.start_migration()
    migration.query_target("CREATE PUBLICATION everything FOR ALL TABLES")
    assert migration.query_target("SELECT tablename FROM pg_publication_tables") == [("items",)]
