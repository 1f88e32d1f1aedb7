"""A deadlock is broken while its page servers reach every node except each other."""

import itertools
from concurrent.futures import wait

from harness import Cluster
from harness.network import create_network
from harness.sessions import get_summary, open_sessions

# The two rows of a pair must have different lock owners, which depends on their keys.
PAIR_COUNT = 8


def run_deadlocks(cluster: Cluster, partitioned_role: str) -> None:
    with create_network(cluster) as network, open_sessions(cluster, *[0, 1] * PAIR_COUNT) as sessions:
        sessions[0].run_checked("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        sessions[0].run_checked(f"INSERT INTO accounts SELECT n, 0 FROM generate_series(0, {2 * PAIR_COUNT}) n")
        network.set_blocked_links(itertools.permutations(cluster.get_node_names(partitioned_role), 2))
        for row_id, session in enumerate(sessions):
            session.run_checked(f"BEGIN; UPDATE accounts SET balance = 1 WHERE id = {row_id}")
        updates = [
            session.start(f"UPDATE accounts SET balance = 2 WHERE id = {row_id ^ 1}")
            for row_id, session in enumerate(sessions)
        ]
        waiter_count = len(wait(updates, 40).not_done)
        assert waiter_count == 0, f"problems: {cluster.get_status()['problems']}"


def test_deadlocks_end_in_partition_between_page_servers(cluster: Cluster) -> None:
    run_deadlocks(cluster, "pageserver")


def test_deadlocks_end_in_partition_between_compute_nodes_control(cluster: Cluster) -> None:
    run_deadlocks(cluster, "compute")


def test_partition_fails_one_statement_of_each_cycle(cluster: Cluster) -> None:
    """Each cycle has a row lock and a table lock, whose wait only the owner of shard 0 is told."""
    with create_network(cluster) as network, open_sessions(cluster, *[0, 1] * PAIR_COUNT) as sessions:
        for index in range(PAIR_COUNT):
            sessions[0].run_checked(f"CREATE TABLE locked_{index} (); CREATE TABLE rows_{index} AS SELECT 1 AS id")
        network.set_blocked_links(itertools.permutations(cluster.get_node_names("pageserver"), 2))
        cycles = []
        for index, (first, second) in enumerate(zip(sessions[::2], sessions[1::2], strict=True)):
            row_statement, table_statement = f"UPDATE rows_{index} SET id = 2", f"LOCK TABLE locked_{index}"
            first.run_checked(f"BEGIN; {row_statement}")
            second.run_checked(f"BEGIN; {table_statement}")
            cycles.append([first.start(table_statement), second.start(row_statement)])
        for futures in cycles:
            assert [get_summary(future) for future in futures].count("40P01") == 1
