"""Page servers that gain shards take the rows of resident tables from other replicas, not from the column files."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import Cluster, wait_until
from harness.history import ColdOrders, repeat_in_background

ROW_COUNT = 160_000
BATCH_ROW_COUNT = 10_000
RESIDENT_METRIC = "waterline_pageserver_resident_bytes"


def check_rows_on_page_servers(orders: ColdOrders) -> None:
    """Looks up every row in an outage of the object store, so that only a resident copy can answer."""
    orders.cluster.set_object_store_faults({"rules": [{"action": "fail"}]})
    sql = """SELECT (SELECT refund_count FROM orders WHERE id = order_id AND note = sha512(int8send(id * 64)))
        FROM generate_series(%s::bigint, %s) order_id"""

    def read_batch(first_id: int) -> list[int]:
        with orders.cluster.connect_postgres() as connection:
            return [count for (count,) in connection.execute(sql, [first_id, first_id + BATCH_ROW_COUNT - 1])]

    def wait_for_batch(first_id: int) -> list[int]:
        """A new replica is in the layout before its copy is complete."""
        return wait_until(lambda: read_batch(first_id), "a resident copy", ignored_errors=(psycopg.errors.IoError,))

    with ThreadPoolExecutor(8) as executor:
        batches = executor.map(wait_for_batch, range(0, ROW_COUNT, BATCH_ROW_COUNT))
        assert [count for batch in batches for count in batch] == orders.refund_counts
    orders.cluster.set_object_store_faults({})


def test_lost_and_returning_server_cause_no_table_read(start_cluster) -> None:
    settings = {
        "settings.resident_tables": ["orders"],
        "settings.page_copy_percent": 0,
        "settings.fold_interval_ms": 200,
        "pageserver.memory_budget": "256MiB",
    }
    cluster: Cluster = start_cluster(settings, log_nodes=1, page_servers=6, computes=1)
    orders = ColdOrders(cluster, ROW_COUNT, note_bytes=64)
    names = cluster.get_node_names("pageserver")

    def count_table_reads() -> int:
        """The bytes read would include the catalog and the files of each fold."""
        return sum(cluster.read_log(name).count("loaded a resident table table=") for name in names)

    def refund_orders() -> None:
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            orders.refund_orders(2)

    def has_replaced_server() -> bool:
        counts = cluster.count_replicas()
        return not counts.get(names[0]) and sum(counts.values()) == sum(replica_counts.values())

    wait_until(lambda: all(cluster.get_metrics(name)[RESIDENT_METRIC] > 1 << 20 for name in names), "the copies")
    replica_counts = cluster.count_replicas()
    with repeat_in_background(refund_orders):
        cluster.kill_node(names[0])
        old_read_count = count_table_reads()
        wait_until(has_replaced_server, "two replicas of each shard on the other servers")
    check_rows_on_page_servers(orders)
    with repeat_in_background(refund_orders):
        cluster.delete_node_data(names[0])
        cluster.restart_node(names[0])
        wait_until(lambda: cluster.count_replicas() == replica_counts, "the original placement")
    check_rows_on_page_servers(orders)
    assert count_table_reads() == old_read_count > 0
    orders.check_refunds()
