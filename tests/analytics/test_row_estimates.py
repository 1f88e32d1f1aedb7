"""The planner knows the sizes of tables that ANALYZE has not seen, and how much of them a LIMIT reads."""

import pytest

from harness import Cluster
from harness.offload import explain_offload
from harness.polling import wait_until

NO_AUTOVACUUM = "WITH (autovacuum_enabled = off)"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(computes=1, log_nodes=1, page_servers=2)


def estimate_rows(cluster: Cluster, table: str) -> int:
    [([explanation],)] = cluster.query(f"EXPLAIN (FORMAT JSON) TABLE {table}")
    return explanation["Plan"]["Plan Rows"]


def test_join_of_grown_tables_is_not_quadratic(cluster: Cluster) -> None:
    for table in ("orders", "refunds"):
        cluster.query(f"""
            CREATE TABLE {table} (id int PRIMARY KEY, order_id int) {NO_AUTOVACUUM};
            INSERT INTO {table} SELECT id, id FROM generate_series(1, 5) AS id; ANALYZE {table}""")
        cluster.query(f"INSERT INTO {table} SELECT id, id FROM generate_series(6, 4000) AS id")
    cluster.tier()
    wait_until(lambda: estimate_rows(cluster, "orders") == estimate_rows(cluster, "refunds") == 4000, "the counts")
    plan = cluster.query("EXPLAIN ANALYZE SELECT count(*) FROM orders JOIN refunds USING (order_id)")
    assert "Join Filter" not in str(plan)


def test_large_table_is_offloaded_without_analyze(cluster: Cluster) -> None:
    cluster.query(f"CREATE TABLE events (id int) {NO_AUTOVACUUM}")
    cluster.query("INSERT INTO events SELECT generate_series(1, 1000000)")
    cluster.tier()
    with cluster.connect_postgres() as connection:
        wait_until(lambda: explain_offload(connection, "SELECT count(*) FROM events").node_name, "the count")


def test_limited_index_scan_stays_local(cluster: Cluster) -> None:
    cluster.query("""
        CREATE TABLE accounts (id int PRIMARY KEY, revision int);
        INSERT INTO accounts SELECT id, id * 7919 % 30000 FROM generate_series(1, 30000) AS id;
        CREATE INDEX ON accounts (revision); ANALYZE accounts""")
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 2000")
        for sql in [
            "SELECT * FROM accounts WHERE revision > 1000 ORDER BY revision LIMIT 100",
            "SELECT * FROM accounts ORDER BY revision DESC LIMIT 20 OFFSET 100",
        ]:
            assert explain_offload(connection, sql).node_name is None
        assert explain_offload(connection, "SELECT * FROM accounts ORDER BY id + revision LIMIT 100").node_name
