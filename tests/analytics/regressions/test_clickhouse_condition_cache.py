"""A ClickHouse server with default settings that has filtered a file must filter it correctly after a schema change."""

import pytest

from harness import Cluster
from harness.clickhouse_process import start_clickhouse
from harness.readers import convert_arrow_table

# The filtered column, and the ALTER TABLE actions before the first query and before the second.
CHANGES = {
    "swap": ("status", [], ["RENAME status TO old_status", "RENAME new_status TO status"]),
    "replace": ("status", [], ["DROP status", "RENAME new_status TO status"]),
    "recreate": ("status", [], ["DROP status", "ADD status int DEFAULT 3"]),
    # In these two, no file has a column of the reused name.
    "rename_twice": ("state", ["RENAME status TO state"], ["RENAME state TO status", "RENAME new_status TO state"]),
    "add_twice": ("state", ["ADD state int DEFAULT 1"], ["DROP state", "ADD state int DEFAULT 3"]),
}


@pytest.mark.parametrize("change", CHANGES)
def test_filter_after_schema_change(shared_cluster: Cluster, change: str) -> None:
    table, (column, first_actions, second_actions) = f"orders_{change}", CHANGES[change]
    shared_cluster.query(
        f"""CREATE TABLE {table} (id int PRIMARY KEY, status int, new_status int);
            INSERT INTO {table} SELECT n, n % 2 * 2 + n % 3 * 4, 3 FROM generate_series(1, 1000) n"""
    )
    shared_cluster.tier()
    settings = shared_cluster.run_command("connect", "clickhouse") + "SET use_query_condition_cache = DEFAULT;"
    with start_clickhouse(settings) as run_query:
        for actions, expected_count in ((first_actions, 0), (second_actions, 1000)):
            for action in actions:
                shared_cluster.query(f"ALTER TABLE {table} {action}")
            shared_cluster.tier()
            result = run_query(f'{settings} SELECT count(*) FROM waterline."public.{table}" WHERE {column} = 3')
            assert convert_arrow_table(result) == [(expected_count,)]
