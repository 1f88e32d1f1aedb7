"""The COMMIT of a LOCK TABLE from during a node's restart must not fail that node's unrelated transactions."""

import psutil
import pytest

from harness import Cluster, wait_until
from harness.blocked_statement import wait_for_lock_wait
from harness.oracle import run_statement

SCHEMA = "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY)"
LOCK_SQL = "LOCK TABLE invoices IN EXCLUSIVE MODE; INSERT INTO invoices VALUES (1)"
WAITER_SQL = "INSERT INTO invoices VALUES (2)"


def commit_on_restarted_node(cluster: Cluster, holder_sql: str, waiter_sql: str) -> str | None:
    """Returns the error of a block on compute-1 that is open while compute-0 commits `holder_sql`."""
    cluster.query(SCHEMA)
    with cluster.connect_postgres(0) as holder:
        psutil.Process(cluster.get_node_status("compute-1")["pid"]).terminate()
        wait_until(lambda: not cluster.get_node_status("compute-1")["pid"], "compute-1 to exit")
        holder.execute(f"BEGIN; {holder_sql}".encode())
        cluster.run_local("start")
        cluster.run_command("status", "--wait", 60)
        with cluster.connect_postgres(1) as client, cluster.connect_postgres(1) as waiter:
            waiter.pgconn.send_query(waiter_sql.encode())
            wait_for_lock_wait(cluster.get_postgres_url(1), waiter)
            client.execute("BEGIN")
            client.execute("INSERT INTO orders VALUES (1)")
            holder.execute("COMMIT")
            while waiter.pgconn.get_result():
                pass
            return run_statement(client, "COMMIT").message


def test_commit_of_table_lock_with_waiter(start_cluster) -> None:
    assert commit_on_restarted_node(start_cluster(computes=2), LOCK_SQL, WAITER_SQL) is None


@pytest.mark.parametrize(
    ("holder_sql", "waiter_sql"), [(LOCK_SQL, "SELECT"), ("INSERT INTO invoices VALUES (2)", WAITER_SQL)]
)
def test_without_waiter_or_table_lock_control(start_cluster, holder_sql: str, waiter_sql: str) -> None:
    assert commit_on_restarted_node(start_cluster(computes=2), holder_sql, waiter_sql) is None
