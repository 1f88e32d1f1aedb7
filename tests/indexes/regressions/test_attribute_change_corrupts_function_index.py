"""ALTER ATTRIBUTE TYPE keeps an index on a function that returns the composite type correct."""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

# Single digits have the same order in both collations, so PostgreSQL's index stays valid.
SCHEMA = """
    CREATE TYPE order_key AS (code text COLLATE "C");
    CREATE FUNCTION build_key(number int) RETURNS order_key IMMUTABLE LANGUAGE plpgsql
        AS 'DECLARE key public.order_key; BEGIN key.code = number; RETURN key; END';
    CREATE TABLE orders (id int PRIMARY KEY, number int);
    INSERT INTO orders SELECT n, n FROM generate_series(1, 5) AS n;
    CREATE UNIQUE INDEX ON orders (build_key(number))
"""
EXPECTED_RESULT = ([(3,)], "23505")


def probe_index_after_collation_change(url: str) -> tuple[list, str | None]:
    """Returns the rows of an index look-up, and the SQLSTATE of an INSERT of a duplicate key."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA)
        outcome = run_statement(connection, 'ALTER TYPE order_key ALTER ATTRIBUTE code TYPE text COLLATE "und-x-icu"')
        assert outcome.sqlstate is None
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("SET enable_seqscan = off")
        rows = connection.execute("SELECT id FROM orders WHERE build_key(number) = build_key(3)").fetchall()
        return rows, run_statement(connection, "INSERT INTO orders VALUES (9, 3)").sqlstate


def test_index_survives_collation_change(shared_cluster: Cluster):
    assert probe_index_after_collation_change(shared_cluster.get_postgres_url()) == EXPECTED_RESULT


def test_index_survives_collation_change_control():
    with run_stock_postgres() as url:
        assert probe_index_after_collation_change(url) == EXPECTED_RESULT


@pytest.mark.parametrize("rewrite", ["SELECT", "VACUUM FULL orders"])
def test_older_snapshot_skips_index_with_old_encoding(cluster: Cluster, rewrite: str):
    cluster.query(SCHEMA)
    with cluster.connect_postgres(1, options="-c enable_seqscan=off") as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
        cluster.query('ALTER TYPE order_key ALTER ATTRIBUTE code TYPE text COLLATE "und-x-icu"')
        cluster.query(rewrite)
        assert reader.execute("SELECT id FROM orders WHERE build_key(number) = build_key(3)").fetchall() == [(3,)]
