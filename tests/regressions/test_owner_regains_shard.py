"""A page server that drops a shard's locks must not grant them again under the same epoch."""

import time
from contextlib import suppress

import psycopg
import pytest

from harness import Cluster
from harness.network import create_network

ACCOUNT_IDS = range(1, 61)


def run_partition(cluster: Cluster, partition_seconds: int) -> None:
    with create_network(cluster) as network:
        cluster.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        cluster.query(f"INSERT INTO accounts SELECT generate_series(1, {len(ACCOUNT_IDS)}), 0")
        cluster.tier()
        holders = {account_id: cluster.connect_postgres(0, autocommit=False) for account_id in ACCOUNT_IDS}
        for account_id, holder in holders.items():
            holder.execute(f"UPDATE accounts SET balance = balance + 1 WHERE id = {account_id}")

        # The page servers are cut off within 0.2 s. pageserver-0 is cut off first and reconnects first.
        first_links = network.list_links("pageserver-0")
        other_links = network.list_links("pageserver-1") + network.list_links("pageserver-2")
        network.set_blocked_links(first_links)
        time.sleep(0.2)
        network.set_blocked_links(first_links + other_links)
        time.sleep(partition_seconds)
        network.set_blocked_links(other_links)
        time.sleep(2)
        network.heal()
        time.sleep(2)

        expected_balances = dict.fromkeys(ACCOUNT_IDS, 0)
        with cluster.connect_postgres(1) as connection:
            connection.execute("SET lock_timeout = 100")
            for account_id, holder in holders.items():
                with suppress(psycopg.errors.LockNotAvailable):
                    connection.execute(f"UPDATE accounts SET balance = balance + 100 WHERE id = {account_id}")
                    expected_balances[account_id] += 100
                with holder, suppress(psycopg.errors.SerializationFailure):
                    holder.commit()
                    expected_balances[account_id] += 1
        balances = dict(cluster.query("SELECT id, balance FROM accounts"))
        assert balances == expected_balances


@pytest.mark.xfail(reason="known issue", strict=True)
def test_long_partition_loses_no_update(cluster: Cluster) -> None:
    run_partition(cluster, 33)


def test_short_partition_loses_no_update_control(cluster: Cluster) -> None:
    run_partition(cluster, 25)
