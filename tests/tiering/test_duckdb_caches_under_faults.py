"""One DuckDB process, whose caches outlive each ATTACH, reads exact refunds while the object store misbehaves."""

from harness import Cluster
from harness.engines import attach_catalog
from harness.history import SMALL_TOPOLOGY, ColdOrders

ROW_COUNT = 10_000
# More than the number of delete files at which those of a data file are merged.
FOLD_COUNT = 12
PUT_ACTIONS = ("drop_reply", "apply_late", "slow_down", "request_timeout")


def test_each_attach_reads_every_refund(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.target_file_size": "300KiB"}, **SMALL_TOPOLOGY)
    orders = ColdOrders(cluster, row_count=ROW_COUNT, note_bytes=64)
    rules = [{"action": action, "methods": ["PUT"], "probability": 0.08, "delay_ms": 300} for action in PUT_ACTIONS]
    late_reads = {"action": "delay_reply", "methods": ["GET"], "probability": 0.03, "delay_ms": 200}
    cluster.set_object_store_faults({"rules": [*rules, late_reads]})
    token = cluster.get_config()["credentials"]["analytics_token"]
    with cluster.connect_duckdb() as duckdb:

        def check_refunds() -> None:
            duckdb.execute("USE memory.main; DETACH waterline")
            attach_catalog(duckdb, cluster.get_catalog_uri(), "postgres", token)
            expected_sum = sum(order_id * count for order_id, count in enumerate(orders.refund_counts))
            rows = duckdb.execute("SELECT count(*), sum(id * refund_count) FROM orders").fetchall()
            assert rows == [(ROW_COUNT, expected_sum)]

        for index in range(FOLD_COUNT):
            orders.refund_orders((3, 20, 100)[index % 3])
            cluster.tier()
            check_refunds()
        cluster.run_command("tier", "--compact")
        check_refunds()
    cluster.set_object_store_faults({})
    cluster.run_command("verify", "--bucket-only")
