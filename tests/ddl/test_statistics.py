"""ANALYZE gives usable statistics, also when it reads only part of a table."""

import pytest

from harness import Cluster, wait_until

ROW_COUNT = 200_000


@pytest.mark.parametrize("row_limit", [ROW_COUNT // 20, ROW_COUNT * 2])
def test_statistics_describe_the_whole_table(shared_cluster: Cluster, row_limit: int) -> None:
    table = f"measurements_{row_limit}"
    shared_cluster.query(f"""
        CREATE TABLE {table} (id int PRIMARY KEY, category int);
        INSERT INTO {table} SELECT id, id % 7 FROM generate_series(100001, 100000 + {ROW_COUNT}) AS id""")
    shared_cluster.tier()
    shared_cluster.query(f"SET waterline.analyze_row_limit = {row_limit}; ANALYZE {table}")
    assert shared_cluster.query(f"SELECT reltuples FROM pg_class WHERE relname = '{table}'") == [(ROW_COUNT,)]
    statistics = f"FROM pg_stats WHERE tablename = '{table}' AND attname"
    assert shared_cluster.query(f"SELECT n_distinct {statistics} = 'category'") == [(7,)]
    [(bounds,)] = shared_cluster.query(f"SELECT histogram_bounds::text::int[] {statistics} = 'id'")
    assert bounds[-1] - bounds[0] > ROW_COUNT / 2


def test_rows_per_key_prefix_are_estimated_from_runs(shared_cluster: Cluster) -> None:
    shared_cluster.query(f"""
        CREATE TABLE lines (order_id int, line_number int, PRIMARY KEY (order_id, line_number))
            WITH (autovacuum_enabled = false);
        INSERT INTO lines SELECT id / 4, id % 4 FROM generate_series(1, {ROW_COUNT}) AS id""")
    shared_cluster.tier()
    analyze = f"SET waterline.analyze_row_limit = {ROW_COUNT // 20}; ANALYZE lines"
    distinct_query = "SELECT n_distinct FROM pg_stats WHERE tablename = 'lines' AND attname = 'order_id'"

    def estimate_line_count(compute_index: int) -> int:
        query = "EXPLAIN (FORMAT json, GENERIC_PLAN) SELECT * FROM lines WHERE order_id = $1"
        return shared_cluster.query(query, compute_index=compute_index)[0][0][0]["Plan"]["Plan Rows"]

    shared_cluster.query(f"{analyze} (line_number)")
    assert shared_cluster.query(distinct_query) == []
    shared_cluster.query(analyze)
    assert estimate_line_count(0) == 4
    wait_until(lambda: estimate_line_count(1) == 4)
    shared_cluster.query(f"ALTER TABLE lines ALTER order_id SET (n_distinct = 7); {analyze}")
    assert shared_cluster.query(distinct_query) == [(7,)]
    shared_cluster.query(f"ALTER TABLE lines ALTER order_id RESET (n_distinct); {analyze}; DROP TABLE lines")


def test_index_on_an_enum_orders_the_rows_of_one_value(shared_cluster: Cluster) -> None:
    shared_cluster.query("""
        CREATE TYPE state AS ENUM ('paid'); ALTER TYPE state ADD VALUE 'open' BEFORE 'paid';
        CREATE TABLE orders (id int PRIMARY KEY, state state, day int); CREATE INDEX ON orders (state, day)""")
    shared_cluster.query("INSERT INTO orders VALUES (1, 'paid', 1), (2, 'open', 3), (3, 'open', 2)")
    query = "SELECT id FROM orders WHERE state = 'open' ORDER BY day LIMIT 5"
    assert "Sort" not in str(shared_cluster.query(f"EXPLAIN {query}"))
    assert shared_cluster.query(query) == [(3,), (2,)]
    assert shared_cluster.query("SELECT id FROM orders ORDER BY state, day LIMIT 5") == [(3,), (2,), (1,)]


def test_scans_are_counted(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE counted (id int PRIMARY KEY)")
    with shared_cluster.connect_postgres() as connection:
        connection.execute("BEGIN; TABLE counted; SELECT FROM counted WHERE id = 1")
        counts = connection.execute("SELECT seq_scan, idx_scan FROM pg_stat_xact_user_tables WHERE relname = 'counted'")
        assert counts.fetchall() == [(1, 1)]


def test_one_analysis_serves_all_nodes(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE spread (id int) WITH (autovacuum_enabled = false)")
    with shared_cluster.connect_postgres(1) as connection:
        connection.execute("INSERT INTO spread SELECT generate_series(1, 100); SELECT pg_stat_force_next_flush()")
        count_query = "SELECT n_mod_since_analyze FROM pg_stat_user_tables WHERE relname = 'spread'"
        assert connection.execute(count_query).fetchall() == [(100,)]
        shared_cluster.query("ANALYZE spread")
        assert connection.execute(count_query).fetchall() == [(0,)]


def test_statistics_reach_a_node_that_was_paused(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE missed WITH (autovacuum_enabled = false) AS SELECT generate_series(1, 100) AS id")
    cluster.pause_node("compute-1")
    cluster.query("ANALYZE missed")
    cluster.resume_node("compute-1")
    wait_until(lambda: cluster.query("SELECT 1 FROM pg_stats WHERE tablename = 'missed'", compute_index=1))
