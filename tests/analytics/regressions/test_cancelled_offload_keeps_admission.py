"""A statement that is cancelled in a savepoint keeps its shares on the query server until its transaction ends."""

import psycopg
import pytest

from harness import Cluster
from harness.offload import fetch_offloaded
from harness.polling import wait_until

SETUP = """
CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint, amount numeric(12, 2), note text);
INSERT INTO orders SELECT n, n * 7, n % 100, md5(n::text) FROM generate_series(1, 600000) n;
ANALYZE orders
"""
GROUPS = "SELECT customer_id, note, sum(amount) AS total, avg(amount) AS mean FROM orders GROUP BY 1, 2"
# It returns its first rows at once, and needs minutes for all of them.
EXPORT = f"SELECT * FROM ({GROUPS}) AS groups, generate_series(1, 500) AS copy_number"
REPORT = f"SELECT count(*) FROM ({GROUPS}) AS groups WHERE total + mean >= 0"
ATTEMPT_COUNT = 4


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster({"query.memory_budget": "256MiB"}, computes=1)
    cluster.query(SETUP)
    cluster.tier()
    return cluster


def check_statement_has_ended(cluster: Cluster) -> None:
    def count_running_statements() -> float:
        return cluster.get_metrics("query-0").get("waterline_query_running_statements", 0)

    wait_until(lambda: count_running_statements() == 0, "the abandoned statement to end")
    with cluster.connect_postgres() as connection:
        connection.execute("SET statement_timeout = '30s'")
        assert fetch_offloaded(cluster, connection, REPORT) == [(600_000,)]


def test_timeout_in_savepoint_stops_the_query_server(cluster: Cluster) -> None:
    """The timeout must expire while the backend stores rows, so there are several attempts."""
    for _ in range(ATTEMPT_COUNT):
        with cluster.connect_postgres() as connection:
            connection.execute("SET waterline.offload_min_rows = 0; BEGIN; SAVEPOINT export")
            connection.execute("SET LOCAL statement_timeout = '3s'")
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute(EXPORT)
            connection.execute("ROLLBACK TO export")
            check_statement_has_ended(cluster)


def test_local_fallback_stops_the_query_server(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 0; SET temp_file_limit = '10MB'; BEGIN")
        connection.execute("DECLARE export CURSOR FOR SELECT note FROM orders, generate_series(1, 500)")
        assert connection.execute("FETCH 1 FROM export").rowcount == 1
        check_statement_has_ended(cluster)
