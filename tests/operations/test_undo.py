"""Reads and restores by time in a running cluster, under the default retention."""

import json
import os
import subprocess
from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster, CommandError, wait_until
from harness.offload import fetch_offloaded
from harness.undo import SMALL_TOPOLOGY, check_engines, read_clock, run_load
from upgrade.releases import CURRENT_RELEASE, SIMULATION_VARIABLE

GRANT = '{ database = "postgres", schema = "public", table = "granted" }'
ANALYST = f'{{ name = "analyst", token = "{"t" * 32}", grants = [{GRANT}] }}'
COUPONS = """
CREATE ROLE shop; CREATE ROLE clerk; CREATE TYPE color AS ENUM ('red', 'blue');
CREATE FUNCTION is_shop(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN current_user = 'shop'; END$$;
CREATE TABLE coupons (
    id serial PRIMARY KEY, removed int, code text COLLATE "C" NOT NULL UNIQUE,
    amount numeric(8, 2) DEFAULT 1 + 1 CHECK (amount > 0), number bigint GENERATED ALWAYS AS IDENTITY (INCREMENT 5),
    doubled int GENERATED ALWAYS AS (id * 2) STORED, "a ""b" color[]
);
INSERT INTO coupons (code, "a ""b") SELECT E'c\\t' || n, '{blue}' FROM generate_series(1, 500) AS n;
ALTER TABLE coupons DROP removed, OWNER TO shop; CREATE INDEX "x USING y" ON coupons (lower(code) DESC) WHERE id > 3;
SET ROLE shop; ALTER TABLE coupons ADD CONSTRAINT by_owner CHECK (is_shop(id)); RESET ROLE;
GRANT SELECT ON coupons TO clerk; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk
"""
DEFINITION = """
SELECT
    ARRAY(SELECT (attname, format_type(atttypid, atttypmod), attnotnull, attcollation, attidentity,
        attgenerated)::text
        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
    ARRAY(SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = c.oid ORDER BY 1),
    ARRAY(SELECT substring(pg_get_indexdef(indexrelid) FROM 'USING btree.*')
        FROM pg_index WHERE indrelid = c.oid ORDER BY 1),
    relowner::regrole::text
FROM pg_class AS c WHERE relname = '{}'
"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Iterator[Cluster]:
    cluster = start_shared_cluster([f"analytics.user=[{ANALYST}]"], **SMALL_TOPOLOGY)
    with run_load(cluster):
        yield cluster


def test_read_time_selects_the_commits_up_to_it(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE prices AS SELECT n AS id, n AS price FROM generate_series(1, 1000) AS n")
    total, times = "SELECT sum(price)::bigint FROM prices", []
    for _ in range(2):
        times.append(read_clock(cluster))
        cluster.query("UPDATE prices SET price = price + 1")
    with cluster.connect_postgres() as connection:
        for time, expected in zip([*times, "now"], [500_500, 501_500, 502_500], strict=True):
            connection.execute(f"SET waterline.read_time = '{time}'; RESET waterline.offload_min_rows")
            assert connection.execute(total).fetchall() == [(expected,)]
            connection.execute("SET waterline.offload_min_rows = 0")
            assert fetch_offloaded(cluster, connection, total) == [(expected,)]
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction, match="read_time"):
            connection.execute("DELETE FROM prices")
        connection.execute("RESET ALL; BEGIN; DECLARE newest CURSOR FOR SELECT price FROM prices WHERE id = 1")
        connection.execute(f"SET LOCAL waterline.read_time = '{times[0]}'")
        assert connection.execute("FETCH newest").fetchall() == [(3,)]
        assert connection.execute(total).fetchall() == [(500_500,)]
        connection.execute("COMMIT")
        assert connection.execute(total).fetchall() == [(502_500,)]
    option = "-c waterline.read_time=" + times[1].replace(" ", "T")
    with cluster.connect_postgres(options=option) as connection:
        assert connection.execute(total).fetchall() == [(501_500,)]


def test_read_time_follows_its_session_between_backends(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE flags (id int PRIMARY KEY, flag int); INSERT INTO flags VALUES (1, 1)")
    # The gateway answers such a read itself once it recurs.
    read = "SELECT flag FROM flags WHERE id = %s"
    with cluster.connect_postgres() as reader, cluster.connect_postgres() as writer:
        assert {reader.execute(read, [1], prepare=True).fetchone() for _ in range(20)} == {(1,)}
        reader.execute("SET waterline.read_time = 'now'")
        for flag in range(2, 20):
            writer.execute("UPDATE flags SET flag = %s", [flag])
            assert reader.execute(read, [1], prepare=True).fetchall() == [(1,)]


def test_invalid_read_time_is_refused(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        for statement, sqlstate in [
            ("SET waterline.read_time = '2001-01-01'", "72000"),
            ("SET waterline.read_time = '-infinity'", "72000"),
            ("SET waterline.read_time = '2999-01-01'", "22023"),
            ("SET waterline.read_time = 'never'", "22007"),
            ("ALTER ROLE postgres SET waterline.read_time = 'now'", "22023"),
            ("SET ROLE pg_read_all_data; SET waterline.read_time = 'now'", "42501"),
            ("SET ROLE pg_read_all_data; SET waterline.read_time = 'now (LSN 9)'", "42501"),
        ]:
            with pytest.raises(psycopg.Error) as failure:
                connection.execute(statement)
            assert failure.value.sqlstate == sqlstate, statement
            assert connection.execute("SHOW waterline.read_time").fetchall() == [("",)]
    # A pooled backend would keep the time of its first session.
    with pytest.raises(psycopg.OperationalError, match="invalid value for parameter"):
        cluster.connect_postgres(options="-c waterline.read_time=Now").execute("SELECT")


def test_dropped_table_is_restored_with_its_definition(cluster: Cluster) -> None:
    cluster.query(COUPONS)
    rows, definition = cluster.query("TABLE coupons ORDER BY id"), cluster.query(DEFINITION.format("coupons"))
    time = read_clock(cluster)
    cluster.query("DELETE FROM coupons WHERE id > 10")
    cluster.query("DROP TABLE coupons")
    command = [
        cluster.binary,
        "restore-table",
        "--dir",
        cluster.directory,
        "coupons",
        "--at-time",
        time,
        "--as=coupons",
    ]
    environment = os.environ | {"TMPDIR": str(cluster.directory)}
    with cluster.connect_postgres() as blocker:
        # It keeps the command from committing before it is killed.
        blocker.execute("BEGIN; CREATE TABLE coupons ()")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env=environment) as process:
            assert process.stderr and any("reading" in line for line in process.stderr)
            process.kill()
        blocker.execute("ROLLBACK")
    cluster.run_command(*command[1:2], *command[4:])
    assert cluster.query("TABLE coupons ORDER BY id") == rows
    assert cluster.query(DEFINITION.format("coupons")) == definition
    assert cluster.query("SELECT has_table_privilege('clerk', 'coupons', 'SELECT')") == [(False,)]
    with cluster.connect_postgres() as connection:
        connection.execute("SET ROLE shop")
        insert = "INSERT INTO coupons (code) VALUES ('new') RETURNING id > 500, number > 2496, amount"
        assert connection.execute(insert).fetchall() == [(True, True, 2)]
    check_engines(cluster, "SELECT count(*), max(code) FROM coupons", [(501, "new")])


def test_deleted_rows_are_restored_under_another_name(cluster: Cluster) -> None:
    cluster.query(
        """CREATE TABLE notes (id int PRIMARY KEY, note text) PARTITION BY HASH (id); CREATE INDEX ON notes (note);
        CREATE TABLE notes_0 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE notes_1 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        INSERT INTO notes SELECT n, n FROM generate_series(1, 100) AS n; ALTER TABLE notes ENABLE ROW LEVEL SECURITY"""
    )
    time = read_clock(cluster)
    cluster.query("DELETE FROM notes")
    tables = cluster.query("SELECT count(*) FROM pg_class")
    for table, at_time, name, message in [
        ("notes", "2001-01-01 00:00Z", "old", "precedes the retained history"),
        ("notes", "2999-01-01 00:00Z", "old", "in the future"),
        ("missing", time, "old", "no table is named"),
        ("notes", time, "notes_0", "already exists"),
        ("notes", time, "n" * 64, "1 to 63 bytes"),
        ("notes", time, "granted", "analytics user"),
    ]:
        with pytest.raises(CommandError, match=message):
            cluster.run_command("restore-table", table, "--at-time", at_time, "--as", name)
    assert cluster.query("SELECT count(*) FROM pg_class") == tables
    cluster.run_command("restore-table", "public.notes", "--at-time", time, "--as", 'a"; b/../c')
    count = 'SELECT count(*) FROM "a""; b/../c"'
    assert cluster.query(count) == [(100,)]
    assert cluster.run_psql("-c", "SET ROLE pg_read_all_data", "-c", count) == "0\n"


def test_restored_partition_keeps_its_owner_and_sequence_options(cluster: Cluster) -> None:
    cluster.query(
        """CREATE ROLE seller;
        CREATE TABLE sales (id int GENERATED ALWAYS AS IDENTITY, "n'" int) PARTITION BY LIST (id);
        CREATE TABLE sales_0 PARTITION OF sales DEFAULT; INSERT INTO sales DEFAULT VALUES;
        ALTER TABLE sales_0 OWNER TO seller; CREATE SEQUENCE numbers INCREMENT -50;
        ALTER SEQUENCE numbers OWNER TO seller;
        ALTER SEQUENCE numbers OWNED BY sales_0."n'"; ALTER TABLE sales_0 ALTER "n'" SET DEFAULT nextval('numbers');
        INSERT INTO sales_0 DEFAULT VALUES"""
    )
    time = read_clock(cluster)
    cluster.query("ALTER ROLE seller RENAME TO former_seller; CREATE ROLE seller")
    cluster.run_command("restore-table", "sales_0", "--at-time", time, "--as", "old_sales")
    assert cluster.query("TABLE old_sales ORDER BY id") == [(1, None), (2, -1)]
    assert cluster.query("SELECT tableowner::text FROM pg_tables WHERE tablename = 'old_sales'") == [("former_seller",)]
    [(first,), (second,)] = cluster.query("""INSERT INTO old_sales (id) VALUES (3), (4) RETURNING "n'" """)
    assert first < -1 and second == first - 50


def test_purge_ends_the_history_on_request(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.fold_interval_ms": 500}, **SMALL_TOPOLOGY)
    cluster.query("CREATE TABLE people AS SELECT 'zz-secret ' || n AS name FROM generate_series(1, 2) AS n")
    # DuckDB leaves a lease of two hours.
    check_engines(cluster, "SELECT count(*) FROM people", [(2,)])
    time, [old_path] = read_clock(cluster), list_files(cluster)
    cluster.query("DELETE FROM people WHERE name = 'zz-secret 1'")
    assert "86400 s" in cluster.run_command("purge", "people")
    read_past = ("-c", f"SET waterline.read_time = '{time}'", "-c", "SELECT count(*) FROM people")
    assert cluster.run_psql(*read_past) == "2\n"
    cluster.run_command("purge", "people", "--end-history-of-all-tables")
    assert cluster.list_objects(old_path) == []
    with pytest.raises(CommandError, match="snapshot too old"):
        cluster.run_psql(*read_past)
    check_engines(cluster, "SELECT name FROM people", [("zz-secret 2",)])


def test_end_of_history_erases_a_former_primary_key(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.retention_seconds": 4}, **SMALL_TOPOLOGY)
    key = b"zqxjkvbwpy"
    cluster.query(f"CREATE TABLE people (name text PRIMARY KEY); INSERT INTO people VALUES ('{key.decode()}')")
    cluster.query("UPDATE people SET name = 'anonymous'")
    cluster.run_command("purge", "people", "--end-history-of-all-tables")
    cluster.stop()
    paths = [*cluster.list_objects("tables/**/*.parquet"), *cluster.directory.glob("pageserver-0/layers/*")]
    assert paths and [path for path in paths if key in path.read_bytes()] == []


def test_times_need_the_finalized_upgrade(start_cluster) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(SIMULATION_VARIABLE, CURRENT_RELEASE)
        cluster: Cluster = start_cluster(**SMALL_TOPOLOGY)
    cluster.stop()
    cluster.start()
    cluster.query("CREATE TABLE people AS SELECT 1 AS id")
    cluster.tier()
    read_now = ("-c", "SET waterline.read_time = 'now'", "-c", "TABLE people")
    with pytest.raises(CommandError, match="requires cluster version 6"):
        cluster.run_psql(*read_now)
    for command, *arguments in [("branch create", "staging"), ("purge", "people", "--end-history-of-all-tables")]:
        with pytest.raises(CommandError, match="requires cluster version 6"):
            cluster.run_command(command, *arguments)
    wait_until(lambda: cluster.run_command("upgrade finalize"), "the upgrade", 120, (CommandError,))
    assert cluster.run_psql(*read_now) == "1\n"


def list_files(cluster: Cluster) -> list[str]:
    return [file["path"] for file in json.loads(cluster.run_command("files", "--table=people", "--json"))["files"]]
