"""ANALYZE gives usable statistics, also when it reads only part of a table."""

import pytest

from harness.cluster import Cluster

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
