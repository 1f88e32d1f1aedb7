"""The rows after a duplicate key must not make a sequence cycle."""

from harness import Cluster
from harness.oracle import Oracle


def test_next_value_after_a_failed_insert(cluster: Cluster) -> None:
    with Oracle.connect(cluster) as oracle:
        oracle.check_statements(
            "CREATE SEQUENCE lanes MAXVALUE 3 CYCLE",
            "CREATE TABLE orders (id int PRIMARY KEY, lane int DEFAULT nextval('lanes'))",
            "INSERT INTO orders VALUES (2, 0)",
            "INSERT INTO orders SELECT generate_series(1, 8)",
            "SELECT nextval('lanes') FROM generate_series(1, 4)",
        )
