"""A transaction that has used a table passes the DDL of another node that waits for it, as on one server."""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, wait_until
from harness.oracle import run_statement


def list_sqlstates(cluster: Cluster, waiter_index: int) -> list[str | None]:
    cluster.query("DROP TABLE IF EXISTS orders; CREATE TABLE orders (id int)")
    with (
        ThreadPoolExecutor() as executor,
        cluster.connect_postgres(0) as observer,
        cluster.connect_postgres(waiter_index) as waiter,
        cluster.connect_postgres(0) as holder,
    ):
        holder.execute("BEGIN; TABLE orders")
        waiter_outcome = executor.submit(run_statement, waiter, "ALTER TABLE orders ADD note text")
        wait_until(lambda: observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0)
        holder_outcome = run_statement(holder, "ALTER TABLE orders ADD code int")
        holder.execute("COMMIT")
        return [holder_outcome.sqlstate, waiter_outcome.result().sqlstate]


def test_lock_holder_passes_ddl_of_another_node(shared_cluster: Cluster):
    assert list_sqlstates(shared_cluster, waiter_index=1) == [None, None]


def test_lock_holder_passes_ddl_control(shared_cluster: Cluster):
    assert list_sqlstates(shared_cluster, waiter_index=0) == [None, None]
