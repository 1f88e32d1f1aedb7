"""The COMMIT of DDL from during a node's restart must not fail that node's transactions on other tables."""

import psutil
import pytest

from ddl.regressions.test_short_table_lock_aborts_restarted_node import SCHEMA, WAITER_SQL, commit_on_restarted_node
from harness import wait_until
from harness.blocked_statement import LOCK_WAITERS_SQL
from harness.oracle import run_statement
from harness.pending_queries import receive_outcome

CHANGE_SQL = "ALTER TABLE invoices ADD note text"
WAITER_COUNT_SQL = f"SELECT count(*) FROM ({LOCK_WAITERS_SQL}) AS waiters"


@pytest.mark.timeout(300, func_only=True)
def test_commit_of_ddl_with_waiter(start_cluster) -> None:
    cluster = start_cluster(log_nodes=1, page_servers=1, computes=2)
    assert commit_on_restarted_node(cluster, CHANGE_SQL, WAITER_SQL) is None


@pytest.mark.timeout(300, func_only=True)
def test_waiters_fail_and_can_retry(start_cluster) -> None:
    """The waiter in a savepoint keeps its earlier write."""
    cluster = start_cluster(log_nodes=1, page_servers=1, computes=2)
    cluster.query(SCHEMA)
    with cluster.connect_postgres(0) as holder:
        psutil.Process(cluster.get_node_status("compute-1")["pid"]).terminate()
        wait_until(lambda: not cluster.get_node_status("compute-1")["pid"], "compute-1 to exit")
        holder.execute(f"BEGIN; {CHANGE_SQL}")
        cluster.run_local("start")
        cluster.run_command("status", "--wait", 60)
        with cluster.connect_postgres(1) as reader, cluster.connect_postgres(1) as writer:
            writer.execute("BEGIN; INSERT INTO orders VALUES (1); SAVEPOINT before_wait")
            reader.pgconn.send_query(b"TABLE invoices")
            writer.pgconn.send_query(WAITER_SQL.encode())
            wait_until(lambda: cluster.query(WAITER_COUNT_SQL, compute_index=1) == [(2,)], "both lock waits")
            holder.execute("COMMIT")
            assert [receive_outcome(waiter.pgconn) for waiter in (reader, writer)] == [b"40001"] * 2
            assert run_statement(writer, f"ROLLBACK TO before_wait; {WAITER_SQL}; COMMIT").message is None
            assert reader.execute("SELECT * FROM orders, invoices").fetchall() == [(1, 2, None)]
