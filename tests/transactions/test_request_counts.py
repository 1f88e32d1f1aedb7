"""A statement on many rows waits for storage once for a batch of them, not once for each."""

import pytest

from harness import Cluster

ROW_COUNT = 5000
SERIES = f"generate_series(1, {ROW_COUNT}) AS n"
TABLES = f"""
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE);
    CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE, amount int);
    CREATE INDEX ON children (parent_id);
    INSERT INTO parents SELECT n, n FROM {SERIES};
    INSERT INTO children SELECT n, n, 0 FROM {SERIES};
    ANALYZE parents, children
"""
STATEMENTS = {
    "foreign-key": f"INSERT INTO children SELECT -n, n FROM {SERIES}",
    "update": "UPDATE children SET amount = 1",
    "update-join": "UPDATE children SET amount = code FROM parents WHERE parents.id = parent_id",
    "upsert": f"INSERT INTO children SELECT 2 * n FROM {SERIES} ON CONFLICT (id) DO UPDATE SET amount = 1",
    "insert-skipping-conflicts": f"INSERT INTO children SELECT -n FROM {SERIES} ON CONFLICT DO NOTHING",
    "delete-cascade": "DELETE FROM parents",
    "delete-childless": "DELETE FROM children; DELETE FROM parents",
    "select-for-update": "SELECT FROM children FOR UPDATE",
    "sorted-select-for-share": "SELECT FROM children ORDER BY amount, -id FOR SHARE",
    "list-of-ranges": f"SELECT FROM children WHERE parent_id = ANY (ARRAY(SELECT n FROM {SERIES}))",
    "nested-loop": "SET enable_hashjoin = off; SET enable_mergejoin = off; "
    "SELECT sum(amount) FROM parents LEFT JOIN children ON parent_id = parents.id",
}


@pytest.fixture(scope="module")
def loaded_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(TABLES)
    return shared_cluster


@pytest.mark.parametrize("name", STATEMENTS)
def test_requests_are_batched(loaded_cluster: Cluster, name: str) -> None:
    def count_requests() -> float:
        return loaded_cluster.get_metrics("compute-0")["waterline_client_pooled_requests_total"]

    with loaded_cluster.connect_postgres() as connection:
        connection.execute("SET enable_seqscan = off; BEGIN")
        old_count = count_requests()
        connection.execute(STATEMENTS[name].encode())
        assert 0 < count_requests() - old_count < ROW_COUNT / 2
        connection.execute("ROLLBACK")
