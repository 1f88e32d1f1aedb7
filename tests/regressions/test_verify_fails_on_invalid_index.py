"""`waterline verify` must pass on intact data, also after a DROP INDEX CONCURRENTLY that was canceled."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster


def verify_after_index_drop(cluster: Cluster, is_canceled: bool) -> None:
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY, code int); CREATE INDEX by_code ON customers (code)")
    cluster.query("INSERT INTO customers VALUES (1, 1)")
    owner, first_reader, second_reader = (cluster.connect_postgres() for _ in range(3))
    with ThreadPoolExecutor(1) as executor:
        # The statement waits twice for readers. Before the second wait it stops the index's maintenance.
        first_reader.execute("BEGIN; SELECT FROM customers")
        drop = executor.submit(owner.execute, "DROP INDEX CONCURRENTLY by_code")
        time.sleep(2)
        second_reader.execute("BEGIN; SELECT FROM customers")
        first_reader.execute("COMMIT")
        time.sleep(2)
        if is_canceled:
            owner.cancel_safe()
            with pytest.raises(psycopg.errors.QueryCanceled):
                drop.result()
        second_reader.execute("COMMIT")
    cluster.query("INSERT INTO customers VALUES (2, 2)")
    cluster.tier()
    cluster.run_command("verify")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_verify_passes_after_a_canceled_index_drop(cluster: Cluster):
    verify_after_index_drop(cluster, is_canceled=True)


def test_verify_passes_after_a_completed_index_drop_control(cluster: Cluster):
    verify_after_index_drop(cluster, is_canceled=False)
