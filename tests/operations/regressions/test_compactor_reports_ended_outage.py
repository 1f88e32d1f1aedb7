"""Once an outage of the object store has ended and the compactions are complete, `status --wait` must succeed."""

import psutil

from harness import wait_until

# Below the time after which a compactor forgets any failure.
RECOVERY_SECONDS = 60


def test_retry_on_other_compactor(start_cluster) -> None:
    """A compaction fails on compactor-0, and succeeds on compactor-1. The pauses only select those nodes."""
    cluster = start_cluster(compactors=2)
    first_compactor = psutil.Process(cluster.get_node_status("compactor-0")["pid"])
    cluster.query("CREATE TABLE orders (id int, note text) WITH (autovacuum_enabled = off)")
    cluster.query("INSERT INTO orders SELECT n, md5(n::text) FROM generate_series(1, 20000) n")
    ((table_id,),) = cluster.query("SELECT relfilenode FROM pg_class WHERE relname = 'orders'")
    cluster.run_command("tier", "--compact")
    cluster.pause_node("compactor-0", "compactor-1")
    cluster.query("DELETE FROM orders WHERE id % 10 > 0")
    cluster.tier()
    rule = {"action": "fail", "methods": ["GET"], "key_contains": f"tables/{table_id}/data/"}
    cluster.set_object_store_faults({"rules": [rule]})
    cluster.resume_node("compactor-0")
    wait_until(lambda: "object store failed" in cluster.read_log("compactor-0"), "the failed compaction", 120)
    wait_until(lambda: "cannot compact" in str(cluster.get_status()["problems"]), "the problem")
    first_compactor.suspend()
    cluster.set_object_store_faults({})
    cluster.resume_node("compactor-1")
    wait_until(lambda: f"compacted table={table_id} " in cluster.read_log("compactor-1"), "the repeated compaction")
    cluster.run_command("tier", "--compact")
    cluster.resume_node("compactor-0", "compactor-1")
    wait_until(lambda: not cluster.get_status()["problems"], "a healthy status", RECOVERY_SECONDS)
