"""VACUUM FULL of one table on two nodes must not deadlock. Each run commits before it locks, so it cannot queue."""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster
from harness.sessions import get_summary, open_sessions


def test_vacuum_full_queues_across_nodes(cluster: Cluster):
    cluster.query("CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")

    def run_vacuums(compute_index: int) -> None:
        with cluster.connect_postgres(compute_index) as connection:
            for _ in range(10):
                connection.execute("VACUUM FULL orders")

    with ThreadPoolExecutor() as pool:
        list(pool.map(run_vacuums, (0, 1)))


def test_vacuum_full_yields_to_lock_holder(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1) as (holder, maintainer):
        holder.run_checked("CREATE TABLE orders AS SELECT 1 AS id")
        holder.run_checked("BEGIN; TABLE orders")
        vacuum = maintainer.start_blocked("VACUUM FULL orders")
        holder.run_checked("ALTER TABLE orders ADD total int DEFAULT 2; COMMIT")
        assert (get_summary(vacuum), maintainer.run("TABLE orders")) == ("VACUUM", "1,2")
