"""ROLLBACK TO SAVEPOINT must release every row lock since the savepoint, also those of a large statement."""

from harness import Cluster
from harness.oracle import run_statement

ROW_COUNT = 400_000


def test_row_is_free_after_rollback_to_savepoint(cluster: Cluster) -> None:
    with cluster.connect_postgres() as batch, cluster.connect_postgres() as other:
        batch.execute("CREATE TABLE orders (id int PRIMARY KEY, total int)")
        batch.execute(f"INSERT INTO orders SELECT id, 0 FROM generate_series(1, {ROW_COUNT}) AS id".encode())
        for statement in (
            "BEGIN",
            "UPDATE orders SET total = 1 WHERE id <= 100",
            "SAVEPOINT before_repricing",
            "UPDATE orders SET total = 2 WHERE id > 100",
            "ROLLBACK TO before_repricing",
        ):
            batch.execute(statement.encode())
        other.execute("SET lock_timeout = '60s'")
        outcome = run_statement(other, f"UPDATE orders SET total = 3 WHERE id = {ROW_COUNT // 2}")
        assert (outcome.sqlstate or outcome.status) == "UPDATE 1"
        assert run_statement(other, "SELECT FROM orders WHERE id = 50 FOR UPDATE NOWAIT").sqlstate == "55P03"
