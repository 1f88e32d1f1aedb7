"""A function that was planned under CALL or DO must not trust a unique index that is newer than an open cursor."""

from contextlib import suppress

import psycopg
import pytest

from harness import Cluster
from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE orders (code int); INSERT INTO orders VALUES (1);
    CREATE TABLE labels (id int PRIMARY KEY, code int); INSERT INTO labels VALUES (1, 1), (2, 1);
    CREATE FUNCTION count_pairs() RETURNS bigint STABLE LANGUAGE plpgsql AS $$
        BEGIN RETURN (SELECT count(*) FROM orders LEFT JOIN labels USING (code)); END $$;
    CREATE PROCEDURE ignore_value(value bigint) LANGUAGE plpgsql AS 'BEGIN END'"""
STATEMENTS = {
    "call": "CALL ignore_value(count_pairs())",
    "do": "DO $$ DECLARE pair_count bigint; BEGIN pair_count := count_pairs(); END $$",
    "select_control": "SELECT count_pairs()",
}
BUILD_PHASE_SQL = "SELECT FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots'"


def fetch_after_build(reader_url: str, builder_url: str, statement: str) -> list[tuple[int]]:
    """The cursor's snapshot has two labels. `statement` first calls the function, under a snapshot that has one."""
    with (
        psycopg.connect(reader_url, autocommit=True) as reader,
        psycopg.connect(builder_url, autocommit=True) as builder,
        psycopg.connect(builder_url, autocommit=True) as observer,
    ):
        reader.execute(SCHEMA)
        reader.execute("BEGIN; DECLARE report CURSOR FOR SELECT count_pairs()")
        builder.execute("DELETE FROM labels WHERE id = 2")
        builder.pgconn.send_query(b"CREATE UNIQUE INDEX CONCURRENTLY ON labels (code)")

        def has_build_ended_or_blocked() -> bool:
            builder.pgconn.consume_input()
            is_blocked = reader_url == builder_url and observer.execute(BUILD_PHASE_SQL).rowcount > 0
            return is_blocked or not builder.pgconn.is_busy()

        wait_until(has_build_ended_or_blocked, "the end of the build, or its wait for the cursor")
        reader.execute(statement.encode())
        rows = reader.execute("FETCH report").fetchall()
        reader.execute("COMMIT")
        while builder.pgconn.get_result():
            pass
        return rows


@pytest.fixture(scope="module")
def urls(start_shared_cluster) -> list[str]:
    cluster: Cluster = start_shared_cluster(computes=2)
    return [cluster.get_postgres_url(index) for index in range(2)]


@pytest.mark.parametrize("name", STATEMENTS)
def test_cursor_counts_both_labels(urls: list[str], name: str) -> None:
    # 40001 is the documented result if the plan scans the newer index.
    with suppress(psycopg.errors.SerializationFailure):
        assert fetch_after_build(urls[0], urls[1], STATEMENTS[name]) == [(2,)]


@pytest.mark.parametrize("name", STATEMENTS)
def test_stock_postgres_control(name: str) -> None:
    with run_stock_postgres() as url:
        assert fetch_after_build(url, url, STATEMENTS[name]) == [(2,)]
