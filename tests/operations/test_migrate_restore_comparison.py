"""A migration under seeded writes gives the answers of `pg_restore` in the source's locale and settings."""

import random
from pathlib import Path

import psycopg
import pytest

from harness.cluster import run_process
from harness.migration import create_migration, fetch_rows
from harness.paths import POSTGRES_BIN_DIRECTORY
from harness.stock_postgres import run_stock_postgres

CONFIGURATIONS = [
    (
        "LOCALE_PROVIDER icu ICU_LOCALE 'tr-TR' LOCALE 'C.UTF-8'",
        {"timezone": "Asia/Kolkata", "datestyle": "SQL, DMY", "default_text_search_config": "turkish"},
    ),
    (
        "LOCALE_PROVIDER libc LOCALE 'C'",
        {"timezone": "America/St_Johns", "intervalstyle": "sql_standard", "extra_float_digits": "-9"},
    ),
]
SCHEMA = """
CREATE EXTENSION pg_trgm;
CREATE FUNCTION to_label(timestamptz, interval, float8) RETURNS text IMMUTABLE RETURN concat($1, ' ', $2, ' ', $3);
CREATE FUNCTION to_day(timestamptz) RETURNS date IMMUTABLE RETURN $1::date;
CREATE FUNCTION to_words(text) RETURNS tsvector IMMUTABLE RETURN to_tsvector($1);
CREATE TABLE keyed (id int PRIMARY KEY, name text, created_at timestamptz, duration interval, ratio float8,
    label text GENERATED ALWAYS AS (public.to_label(created_at, duration, ratio)) STORED);
CREATE TABLE keyless (LIKE keyed INCLUDING GENERATED); ALTER TABLE keyless REPLICA IDENTITY FULL;
CREATE MATERIALIZED VIEW days AS SELECT created_at::date::text AS day, min(upper(name)) FROM keyed GROUP BY 1"""
INDEXES = ["(lower(name))", "(to_day(created_at))", "USING gin (to_words(name))", "USING gin (name gin_trgm_ops)"]
NAMES = ["Işık", "İzmir", "ışıklar", "“kitaplar”", "Молоко", "milk"]  # noqa: RUF001
CONDITIONS = [
    "true",
    "lower(name) > 'i'",
    "to_day(created_at) = make_date(2026, 3, 8)",
    "to_words(name) @@ plainto_tsquery('kitaplar')",
    "name % 'молоко'",
]
QUERIES = [
    "TABLE days ORDER BY 1",
    *(
        f"SELECT stored::text FROM {table} AS stored WHERE {condition} ORDER BY 1"
        for table in ("keyed", "keyless")
        for condition in CONDITIONS
    ),
]


def write_rows(url: str, generator: random.Random) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        for _ in range(100):
            table, row_id = generator.choice(["keyed", "keyless"]), generator.randrange(30)
            values = (
                f"'{generator.choice(NAMES)}', to_timestamp({1772900000 + generator.randrange(150000)}), "
                f"make_interval(days => {generator.randrange(-2, 3)}, hours => {generator.randrange(-2, 3)}), "
                f"1 + {generator.randrange(9)}e-12"
            )
            insert = f"INSERT INTO {table} VALUES ({row_id}, {values}) ON CONFLICT DO NOTHING"
            update = f"UPDATE {table} SET (name, created_at, duration, ratio) = ({values}) WHERE id = {row_id}"
            connection.execute(generator.choice([insert, insert, update, f"DELETE FROM {table} WHERE id = {row_id}"]))


def fetch_answers(url: str, settings: dict[str, str], uses_indexes: bool) -> list[object]:
    with psycopg.connect(url, autocommit=True) as connection:
        plan_settings = {"enable_seqscan": not uses_indexes, "enable_indexscan": uses_indexes}
        for name, value in (settings | plan_settings | {"enable_bitmapscan": uses_indexes}).items():
            connection.execute(f"SET {name} = '{value}'")
        return [connection.execute(query).fetchall() for query in QUERIES]


@pytest.mark.parametrize("seed", range(len(CONFIGURATIONS)))
def test_target_answers_as_restored_database(shared_cluster, tmp_path: Path, seed: int) -> None:
    (locale_options, settings), generator, database = CONFIGURATIONS[seed], random.Random(seed), f"shop_{seed}"
    with (
        run_stock_postgres("wal_level=logical") as server_url,
        create_migration(shared_cluster, server_url, database, tmp_path) as migration,
    ):
        fetch_rows(server_url, f"DROP DATABASE {database}")
        for name in (database, "restored"):
            fetch_rows(server_url, f"CREATE DATABASE {name} TEMPLATE template0 {locale_options}")
            fetch_rows(server_url, ";".join(f"ALTER DATABASE {name} SET {key} = '{settings[key]}'" for key in settings))
        indexes = (f"CREATE INDEX ON {table} {index}" for table in ("keyed", "keyless") for index in INDEXES)
        migration.query_source(";".join([SCHEMA, *indexes]))
        write_rows(migration.source_url, generator)
        migration.start_migration()
        write_rows(migration.source_url, generator)
        migration.run_command("verify")
        migration.run_command("cutover")
        dump_path, restored_url = tmp_path / "shop.dump", server_url.replace("/postgres?", "/restored?")
        run_process(POSTGRES_BIN_DIRECTORY / "pg_dump", "-Fc", f"--file={dump_path}", migration.source_url)
        run_process(POSTGRES_BIN_DIRECTORY / "pg_restore", f"--dbname={restored_url}", dump_path)
        expected = fetch_answers(restored_url, settings, uses_indexes=False)
        for uses_indexes in (False, True):
            assert fetch_answers(shared_cluster.get_postgres_url(database=database), settings, uses_indexes) == expected
