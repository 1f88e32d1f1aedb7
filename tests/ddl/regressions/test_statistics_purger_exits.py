"""The statistics purger has no database, so it must not open a catalog's index."""

from ddl.regressions.test_statistics_keep_deleted_values import SETTINGS, STATISTICS_QUERY, create_orders
from harness import Cluster, wait_until


def test_first_round_does_not_end_the_process(start_cluster) -> None:
    cluster: Cluster = start_cluster(SETTINGS, computes=1)
    create_orders(cluster)
    cluster.query("DELETE FROM orders WHERE id < 100")
    wait_until(lambda: cluster.query(STATISTICS_QUERY) == [], "the purge of the statistics")
    assert "cannot read pg_class" not in cluster.read_log(cluster.get_node_names("compute")[0])
