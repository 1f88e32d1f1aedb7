"""Offloaded statements spread over the query servers, and survive the loss of any of them."""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster
from harness.offload import explain_offload
from harness.polling import wait_until
from harness.ports import reserve_ports

TOTAL = "SELECT sum(id) FROM sales"


def test_statements_survive_the_loss_of_query_servers(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE sales AS SELECT generate_series(1, 100) AS id")
    with reserve_ports() as port, cluster.connect_postgres() as connection, ThreadPoolExecutor() as executor:

        def wait_for_servers(*expected_names: str | None) -> None:
            def has_expected_servers() -> bool:
                assert [connection.execute(TOTAL).fetchall() for _ in range(2)] == [[(5050,)]] * 2
                return {explain_offload(connection, TOTAL).node_name for _ in range(4)} == set(expected_names)

            wait_until(has_expected_servers, f"statements to run on {expected_names}")

        connection.execute("SET waterline.offload_min_rows = 0")
        cluster.add_node("query-1", "query", port)
        wait_for_servers("query-0", "query-1")
        cluster.pause_node("query-0")
        wait_for_servers("query-1")
        cluster.pause_node("query-1")
        pending_cursor = executor.submit(connection.execute, TOTAL)
        cluster.kill_node("query-1")
        assert pending_cursor.result().fetchall() == [(5050,)]
        wait_for_servers(None)
        cluster.resume_node("query-0")
        wait_for_servers("query-0")


def test_query_server_without_the_object_store_is_skipped(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE sales AS SELECT generate_series(1, 100) AS id")
    cluster.tier()
    wait_until(lambda: "file_rows=100" in str(cluster.query(f"EXPLAIN {TOTAL}", "query-server")), "the new manifest")
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 0")
        cluster.set_object_store_faults({"rules": [{"action": "fail"}]})
        assert connection.execute(TOTAL).fetchall() == [(5050,)]
        assert explain_offload(connection, TOTAL).reason == "no query server is available"
        cluster.set_object_store_faults({"rules": []})
        wait_until(lambda: explain_offload(connection, TOTAL).node_name, "the query server to be used again")
