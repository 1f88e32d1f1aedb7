"""`transaction_timeout` must also end a statement that waits for a row without a backend."""

from contextlib import ExitStack

from harness.pending_queries import receive_outcome, send_queries

CLIENT_COUNT = 48


def test_waiters_of_a_row_obey_transaction_timeout(start_cluster) -> None:
    cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (1, 0)")
    with ExitStack() as stack, cluster.connect_postgres() as holder:
        holder.execute("BEGIN; SELECT FROM counters FOR UPDATE")
        sql = b"UPDATE counters SET total = total + 1 WHERE id = 1"
        waiters = send_queries(stack, cluster, sql, CLIENT_COUNT, options="-c transaction_timeout=1s")
        # The holder keeps the row until every waiter has ended.
        for waiter in waiters:
            receive_outcome(waiter)
        holder.execute("COMMIT")
    assert cluster.query("SELECT total FROM counters") == [(0,)]
