"""A lock owner that loses a shard during a rebalance and regains it as the substitute must get a new epoch."""

import time
from contextlib import suppress

import psycopg

from harness import Cluster, wait_until
from harness.ports import reserve_ports

ACCOUNT_IDS = range(1, 81)
ADDED_SERVERS = ["pageserver-3", "pageserver-4"]


def run_pause(cluster: Cluster, pause_seconds: float) -> None:
    """Pauses all page servers for `pause_seconds` during a rebalance, and resumes pageserver-0 2 s earlier."""
    cluster.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    cluster.query(f"INSERT INTO accounts SELECT generate_series(1, {len(ACCOUNT_IDS)}), 0")
    cluster.tier()
    holders = {account_id: cluster.connect_postgres(0, autocommit=False) for account_id in ACCOUNT_IDS}
    for account_id, holder in holders.items():
        holder.execute(f"UPDATE accounts SET balance = balance + 1 WHERE id = {account_id}")

    with reserve_ports() as base_port:
        for index, name in enumerate(ADDED_SERVERS):
            cluster.add_node(name, "pageserver", base_port + 2 * index)
        wait_until(lambda: set(ADDED_SERVERS) <= cluster.count_replicas().keys(), "the rebalance")
        time.sleep(1)
        first_server, *other_servers = cluster.get_node_names("pageserver")
        cluster.pause_node(first_server, *other_servers)
        time.sleep(pause_seconds)
        cluster.resume_node(first_server)
        time.sleep(2)
        cluster.resume_node(*other_servers)

        expected_balances = dict.fromkeys(ACCOUNT_IDS, 0)
        with cluster.connect_postgres(1) as connection:
            connection.execute("SET lock_timeout = 20")
            for account_id, holder in holders.items():
                with suppress(psycopg.errors.LockNotAvailable):
                    connection.execute(f"UPDATE accounts SET balance = balance + 100 WHERE id = {account_id}")
                    expected_balances[account_id] += 100
                with holder, suppress(psycopg.errors.SerializationFailure):
                    holder.commit()
                    expected_balances[account_id] += 1
        assert dict(cluster.query("SELECT id, balance FROM accounts")) == expected_balances


def test_pause_during_rebalance_loses_no_update(cluster: Cluster) -> None:
    run_pause(cluster, 2.2)


def test_pause_below_the_node_timeout_loses_no_update_control(cluster: Cluster) -> None:
    run_pause(cluster, 1.0)
