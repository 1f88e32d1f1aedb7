"""A lock request that a partition delays beyond its transaction's end must not lock the row."""

import time

import pytest

from harness import Cluster, wait_until
from harness.network import create_network
from harness.oracle import run_statement
from upgrade.releases import start_unfinalized_cluster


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
@pytest.mark.parametrize("version", [4, 5])
def test_row_is_writable_after_the_partition(start_cluster, version: int) -> None:
    cluster = (
        start_cluster(page_servers=2) if version == 5 else start_unfinalized_cluster(start_cluster, page_servers=2)
    )
    with create_network(cluster) as network:
        cluster.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
        wait_until(lambda: min(count_owned_shards(cluster).values()) > 0, "shards on every page server")
        owner = find_lock_owner(cluster, 1)
        with cluster.connect_postgres(0, options="-c statement_timeout=60s") as connection:
            connection.execute("BEGIN")
            connection.execute("SELECT FROM accounts WHERE id = 1")
            network.isolate_node(owner)
            connection.execute("SELECT FROM accounts WHERE id = 1 FOR UPDATE")
            connection.execute("ROLLBACK")
        network.set_blocked_links([("compute-0", owner), (owner, "compute-0")])
        wait_until(lambda: count_owned_shards(cluster).get(owner, 0) >= 100, "the return of the shards", 90)
        time.sleep(3)
        network.heal()
        wait_until(cluster.is_healthy, "a healthy cluster", 60)
        time.sleep(1)
        with cluster.connect_postgres(1) as connection:
            connection.execute("SET statement_timeout = '10s'")
            outcome = run_statement(connection, "UPDATE accounts SET balance = 0 WHERE id = 1")
            assert (outcome.sqlstate or outcome.status) == "UPDATE 1"
