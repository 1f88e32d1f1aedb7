"""A row reservation that ends while its shard has another owner must not block writers once the shard returns."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until
from harness.oracle import run_statement

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts SELECT generate_series(0, 199), 1;
CREATE TABLE audit (note text);
CREATE FUNCTION deposit(account int, amount int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    IF amount > 0 THEN UPDATE accounts SET balance = balance + amount WHERE id = account;
    ELSE PERFORM pg_sleep(5); END IF;
END $$"""
ACCOUNT_ID = 199


def count_owned_shards(cluster: Cluster) -> dict[str, int]:
    rows = [line.split() for line in cluster.run_command("log shards").splitlines()[1:]]
    return {row[0]: int(row[2]) for row in rows}


def find_lock_owner(cluster: Cluster, account_id: int) -> str:
    """Locks the row through compute-1, so that the row cache of compute-0 does not get it."""

    def find_holder() -> str | None:
        names = cluster.get_node_names("pageserver")
        holders = [name for name in names if cluster.get_metrics(name)["waterline_pageserver_row_locks"] > 0]
        return holders[0] if len(holders) == 1 else None

    with cluster.connect_postgres(1) as connection, connection.transaction():
        connection.execute(f"SELECT FROM accounts WHERE id = {account_id} FOR UPDATE")
        time.sleep(1)
        return wait_until(find_holder, "one page server with a row lock", 30)


@pytest.mark.timeout(300, func_only=True)
def test_row_is_writable_after_its_shard_returns(cluster: Cluster) -> None:
    cluster.query(SCHEMA, compute_index=1)
    owner = find_lock_owner(cluster, ACCOUNT_ID)
    initial_counts = count_owned_shards(cluster)
    with cluster.connect_postgres(0) as depositor, ThreadPoolExecutor(1) as executor:
        # The gateway learns to reserve the row of the first argument.
        for account_id in range(100):
            depositor.execute("SELECT deposit(%s::int, %s::int)", [account_id, 1000])
        call = executor.submit(depositor.execute, "SELECT deposit(%s::int, %s::int)", [ACCOUNT_ID, 0])
        time.sleep(0.5)
        cluster.pause_node(owner)
        try:
            wait_until(lambda: count_owned_shards(cluster).get(owner, 0) == 0, "the failover", 30)
        finally:
            cluster.resume_node(owner)
        call.result()
        time.sleep(0.5)
        depositor.execute("INSERT INTO audit VALUES ('declined')")
    wait_until(lambda: count_owned_shards(cluster) == initial_counts, "the return of the shards", 90)
    wait_until(cluster.is_healthy, "a healthy cluster", 60)
    with cluster.connect_postgres(1) as writer:
        writer.execute("SET statement_timeout = '10s'")
        outcome = run_statement(writer, f"UPDATE accounts SET balance = 0 WHERE id = {ACCOUNT_ID}")
        assert (outcome.sqlstate or outcome.status) == "UPDATE 1"
