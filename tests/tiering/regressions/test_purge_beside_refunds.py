"""`waterline purge` rewrites each file once, also while refunds continue."""

from harness.history import SMALL_TOPOLOGY, ColdOrders, repeat_in_background, sum_role_metric

WRITTEN_METRIC = "waterline_compaction_written_bytes_total"


def test_purge_rewrites_each_file_once_beside_refunds(start_cluster) -> None:
    cluster = start_cluster({"settings.target_file_size": "600KiB", "settings.fold_interval_ms": 200}, **SMALL_TOPOLOGY)
    orders = ColdOrders(cluster, row_count=150_000, note_bytes=256)
    orders.refund_orders(750)
    cluster.tier()
    data_bytes = orders.get_data_bytes()
    obsolete_paths = {file["path"] for file in orders.list_data_files() if file["deleted_row_count"]}
    cluster.set_object_store_faults({"latency": {"base_ms": 30, "tail_ms": 200, "tail_probability": 0.01}})
    old_written_bytes = sum_role_metric(cluster, "compactor", WRITTEN_METRIC)
    with repeat_in_background(lambda: orders.refund_orders(8)):
        cluster.run_command("purge", "orders")
    rewrite_ratio = (sum_role_metric(cluster, "compactor", WRITTEN_METRIC) - old_written_bytes) / data_bytes
    print(f"{len(obsolete_paths)=} {rewrite_ratio=:.2f}")
    assert rewrite_ratio < 1.5
    assert obsolete_paths and obsolete_paths.isdisjoint(file["path"] for file in orders.list_data_files())
    cluster.set_object_store_faults({})
    orders.check_refunds()
