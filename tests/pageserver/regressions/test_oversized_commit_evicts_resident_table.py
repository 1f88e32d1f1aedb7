"""A transaction that exceeds a page server's free disk budget does not drop the copy of another, resident table."""

import random

import pytest

from harness import wait_until

XFAIL_REASON = (
    "other: A transaction that updates or deletes rows, and whose writes to those tables exceed the page servers' free "
    "disk budget, makes all other transactions wait until it is tiered. It also drops the resident tables on both "
    "replicas at once, so their reads are cold until they are loaded again."
)
ROW_COUNT = 1000
ROW_BYTES = 1 << 18


def read_after_load(start_cluster, deletes_row: bool) -> None:
    settings = {"pageserver.disk_budget": "64MiB", "settings.resident_tables": ["customers"]}
    cluster = start_cluster(settings, log_nodes=1, page_servers=2, computes=1)
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY)")
    cluster.query("CREATE TABLE attachments (id serial PRIMARY KEY, content bytea)")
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
        for size_mib in [2] * 20 + [30]:
            with connection.transaction():
                if deletes_row:
                    connection.execute("DELETE FROM attachments WHERE id = (SELECT max(id) FROM attachments)")
                with connection.cursor().copy("COPY attachments (content) FROM STDIN") as copy:
                    for _ in range((size_mib << 20) // ROW_BYTES):
                        copy.write_row([random.randbytes(ROW_BYTES)])
            cluster.tier()
    assert cluster.query("SELECT count(id) FROM customers") == [(ROW_COUNT,)]


@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_resident_table_outlasts_large_copy_with_a_delete(start_cluster) -> None:
    read_after_load(start_cluster, deletes_row=True)


def test_resident_table_outlasts_large_copy(start_cluster) -> None:
    read_after_load(start_cluster, deletes_row=False)
