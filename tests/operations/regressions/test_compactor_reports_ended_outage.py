"""Once an outage of the object store has ended and the compactions are complete, `status --wait` must succeed."""

import time

import psutil
import pytest

from harness import wait_until

XFAIL_REASON = (
    "other: After an outage of the object store, `waterline status` keeps reporting a compactor's failed job, which "
    "another compactor has completed, until the first one gets a new job."
)
RECOVERY_SECONDS = 10


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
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
    # The end of any other job on compactor-0 would clear its problem.
    rule = {"action": "fail", "methods": ["GET"], "key_contains": f"tables/{table_id}/data/"}
    cluster.set_object_store_faults({"rules": [rule]})
    cluster.resume_node("compactor-0")
    wait_until(lambda: "object store failed" in cluster.read_log("compactor-0"), "the failed compaction", 120)
    first_compactor.suspend()
    cluster.set_object_store_faults({})
    cluster.resume_node("compactor-1")
    for _ in range(3):
        cluster.run_command("tier", "--compact")
        time.sleep(2)
    cluster.resume_node("compactor-0", "compactor-1")
    deadline = time.monotonic() + RECOVERY_SECONDS
    while (problems := cluster.get_status()["problems"]) and time.monotonic() < deadline:
        time.sleep(1)
    assert problems == []
