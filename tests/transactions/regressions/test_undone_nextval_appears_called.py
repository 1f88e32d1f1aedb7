"""A sequence whose only calls of `nextval` followed a duplicate key must show the state that `setval` gave it."""

from harness import Cluster
from harness.oracle import Oracle


def check_state(cluster: Cluster, is_called: bool) -> None:
    with Oracle.connect(cluster) as oracle:
        oracle.check_statements(
            "CREATE SEQUENCE codes; CREATE TABLE orders (id int PRIMARY KEY, code int); INSERT INTO orders VALUES (1)",
            f"SELECT setval('codes', 50, {is_called})",
            "INSERT INTO orders SELECT id, CASE WHEN id > 1 THEN nextval('codes') END FROM generate_series(1, 3) AS id",
            "SELECT last_value, is_called FROM codes",
        )


def test_uncalled_state(shared_cluster: Cluster) -> None:
    check_state(shared_cluster, is_called=False)


def test_called_state_control(shared_cluster: Cluster) -> None:
    check_state(shared_cluster, is_called=True)
