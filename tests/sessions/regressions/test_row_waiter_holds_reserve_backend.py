"""A block that waits for a row on the reserve backend must not keep that backend from the row's holder."""

from harness import wait_until
from harness.sessions import get_summary, open_sessions

MAX_BACKENDS = 4


def test_holder_continues_while_its_waiters_have_all_backends(start_cluster):
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 0}, computes=1)
    with open_sessions(cluster, *[0] * 9) as (first, second, locker, *readers):
        first.run_checked("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2)")
        first.run_checked("BEGIN; DELETE FROM items WHERE id = 1")
        second.run_checked("BEGIN; DELETE FROM items WHERE id = 2")
        waiters = [locker.start_blocked("ALTER TABLE items ADD note text")]
        waiters += [reader.start("SELECT count(*) FROM items") for reader in readers]
        wait_until(lambda: cluster.get_metrics("compute-0")["waterline_compute_pooled_backends"] == MAX_BACKENDS)
        # Whichever gets the reserve backend waits for the other.
        deletions = [block.start("DELETE FROM items") for block in (first, second)]
        for block in first, second:
            block.start("COMMIT")
        assert sorted(map(get_summary, deletions)) in (["40001", "DELETE 1"], ["40P01", "DELETE 1"])
        assert [get_summary(waiter) for waiter in waiters] == ["ALTER TABLE"] + ["0"] * len(readers)
