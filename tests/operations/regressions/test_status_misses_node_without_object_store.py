"""If one node cannot reach the object store and its cold reads fail, `status` must report a problem."""

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.network import create_network

XFAIL_REASON = (
    "other: While a compute node or query server cannot reach the object store, its reads of cold rows fail, but "
    "`waterline status` lists no problem and its `/health` returns 200."
)
OBSERVATION_SECONDS = 10


def wait_for_reported_problem(cluster: Cluster) -> None:
    def has_problem() -> bool:
        status = cluster.get_status()
        return bool(status["problems"] or status["bottlenecks"])

    wait_until(has_problem, "a problem or a bottleneck in the status", OBSERVATION_SECONDS)


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_compute_node_without_object_store(start_cluster) -> None:
    # The small table stands for one that is too large to be resident.
    cluster = start_cluster({"settings.max_resident_table_rows": 0})
    cluster.query("CREATE TABLE orders AS SELECT n AS total FROM generate_series(1, 1000) n")
    with create_network(cluster) as network:
        cluster.tier(evict=True)
        network.set_blocked_links([("compute-0", "object-store")])
        try:
            # The cluster is not idle.
            cluster.query("CREATE TABLE notes AS SELECT 1 AS id", compute_index=1)
            assert cluster.query("SELECT sum(total) FROM orders") == [(500500,)]
        except psycopg.Error:
            wait_for_reported_problem(cluster)
        finally:
            network.heal()
