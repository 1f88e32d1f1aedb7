"""Roles leave a node that compute nodes cannot reach, although its heartbeats continue."""

from itertools import product

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.network import create_network

ACCOUNT_COUNT = 100
TOTAL_QUERY = "SELECT (SELECT sum(balance) FROM accounts), (SELECT count(*) FROM deposits)"


def create_accounts(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE deposits (amount int)")
    cluster.query(f"INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT}), 0")


def commit_deposit(cluster: Cluster, compute_index: int) -> None:
    """Locks rows on every page server. A failover may fail an attempt."""
    statement = (
        "WITH updated AS (UPDATE accounts SET balance = balance + 1) INSERT INTO deposits VALUES (1) RETURNING 1"
    )
    wait_until(
        lambda: cluster.query(statement, compute_index=compute_index),
        "a committed deposit",
        ignored_errors=(psycopg.OperationalError,),
    )


def wait_for_finding(cluster: Cluster, text: str) -> None:
    wait_until(lambda: text in str(cluster.get_status()["bottlenecks"]), f"the finding {text!r}")


@pytest.mark.parametrize("role", ["pageserver", "log"])
def test_commits_continue_while_compute_nodes_cannot_reach_a_node(cluster: Cluster, role: str) -> None:
    with create_network(cluster) as network:
        create_accounts(cluster)
        node_name = wait_until(cluster.get_leader, "a log leader") if role == "log" else "pageserver-0"
        network.set_blocked_links(product(cluster.get_node_names("compute"), [node_name]))
        for compute_index in (0, 1):
            commit_deposit(cluster, compute_index)
        wait_for_finding(cluster, f"{node_name} is unreachable from compute-0, compute-1.")
        network.heal()
        [(total_balance, deposit_count)] = cluster.query(TOTAL_QUERY)
        assert deposit_count >= 2 and total_balance == deposit_count * ACCOUNT_COUNT


def test_the_broken_link_of_one_compute_node_is_named_and_deposes_no_node(cluster: Cluster) -> None:
    with create_network(cluster) as network:
        create_accounts(cluster)
        network.set_blocked_links([("compute-1", "pageserver-0")])
        wait_for_finding(cluster, "pageserver-0 is unreachable from compute-1.")
        commit_deposit(cluster, 0)
        assert not any("verdict=Unreachable" in cluster.read_log(name) for name in cluster.get_node_names("log"))


def test_a_compute_node_that_alone_is_cut_off_refuses_sessions(cluster: Cluster) -> None:
    def get_login_error() -> str:
        try:
            cluster.connect_postgres(1).close()
        except psycopg.OperationalError as error:
            return str(error)
        return ""

    with create_network(cluster) as network:
        create_accounts(cluster)
        network.set_blocked_links([("compute-1", "pageserver-0")])
        wait_until(lambda: "cannot reach pageserver-0" in get_login_error(), "a refused login")
        wait_until(lambda: "accepts no sessions" in str(cluster.get_node_status("compute-1")), "the node's problem")
        commit_deposit(cluster, 0)
        network.heal()
        wait_until(lambda: not get_login_error(), "an accepted login")
        commit_deposit(cluster, 1)
