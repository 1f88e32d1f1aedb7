"""A report must run locally while the query server cannot reach the page servers."""

from harness.network import create_network
from harness.offload import explain_offload, fetch_offloaded
from harness.polling import wait_until

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, total int);
INSERT INTO orders SELECT id, 1 FROM generate_series(1, 200000) AS id;
ANALYZE orders"""
REPORT = "SELECT sum(total) FROM orders"
STATEMENT_TIMEOUT_SECONDS = 15
ATTEMPT_COUNT = 4


def check_reports(start_cluster, *unreachable_roles: str) -> None:
    """The local plan takes a fraction of a second."""
    cluster = start_cluster(computes=1)
    with create_network(cluster) as network, cluster.connect_postgres(prepare_threshold=None) as connection:
        connection.execute(SCHEMA)
        assert fetch_offloaded(cluster, connection, REPORT) == [(200_000,)]
        node_names = cluster.get_node_names(*unreachable_roles)
        network.set_blocked_links(link for name in node_names for link in (("query-0", name), (name, "query-0")))
        connection.execute(f"SET statement_timeout = '{STATEMENT_TIMEOUT_SECONDS}s'")
        for attempt_number in range(1, ATTEMPT_COUNT + 1):
            connection.execute("UPDATE orders SET total = total + 1 WHERE id = 1")
            assert connection.execute(REPORT).fetchall() == [(200_000 + attempt_number,)]
        assert explain_offload(connection, REPORT).reason == "no query server is available"
        if "log" not in unreachable_roles:
            wait_until(lambda: "cannot reach the page servers" in str(cluster.get_status()["problems"]), "the problem")
        network.heal()
        assert fetch_offloaded(cluster, connection, REPORT) == [(200_000 + ATTEMPT_COUNT,)]
        wait_until(lambda: not cluster.get_status()["problems"], "the problem to end")


def test_report_avoids_server_without_page_servers(start_cluster) -> None:
    check_reports(start_cluster, "pageserver")


def test_server_that_also_lacks_the_log_control(start_cluster) -> None:
    check_reports(start_cluster, "pageserver", "log")
