"""ANALYZE on another node must not fail a REINDEX CONCURRENTLY, whose SHARE UPDATE EXCLUSIVE lock excludes it."""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg

from harness import Cluster, wait_until

# An ANALYZE that has not ended after this long is waiting for the REINDEX.
ANALYZE_TIMEOUT_SECONDS = 5
SCHEMA_SQL = """DROP TABLE IF EXISTS customers;
    CREATE TABLE customers (id int PRIMARY KEY, email text);
    INSERT INTO customers SELECT id, 'User' || id FROM generate_series(1, 100) AS id;
    CREATE INDEX by_email ON customers (lower(email));
    ANALYZE customers"""
PHASE_SQL = "SELECT FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots'"
INDEXES_SQL = "SELECT indexrelid::regclass::text, indisvalid FROM pg_index WHERE indrelid = 'customers'::regclass"


def check_reindex(reindex_url: str, analyze_url: str) -> None:
    with (
        psycopg.connect(reindex_url, autocommit=True) as builder,
        psycopg.connect(reindex_url, autocommit=True) as observer,
        psycopg.connect(analyze_url, autocommit=True) as analyzer,
        ThreadPoolExecutor(2) as executor,
    ):
        builder.execute(SCHEMA_SQL)
        # The snapshot stands for a long report, and keeps the REINDEX between its build and its swap.
        with psycopg.connect(reindex_url, autocommit=True) as reporter:
            reporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            reindex = executor.submit(builder.execute, "REINDEX INDEX CONCURRENTLY by_email")
            wait_until(lambda: observer.execute(PHASE_SQL).rowcount, "the wait for old snapshots")
            analyze = executor.submit(analyzer.execute, "ANALYZE customers")
            wait([analyze], ANALYZE_TIMEOUT_SECONDS)
        assert reindex.exception() is None
        analyze.result()
        assert sorted(observer.execute(INDEXES_SQL).fetchall()) == [("by_email", True), ("customers_pkey", True)]


def test_analyze_on_other_node(shared_cluster: Cluster) -> None:
    check_reindex(shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(1))
