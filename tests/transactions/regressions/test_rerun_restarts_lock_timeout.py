"""A speculation's wait for a table lock must not run the batch again, which would restart `lock_timeout`."""

from harness import Cluster
from harness.price_change import SCHEMA
from harness.sessions import open_sessions

LOCK_TIMEOUT_MS = 500
STATEMENT = "SELECT get_volatile_price() + run_sql('SELECT FROM charges')"


def test_timeout_covers_the_whole_wait(start_cluster) -> None:
    # A concurrent change of the catalog, as by automatic ANALYZE, fails any speculation.
    cluster: Cluster = start_cluster({"compute.postgres_settings": ["autovacuum = off"]})

    def get_discard_count() -> float:
        return cluster.get_metrics("compute-0").get("waterline_compute_discarded_attempts_total", 0)

    with open_sessions(cluster, 0, 0) as (holder, waiter):
        holder.run_checked(SCHEMA)
        waiter.run_checked(STATEMENT)
        waiter.run_checked(f"SET lock_timeout = {LOCK_TIMEOUT_MS}")
        holder.run_checked("BEGIN; LOCK charges")
        old_count = get_discard_count()
        assert waiter.run(STATEMENT) == "55P03"
        assert get_discard_count() == old_count
