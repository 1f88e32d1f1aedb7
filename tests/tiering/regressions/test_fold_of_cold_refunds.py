"""A fold sends no request for a refunded row whose position a page server knows, and outlasts failed requests."""

from harness import Cluster, wait_until
from harness.history import GET_METRIC, SMALL_TOPOLOGY, ColdOrders, sum_role_metric

REFUND_COUNT = 600
# A fold indexes a row group's keys without asking page servers if it replaces 64 of its rows.
HINTED_REFUND_COUNT = 60
# A fold computes the positions of consecutive ids.
ID_STEP = 2


def start_refunded_cluster(start_cluster, row_count: int) -> tuple[Cluster, ColdOrders]:
    settings = {
        "settings.target_file_size": "640KiB",
        "settings.fold_interval_ms": 3_600_000,
        "settings.max_resident_table_rows": 0,
        "transcoder.memory_budget": "256MiB",
    }
    cluster = start_cluster(settings, **SMALL_TOPOLOGY)
    orders = ColdOrders(cluster, row_count, note_bytes=256, id_step=ID_STEP)
    cluster.restart_node("transcoder-0")
    # A new process folds its first commit at once.
    orders.refund_orders(1)
    cluster.tier()
    orders.refund_orders(REFUND_COUNT)
    return cluster, orders


def count_hinted_rows(cluster: Cluster) -> float:
    return sum_role_metric(cluster, "transcoder", "waterline_fold_hinted_rows_total")


def test_fold_requests_do_not_grow_with_refunds(start_cluster) -> None:
    cluster, orders = start_refunded_cluster(start_cluster, row_count=600_000)
    old_get_count = sum_role_metric(cluster, "transcoder", GET_METRIC)
    cluster.tier()
    gets_per_refund = (sum_role_metric(cluster, "transcoder", GET_METRIC) - old_get_count) / REFUND_COUNT
    print(f"{len(orders.list_data_files())} files, {gets_per_refund=:.3f}")
    assert gets_per_refund < 0.1
    orders.check_refunds()


def test_fold_ignores_positions_in_replaced_files(start_cluster) -> None:
    settings = {"settings.fold_interval_ms": 3_600_000, "settings.max_resident_table_rows": 0}
    cluster: Cluster = start_cluster(settings, **SMALL_TOPOLOGY)
    orders = ColdOrders(cluster, row_count=20_000, note_bytes=256, id_step=ID_STEP)
    (old_file,) = orders.list_data_files()
    compactor_names = cluster.get_node_names("compactor")
    cluster.kill_node(*compactor_names)
    orders.refund_orders(HINTED_REFUND_COUNT)
    cluster.tier()
    # Deletes in over a tenth of its rows make the file due for a rewrite, which shifts the positions.
    orders.refund_orders(8000)
    cluster.tier()
    old_hinted_count = count_hinted_rows(cluster)
    assert old_hinted_count > 0
    orders.refund_orders(HINTED_REFUND_COUNT)
    cluster.restart_node(*compactor_names)
    wait_until(lambda: all(file["path"] != old_file["path"] for file in orders.list_data_files()), "the rewrite")
    orders.check_refunds()
    assert count_hinted_rows(cluster) == old_hinted_count


def test_fold_finishes_without_page_servers_under_throttling(start_cluster) -> None:
    """About one GET in 100 gets status 503 for the whole of its 6 s of retries."""
    cluster, orders = start_refunded_cluster(start_cluster, row_count=600_000)
    paused_name, killed_name = cluster.get_node_names("pageserver")
    cluster.pause_node(paused_name)
    cluster.kill_node(killed_name)
    rule = {"action": "fail", "methods": ["GET", "HEAD"], "key_contains": "/data/", "probability": 0.8}
    cluster.set_object_store_faults({"latency": {"base_ms": 30}, "rules": [rule]})
    old_failure_count = cluster.read_log("transcoder-0").count("cannot fold")
    cluster.tier()
    assert cluster.read_log("transcoder-0").count("cannot fold") == old_failure_count
    cluster.set_object_store_faults({})
    cluster.resume_node(paused_name)
    cluster.restart_node(killed_name)
    orders.check_refunds()
