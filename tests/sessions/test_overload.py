"""What clients and operators see when a queue grows."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from harness import wait_until

MAX_ROW_WAITERS = 16


@pytest.mark.parametrize("account_id", [70_000, -300])
def test_hot_row_is_named_and_its_queue_is_bounded(start_cluster, account_id):
    cluster = start_cluster({"settings.max_row_waiters": MAX_ROW_WAITERS}, computes=1, page_servers=2)
    cluster.query("CREATE TABLE accounts (id int, email text, balance int, PRIMARY KEY (id, email))")
    cluster.query(f"INSERT INTO accounts VALUES ({account_id}, 'private', 0), (1, 'private', 0)")
    cluster.tier()
    update = "UPDATE accounts SET balance = balance + 1 WHERE id = %s AND email = 'private'"

    def update_account(target_id: int) -> None:
        with cluster.connect_postgres(autocommit=False) as connection:
            connection.execute(update, [target_id])

    with ThreadPoolExecutor(MAX_ROW_WAITERS) as executor, cluster.connect_postgres(autocommit=False) as holder:
        holder.execute(update, [account_id])
        results = executor.map(update_account, [account_id] * MAX_ROW_WAITERS)
        expected_text = f"{MAX_ROW_WAITERS} transactions wait for the row ({account_id}, ?) of public.accounts"
        wait_until(lambda: expected_text in cluster.run_command("status"), "the hot row in the status")
        with pytest.raises(psycopg.errors.SerializationFailure, match="max_row_waiters"):
            update_account(account_id)
        update_account(1)
    list(results)
    assert cluster.query("SELECT sum(balance) FROM accounts") == [(MAX_ROW_WAITERS + 2,)]
    wait_until(lambda: cluster.get_status()["bottlenecks"] == [], "the end of the report")


def test_status_names_cold_reads_and_an_idle_outage_of_the_object_store(start_cluster):
    cluster = start_cluster({"settings.max_resident_table_rows": 0}, computes=1, page_servers=1)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(0, 999)")
    cluster.tier(evict=True)
    with ExitStack() as stack, ThreadPoolExecutor(40) as executor:
        connections = [stack.enter_context(cluster.connect_postgres()) for _ in range(40)]
        cluster.set_object_store_faults({"latency": {"base_ms": 1500}})
        query = "SELECT id FROM items WHERE id = %s"
        rows = executor.map(lambda item_id: connections[item_id].execute(query, [item_id]).fetchone(), range(40))
        wait_until(lambda: "reads wait for the object store" in cluster.run_command("status"), "the cold reads")
        cluster.set_object_store_faults({})
        assert list(rows) == [(item_id,) for item_id in range(40)]
    cluster.set_object_store_faults({"rules": [{"action": "fail"}]})
    wait_until(lambda: "The object store does not serve" in cluster.run_command("status"), "the outage")
    cluster.set_object_store_faults({})
    cluster.run_command("status", "--wait=60")
