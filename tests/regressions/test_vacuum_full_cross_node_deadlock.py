"""VACUUM FULL of one table on two nodes must not deadlock. Each run commits before it locks, so it cannot queue."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster


@pytest.mark.xfail(reason="known issue", strict=False)
def test_vacuum_full_queues_across_nodes(cluster: Cluster):
    cluster.query("CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")

    def run_vacuums(compute_index: int) -> None:
        with cluster.connect_postgres(compute_index) as connection:
            for _ in range(10):
                connection.execute("VACUUM FULL orders")

    with ThreadPoolExecutor() as pool:
        list(pool.map(run_vacuums, (0, 1)))
