"""A commit that waits for storage does not make a table lock skip its healthy compute node."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.polling import wait_until

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, status text);
INSERT INTO orders SELECT id, 'paid' FROM generate_series(1, 1000) AS id;
CREATE TABLE carts (id int PRIMARY KEY);
CREATE TABLE settings (id int PRIMARY KEY);
"""
# Each with the SQLSTATEs that it may return.
STATEMENTS = {
    "BEGIN; LOCK TABLE settings; COMMIT": (None,),
    "SET lock_timeout = '100ms'; ALTER TABLE settings ADD value text": (None, "55P03"),
}
DATA_OUTAGE = {"rules": [{"action": "fail", "methods": ["GET"], "key_contains": "/data/"}]}


def count_row_locks(cluster: Cluster) -> float:
    names = cluster.get_node_names("pageserver")
    return sum(cluster.get_metrics(name).get("waterline_pageserver_row_locks", 0) for name in names)


@pytest.mark.parametrize("statement", STATEMENTS)
def test_unrelated_block_commits(cluster: Cluster, statement: str) -> None:
    """A block on compute-1 is open while compute-0 locks another table.

    Meanwhile another session of compute-1 deletes an evicted row, whose lock request waits for the object store.
    """
    cluster.query(SCHEMA)
    with (
        ThreadPoolExecutor() as executor,
        cluster.connect_postgres(0) as requester,
        cluster.connect_postgres(1) as refunder,
        cluster.connect_postgres(1) as shopper,
    ):
        # This puts the row in the row cache of compute-1, so the deletion takes its lock at the commit.
        refunder.execute("UPDATE orders SET status = 'shipped' WHERE id = 1")
        cluster.tier(evict=True)
        cluster.set_object_store_faults(DATA_OUTAGE)
        shopper.execute("BEGIN")
        shopper.execute("INSERT INTO carts VALUES (1)")
        wait_until(lambda: count_row_locks(cluster) == 1, "the lock on the cart")
        refund = executor.submit(run_statement, refunder, "DELETE FROM orders WHERE id = 1")
        wait_until(lambda: count_row_locks(cluster) == 2 or refund.done(), "the lock on the order")
        assert run_statement(requester, statement).sqlstate in STATEMENTS[statement]
        outcome = run_statement(shopper, "COMMIT")
        assert refund.result().sqlstate in ("58030", "40001")
    assert (outcome.sqlstate or outcome.status) == "COMMIT", outcome.message
