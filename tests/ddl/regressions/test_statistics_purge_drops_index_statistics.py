"""A purge of the planner statistics replaces those of an expression index, as ANALYZE does."""

from harness import Cluster, wait_until

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, total int);
INSERT INTO orders SELECT id, 1 FROM generate_series(1, 20) AS id;
CREATE INDEX by_double_total ON orders ((2 * total))"""
STATISTICS_QUERY = "SELECT most_common_vals::text FROM pg_stats WHERE tablename = '{}' AND attname <> 'id'"


def test_index_has_statistics_after_purge(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.max_purge_delay_seconds": 6}, computes=1)
    cluster.query(SCHEMA)
    cluster.query("ANALYZE orders")
    # A round commits the table's statistics before it removes the index's, so one iteration can miss the removal.
    for total in (2, 3, 4):
        cluster.query(f"UPDATE orders SET total = {total}")
        expected_rows = [(f"{{{total}}}",)]
        wait_until(lambda rows=expected_rows: cluster.query(STATISTICS_QUERY.format("orders")) == rows, "a purge", 60)
        assert cluster.query(STATISTICS_QUERY.format("by_double_total")) == [(f"{{{2 * total}}}",)]
