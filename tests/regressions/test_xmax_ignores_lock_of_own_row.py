"""`xmax` must be nonzero for a locked row that the transaction itself has written."""

from harness import Cluster
from harness.oracle import Oracle


def check_xmax(cluster: Cluster, first_sql: str) -> None:
    with Oracle.connect(cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs VALUES (1)",
            f"BEGIN; {first_sql}; SELECT FROM jobs FOR UPDATE",
            "SELECT id, xmax = 0 FROM jobs",
        )


def test_xmax_of_written_rows(shared_cluster: Cluster) -> None:
    check_xmax(shared_cluster, "INSERT INTO jobs VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET state = 1")


def test_xmax_of_written_rows_control(shared_cluster: Cluster) -> None:
    check_xmax(shared_cluster, "SELECT 1")
