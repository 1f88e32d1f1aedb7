"""CREATE TABLE AS failed with "cannot start commands during a parallel operation" if its local plan was parallel."""

from harness import Cluster
from harness.offload import fetch_offloaded

SETUP = """
    SET waterline.offload_min_rows = 0; SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0;
    CREATE TABLE sales WITH (parallel_workers = 2) AS SELECT generate_series(1, 10000) AS id; ANALYZE sales"""


def test_parallel_plan_with_computed_constants(shared_cluster: Cluster) -> None:
    with shared_cluster.connect_postgres() as connection:
        connection.execute(SETUP)
        query = "SELECT sum(id) / 2 FROM sales LIMIT 1"
        assert "Gather" in str(connection.execute(f"EXPLAIN {query}").fetchall())
        fetch_offloaded(shared_cluster, connection, f"DROP TABLE IF EXISTS totals; CREATE TABLE totals AS {query}")
        # The failing constant makes this one run the local plan.
        connection.execute("""CREATE TABLE local_totals AS
            SELECT count(CASE WHEN id < 0 THEN current_setting('app.missing') ELSE '' END) FROM sales""")
    assert shared_cluster.query("SELECT * FROM totals, local_totals") == [(25_002_500, 10_000)]
