"""A table whose ANALYZE fails must not keep the deleted values of other tables in the planner statistics."""

from ddl.regressions.test_statistics_keep_deleted_values import SETTINGS, check_statistics, create_orders
from harness import Cluster


def check_purge_of_orders(cluster: Cluster, visit_count: int) -> None:
    cluster.query(
        """CREATE TABLE campaigns (cost int, visit_count int);
           CREATE STATISTICS cost_per_visit ON (cost / visit_count) FROM campaigns;
           INSERT INTO campaigns VALUES (100, 10);
           ANALYZE campaigns"""
    )
    create_orders(cluster)
    cluster.query(f"INSERT INTO campaigns VALUES (100, {visit_count})")
    cluster.query("DELETE FROM orders WHERE id < 100")
    check_statistics(cluster)


def test_statistics_are_purged_beside_a_table_whose_analyze_divides_by_zero(start_cluster):
    check_purge_of_orders(start_cluster(SETTINGS, computes=1), visit_count=0)


def test_statistics_are_purged_control(start_cluster):
    check_purge_of_orders(start_cluster(SETTINGS, computes=1), visit_count=1)
