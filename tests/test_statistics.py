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
