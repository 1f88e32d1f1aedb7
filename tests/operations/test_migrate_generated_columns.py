"""`waterline migrate` stores the source's values of generated columns, or shows where the target's differ."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, CommandError
from harness.migration import Migration, create_migration
from harness.stock_postgres import run_stock_postgres

DATABASE_NUMBERS = itertools.count()
OLDER_SERVER_PATHS = sorted(Path("/usr/lib/postgresql").glob("1[4-7]/bin/postgres"))
# Only the writing session knows the rate. `body` and `label` are TOAST values, which the stream omits if unchanged.
SCHEMA = """
CREATE FUNCTION get_tax(net int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS $$BEGIN RETURN net * coalesce(nullif(current_setting('shop.rate', true), ''), '5')::int / 100; END$$;
CREATE DOMAIN amount AS int NOT NULL;
CREATE TABLE keyed (id int PRIMARY KEY, dropped int, net int, body text, note text,
    tax amount GENERATED ALWAYS AS (public.get_tax(net)) STORED, label text GENERATED ALWAYS AS (body || net) STORED);
ALTER TABLE keyed DROP dropped; CREATE INDEX ON keyed (tax);
CREATE TABLE keyless (LIKE keyed INCLUDING GENERATED); ALTER TABLE keyless REPLICA IDENTITY FULL;
CREATE TABLE partitioned (LIKE keyed INCLUDING GENERATED, PRIMARY KEY (id)) PARTITION BY RANGE (id);
CREATE TABLE first_partition PARTITION OF partitioned DEFAULT"""
TABLES = ["keyed", "keyless", "partitioned"]
INSERT = """INSERT INTO {{table}} (id, net, body)
    SELECT {}, 100, string_agg(md5(number::text), '') FROM generate_series(1, 200) AS number"""


@pytest.fixture(scope="module")
def server_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


@pytest.fixture
def migration(shared_cluster: Cluster, server_url: str, tmp_path: Path) -> Iterator[Migration]:
    with create_migration(shared_cluster, server_url, f"taxed_{next(DATABASE_NUMBERS)}", tmp_path) as migration:
        yield migration


def write_tables(migration: Migration, rate: int, statement: str) -> None:
    migration.query_source(";".join([f"SET shop.rate = {rate}", *(statement.format(table=name) for name in TABLES)]))


def check_taxes(migration: Migration, expected: list[tuple[int, int]]) -> None:
    for table in TABLES:
        assert migration.query_target(f"SELECT id, tax FROM {table} ORDER BY id") == expected
        assert migration.query_target(f"SELECT id FROM {table} WHERE label IS DISTINCT FROM body || net") == []


def test_copy_and_stream_keep_values(migration: Migration) -> None:
    migration.query_source(SCHEMA)
    for row_id in (1, 2, 3):
        write_tables(migration, 10 + row_id, INSERT.format(row_id))
    migration.start_migration()
    write_tables(migration, 20, INSERT.format(4))
    write_tables(migration, 30, "UPDATE {table} SET note = 'paid' WHERE id = 1")
    write_tables(migration, 40, "UPDATE {table} SET net = 200 WHERE id = 2; DELETE FROM {table} WHERE id = 3")
    migration.run_command("verify")
    migration.run_command("cutover")
    check_taxes(migration, [(1, 11), (2, 80), (4, 20)])

    migration.query_target(";".join(f"UPDATE {table} SET net = 1000 WHERE id = 4" for table in TABLES))
    check_taxes(migration, [(1, 11), (2, 80), (4, 50)])


def test_verify_names_key_and_values(migration: Migration) -> None:
    migration.query_source("""
        CREATE FUNCTION get_rate(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS $$BEGIN RETURN current_setting('shop.rate'); END$$;
        CREATE TABLE orders (id int PRIMARY KEY, rate int GENERATED ALWAYS AS (get_rate(id)) STORED);
        SET shop.rate = 20; INSERT INTO orders SELECT generate_series(1, 1000)""")
    migration.start_migration()
    migration.query_target("SET shop.rate = 5; UPDATE orders SET id = id WHERE id = 77")
    with pytest.raises(CommandError) as error:
        migration.run_command("verify")
    assert 'for ("id") = (77), ("rate") is (20) in the source and (5) in the target' in str(error.value)


def test_setting_survives_invalidation_and_ends_with_statement(shared_cluster: Cluster) -> None:
    with psycopg.connect(shared_cluster.get_postgres_url(), autocommit=True) as connection:
        # The check changes the table's statistics, so its own backend rebuilds the table's descriptor.
        connection.execute("""
            CREATE FUNCTION analyze_table(id int) RETURNS boolean LANGUAGE plpgsql AS $$
            BEGIN PERFORM pg_restore_relation_stats('schemaname', 'public', 'relname', 'supplied', 'relpages', id);
                RETURN id < 10; END$$;
            CREATE TABLE supplied (id int CHECK (analyze_table(id)),
                doubled int GENERATED ALWAYS AS (id * 2) STORED)""")
        connection.execute("""SELECT set_config('waterline.restricted_role', current_user, false);
            SET waterline.supplied_generated_columns = 'public.supplied'""")

        def copy_rows(text: str) -> None:
            with connection.cursor().copy("COPY supplied (id, doubled) FROM STDIN") as copy:
                copy.write(text)

        copy_rows("1\t7\n2\t8\n3\t9\n")
        with pytest.raises(psycopg.errors.CheckViolation):
            copy_rows("10\t7\n")
        connection.execute("INSERT INTO supplied VALUES (5)")
        assert connection.execute("TABLE supplied ORDER BY id").fetchall() == [(1, 7), (2, 8), (3, 9), (5, 10)]


@pytest.mark.skipif(not OLDER_SERVER_PATHS, reason="no server of PostgreSQL 14 to 17 is in /usr/lib/postgresql")
def test_cutover_copies_unpublished_columns(shared_cluster: Cluster, tmp_path: Path) -> None:
    with (
        run_stock_postgres("wal_level=logical", bin_directory=OLDER_SERVER_PATHS[0].parent) as server_url,
        create_migration(shared_cluster, server_url, "unpublished", tmp_path) as migration,
    ):
        migration.query_source(f"{SCHEMA}; {';'.join(f'ALTER TABLE {table} DROP label' for table in TABLES)}")
        write_tables(migration, 11, INSERT.format(1))
        migration.start_migration()
        write_tables(migration, 5, INSERT.format(2))
        write_tables(migration, 5, "UPDATE {table} SET note = 'paid' WHERE id = 2")
        migration.run_command("verify")
        write_tables(migration, 20, INSERT.format(3))
        migration.run_command("cutover")
        for table in TABLES:
            assert migration.query_target(f"SELECT id, tax FROM {table} ORDER BY id") == [(1, 11), (2, 5), (3, 20)]
