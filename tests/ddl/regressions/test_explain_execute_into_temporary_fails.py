"""EXPLAIN ANALYZE EXECUTE of a prepared SELECT INTO TEMP creates the temporary table."""

from harness import Cluster
from harness.oracle import Oracle

EXPLAIN = "EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF, BUFFERS OFF)"


def test_explain_creates_temporary_table(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "PREPARE create_totals AS SELECT 1 AS amount INTO TEMP totals",
            f"{EXPLAIN} EXECUTE create_totals",
            "TABLE totals",
        )


def test_table_follows_search_path_of_each_execution(shared_cluster: Cluster) -> None:
    with shared_cluster.connect_postgres() as connection:
        connection.execute("PREPARE create_counts (int) AS SELECT $1 AS row_count INTO counts")
        for row_count, schema in enumerate(["pg_temp", "public"]):
            connection.execute(f"SET search_path = {schema}".encode())
            connection.execute(f"{EXPLAIN} EXECUTE create_counts({row_count})".encode())
            assert connection.execute(f"TABLE {schema}.counts".encode()).fetchall() == [(row_count,)]
    with shared_cluster.connect_postgres(1) as connection:
        assert connection.execute("TABLE counts").fetchall() == [(1,)]
