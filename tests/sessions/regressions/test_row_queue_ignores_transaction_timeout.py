"""`transaction_timeout` must also end a statement that waits for a row without a backend."""

from contextlib import ExitStack

from harness import wait_until
from harness.pending_queries import receive_outcome, send_queries

CLIENT_COUNT = 48
WAITER_OPTIONS = "-c transaction_timeout=1s -c application_name=waiter"
IDLE_WAITER_QUERY = "SELECT FROM pg_stat_activity WHERE application_name = 'waiter' AND state = 'idle'"


def test_waiters_of_a_row_obey_transaction_timeout(start_cluster) -> None:
    cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (1, 0)")
    with ExitStack() as stack, cluster.connect_postgres() as holder:
        holder.execute("BEGIN; SELECT FROM counters FOR UPDATE")
        sql = b"UPDATE counters SET total = total + 1 WHERE id = 1"
        waiters = send_queries(stack, cluster, sql, CLIENT_COUNT, options=WAITER_OPTIONS)
        wait_until(lambda: not cluster.query(IDLE_WAITER_QUERY), "the start of every waiter's statement")
        holder.execute("SELECT pg_sleep(3); COMMIT")
        for waiter in waiters:
            receive_outcome(waiter)
    assert cluster.query("SELECT total FROM counters") == [(0,)]
