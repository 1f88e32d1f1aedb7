"""`last_value` and `is_called` must show the last `nextval`, also if the next value equals START."""

from harness import Cluster
from harness.oracle import Oracle


def check_last_value(cluster: Cluster, start_value: int) -> None:
    with Oracle.connect(cluster) as oracle:
        oracle.check_statements(
            f"CREATE SEQUENCE tickets START {start_value}; ALTER SEQUENCE tickets RESTART 1",
            "SELECT max(nextval('tickets')) FROM generate_series(1, 99)",
            "SELECT last_value, is_called, pg_sequence_last_value('tickets') FROM tickets",
        )


def test_next_value_equals_start(shared_cluster: Cluster) -> None:
    check_last_value(shared_cluster, 100)


def test_next_value_equals_start_control(shared_cluster: Cluster) -> None:
    check_last_value(shared_cluster, 101)
