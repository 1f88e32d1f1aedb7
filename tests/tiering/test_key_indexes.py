"""The transcoder locates the replaced rows of a resident table in key indexes on its disk."""

from harness import Cluster, wait_until
from harness.history import SMALL_TOPOLOGY, ColdOrders, sum_role_metric

ROW_COUNT = 20_000
REFUND_COUNT = 300


def count_fold_rows(cluster: Cluster) -> list[float]:
    names = ("indexed_keys", "indexed_rows", "searched_rows")
    return [sum_role_metric(cluster, "transcoder", f"waterline_fold_{name}_total") for name in names]


def test_key_index_outlasts_a_restart_but_not_a_purge(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.fold_interval_ms": 3_600_000}, **SMALL_TOPOLOGY)
    orders = ColdOrders(cluster, ROW_COUNT, note_bytes=64, id_step=3)
    orders.refund_orders(REFUND_COUNT)
    cluster.tier()
    [index_path] = cluster.directory.glob("**/key-indexes/*")

    cluster.restart_node("transcoder-0")
    orders.refund_orders(REFUND_COUNT)
    orders.check_refunds()
    indexed_key_count, indexed_row_count, searched_row_count = count_fold_rows(cluster)
    assert indexed_key_count < ROW_COUNT
    assert indexed_row_count > 0.9 * REFUND_COUNT
    # A background ANALYZE may replace rows of system tables.
    assert searched_row_count < REFUND_COUNT / 2

    cluster.run_command("purge", "orders")
    orders.refund_orders(REFUND_COUNT)
    orders.check_refunds()
    wait_until(lambda: not index_path.exists(), "the removal of the replaced file's index")


def test_idle_transcoder_removes_the_index_of_a_replaced_file(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.fold_interval_ms": 3_600_000}, **SMALL_TOPOLOGY)
    orders = ColdOrders(cluster, ROW_COUNT, note_bytes=64, id_step=3)
    [old_file] = orders.list_data_files()
    cluster.kill_node("compactor-0")
    # The file is then due for a rewrite, which no fold follows.
    cluster.query("DELETE FROM orders WHERE id % 2 = 0")
    cluster.tier()
    [index_path] = cluster.directory.glob("**/key-indexes/*")
    cluster.restart_node("compactor-0")
    wait_until(lambda: all(file["path"] != old_file["path"] for file in orders.list_data_files()), "the rewrite")
    wait_until(lambda: not index_path.exists(), "the removal of the replaced file's index")
