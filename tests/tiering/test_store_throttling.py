"""Folds, compactions and cold reads under S3's rate limit for each prefix and its 400 `RequestTimeout`."""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, wait_until
from harness.history import SMALL_TOPOLOGY, ColdOrders, sum_role_metric

THROTTLED_METRIC = "waterline_object_store_throttled_requests_total"
READER_COUNT = 32
ROWS_PER_READER = 2000


def test_no_fold_or_compaction_restarts(start_cluster) -> None:
    settings = {
        "settings.target_file_size": "640KiB",
        "settings.fold_interval_ms": 3_600_000,
        "settings.max_resident_table_rows": 0,
    }
    cluster: Cluster = start_cluster(settings, **SMALL_TOPOLOGY)
    orders = ColdOrders(cluster, row_count=60_000, note_bytes=256)
    orders.refund_orders(300)
    old_paths = {file["path"] for file in orders.list_data_files()}
    # A restarted page server has no row positions, so the fold searches the files.
    cluster.restart_node(*cluster.get_node_names("pageserver"))
    cluster.set_object_store_faults(
        {
            "rate_limit": {"reads_per_second": 30, "writes_per_second": 10},
            "rules": [
                {"action": "request_timeout", "methods": ["PUT", "POST"], "probability": 0.3},
                # On a busy machine a role may stay below the rate limit.
                {"action": "slow_down", "methods": ["GET"], "probability": 0.2},
            ],
        }
    )
    cluster.tier()
    cluster.run_command("purge", "orders")
    wait_until(lambda: len(old_paths & {file["path"] for file in orders.list_data_files()}) < 3, "the rewrites")
    for role in ("transcoder", "compactor"):
        assert sum_role_metric(cluster, role, THROTTLED_METRIC) > 0, role
        for node_name in cluster.get_node_names(role):
            assert "object store failed" not in cluster.read_log(node_name)
    cluster.set_object_store_faults({})
    orders.check_refunds()


def test_cold_reads_wait_for_a_saturated_store(start_cluster) -> None:
    """The last reads are queued for longer than the 8 s after which a cold read fails in an outage."""
    settings = {"settings.max_resident_table_rows": 0, "settings.max_backends": 64}
    cluster: Cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    orders = ColdOrders(cluster, row_count=READER_COUNT * ROWS_PER_READER, note_bytes=256)
    cluster.set_object_store_faults({"rate_limit": {"reads_per_second": 4}})

    def read_order(order_id: int) -> object:
        return cluster.query(f"SELECT id, length(note) FROM orders WHERE id = {order_id} FOR UPDATE")

    order_ids = range(0, len(orders.refund_counts), ROWS_PER_READER)
    with ThreadPoolExecutor(READER_COUNT) as executor:
        assert list(executor.map(read_order, order_ids)) == [[(order_id, 256)] for order_id in order_ids]
    assert sum_role_metric(cluster, "pageserver", THROTTLED_METRIC) > 0
