"""A transaction that exceeds a page server's free disk budget does not drop the copy of another, resident table."""

import random

from harness import wait_until

ROW_COUNT = 1000
ROW_BYTES = 1 << 18


def read_after_load(start_cluster, transaction_count: int, transaction_mib: int) -> None:
    settings = {"pageserver.disk_budget": "64MiB", "settings.resident_tables": ["customers"]}
    cluster = start_cluster(settings, log_nodes=1, page_servers=2, computes=1)
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE attachments (content bytea)")
    cluster.query(f"INSERT INTO customers SELECT generate_series(1, {ROW_COUNT})")
    [(table_id,)] = cluster.query("SELECT pg_relation_filenode('customers')::bigint")
    cluster.tier()
    for name in cluster.get_node_names("pageserver"):
        metric = "waterline_pageserver_resident_tables"
        wait_until(lambda name=name, metric=metric: cluster.get_metrics(name)[metric], "the resident table", 60)
    assert cluster.list_objects(f"tables/{table_id}/data/*")
    # Only cold reads of the resident table fail, and tiering continues.
    cluster.set_object_store_faults({"rules": [{"action": "fail", "key_contains": f"tables/{table_id}/"}]})
    with cluster.connect_postgres() as connection:
        # The first 40 MiB take the layers to their steady size.
        for size_mib in [2] * 20 + [transaction_mib] * transaction_count:
            with connection.cursor().copy("COPY attachments FROM STDIN") as copy:
                for _ in range((size_mib << 20) // ROW_BYTES):
                    copy.write_row([random.randbytes(ROW_BYTES)])
            cluster.tier()
    assert cluster.query("SELECT count(id) FROM customers") == [(ROW_COUNT,)]


def test_resident_table_outlasts_large_copy(start_cluster) -> None:
    read_after_load(start_cluster, transaction_count=1, transaction_mib=30)


def test_resident_table_outlasts_small_copies_control(start_cluster) -> None:
    read_after_load(start_cluster, transaction_count=15, transaction_mib=2)
