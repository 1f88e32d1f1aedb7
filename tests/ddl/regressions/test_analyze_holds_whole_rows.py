"""ANALYZE, which autovacuum starts by itself, must not hold the large values of its 30,000 sample rows in memory."""

import psycopg

from harness.oracle import Oracle
from harness.stock_postgres import run_stock_postgres

# /proc/self is the backend that runs the statement.
PEAK_MIB_SQL = r"SELECT substring(pg_read_file('/proc/self/status') FROM 'VmHWM:\s+(\d+)')::int / 1024"


def check_analyze_memory(connect):
    with connect() as connection:
        connection.execute("CREATE TABLE documents (id integer PRIMARY KEY, body text) WITH (autovacuum_enabled = off)")
        for start in range(0, 15_000, 500):
            ids = f"generate_series({start}, {start + 499}) AS id"
            connection.execute(f"INSERT INTO documents SELECT id, repeat(md5(id::text), 3200) FROM {ids}")
    with connect() as connection, connection.transaction():
        connection.execute("ANALYZE documents")
        peak_mib = connection.execute(PEAK_MIB_SQL).fetchone()[0]
    print(f"peak_mib = {peak_mib}")
    assert peak_mib < 512, "the table has 15,000 rows of 100 kB"


def test_analyze_of_large_rows_has_bounded_memory(cluster):
    check_analyze_memory(cluster.connect_postgres)


def test_analyze_of_large_rows_has_bounded_memory_control():
    with run_stock_postgres() as url:
        check_analyze_memory(lambda: psycopg.connect(url, autocommit=True))


def test_statistics_that_need_wide_values_match_heap(shared_cluster):
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE documents (id integer PRIMARY KEY, body text, numbers integer[])",
            "CREATE INDEX prefixes ON documents (left(body, 3))",
            """INSERT INTO documents SELECT id, repeat((id % 3)::text, 9000), array_fill(id % 2, ARRAY[2000])
               FROM generate_series(1, 60) AS id""",
            "ANALYZE documents",
            """SELECT attname, n_distinct, most_common_vals::text, most_common_elems::text FROM pg_stats
               WHERE schemaname = current_schema AND attname <> 'id' ORDER BY attname""",
        )
