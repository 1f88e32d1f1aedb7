"""A concurrent index build waits for the commits of the writers that it has readmitted on its own node."""

from ddl.regressions.test_slow_commit_gets_node_skipped import count_row_locks
from harness import Cluster, wait_until
from harness.sessions import get_summary, open_sessions

# The build waits for the transaction of a writer without a table lock only while its own node's writers are admitted.
BARRIER_QUERY = (
    "SELECT 1 FROM pg_locks WHERE locktype = 'virtualxid' AND NOT granted AND {} = ANY (pg_blocking_pids(pid))"
)
# The count includes the read's hedged request.
READ_DELAY = {"action": "delay_reply", "methods": ["GET"], "key_contains": "/data/", "delay_ms": 3000, "count": 2}


def test_build_waits_for_deferred_commit(cluster: Cluster) -> None:
    with open_sessions(cluster, 0, 0, 1, 1) as (migration, local_writer, early_writer, long_writer):
        migration.run_checked("CREATE TABLE orders (id int PRIMARY KEY, total int)")
        migration.run_checked("INSERT INTO orders SELECT id, 0 FROM generate_series(10, 1000) AS id")
        # This puts the row in the row cache of compute-0, so the next update takes its lock at the commit.
        local_writer.run_checked("UPDATE orders SET total = 1 WHERE id = 10")
        early_writer.run_checked("BEGIN; INSERT INTO orders VALUES (1)")
        build = migration.start_blocked("CREATE INDEX CONCURRENTLY ON orders (total)")
        long_writer.run_checked("BEGIN; INSERT INTO orders VALUES (2)")
        early_writer.run_checked("COMMIT")
        barrier_query = BARRIER_QUERY.format(long_writer.pid)
        wait_until(lambda: early_writer.run(barrier_query).startswith("1"), "the readmission of local writers", 60)
        cluster.tier(evict=True)
        cluster.set_object_store_faults({"rules": [READ_DELAY]})
        lock_count = count_row_locks(cluster)
        update = local_writer.start("UPDATE orders SET total = 2 WHERE id = 10")
        wait_until(lambda: count_row_locks(cluster) > lock_count or update.done(), "the row lock of the update", 60)
        long_writer.run_checked("COMMIT")
        assert (get_summary(update), get_summary(build)) == ("UPDATE 1", "CREATE INDEX")
        migration.run_checked("SET enable_seqscan = off")
        assert migration.run("SELECT id FROM orders WHERE total = 2") == "10"
