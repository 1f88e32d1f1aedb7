"""The small files of many tables share objects."""

import json

from harness import ENGINES, Cluster, wait_until
from harness.bucket import check_engine_key

TABLE_COUNT = 60
FOLD_COUNT = 9
TABLES = [f"tenant_{index}" for index in range(TABLE_COUNT)]


def create_tables(cluster: Cluster) -> None:
    template = "CREATE TABLE {0} (id int PRIMARY KEY, amount int); INSERT INTO {0} SELECT generate_series(1, 200), {1};"
    cluster.query("".join(template.format(table, index) for index, table in enumerate(TABLES)))
    cluster.tier()


def count_puts(cluster: Cluster) -> int:
    return int(cluster.get_object_store_statistics()["PUT"]["request_count"])


def check_tables(cluster: Cluster, update_count: int) -> None:
    cluster.tier(evict=True)
    for index in (1, 30, TABLE_COUNT - 1):
        for engine in ENGINES:
            rows = cluster.query(f"SELECT count(*), sum(amount) FROM {TABLES[index]}", engine)
            assert rows == [(200, 200 * index + update_count)], engine
    cluster.run_command("verify")


def test_requests_do_not_grow_with_the_number_of_tables(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1)
    create_tables(cluster)
    for row_id in range(1, FOLD_COUNT + 1):
        cluster.query("".join(f"UPDATE {table} SET amount = amount + 1 WHERE id = {row_id};" for table in TABLES))
        cluster.tier()
    cluster.run_command("tier", "--compact")
    wait_until(lambda: cluster.count_compactions() >= 2 * TABLE_COUNT, "two compactions of each table")
    assert count_puts(cluster) < 2 * TABLE_COUNT
    check_tables(cluster, FOLD_COUNT)
    assert cluster.list_objects("*.pack")
    check_engine_key(cluster)

    copy: Cluster = start_cluster(computes=1)
    copy.stop()
    for node_name in copy.get_node_names():
        copy.delete_node_data(node_name)
    copy.run_command("restore", "--from", cluster.config_path)
    copy.start()
    check_tables(copy, FOLD_COUNT)


def test_pack_with_the_rows_of_a_dropped_table_is_deleted(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.retention_seconds": 1}, computes=1, compactors=0)
    create_tables(cluster)
    [pack] = cluster.list_objects("*.pack")
    assert (
        sum(pack.name in file["path"] for file in json.loads(cluster.run_command("files", "--json"))["files"])
        >= TABLE_COUNT
    )
    cluster.query(f"DROP TABLE {TABLES[0]}")
    cluster.stop()
    cluster.start(compactors=1)
    wait_until(lambda: not pack.exists(), "the collection of the pack")
    check_tables(cluster, 0)
