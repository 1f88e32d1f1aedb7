"""Compute nodes must start after every object that was created in the cluster has been dropped."""

import pytest

from harness import Cluster

CASES = {
    "table": ["CREATE TABLE orders (id int PRIMARY KEY)", "DROP TABLE orders"],
    "database": ["CREATE DATABASE shop", "DROP DATABASE shop"],
}


def restart_after_statements(cluster: Cluster, statements: list[str]) -> None:
    for statement in statements:
        cluster.query(statement)
    node_names = cluster.get_node_names("compute")
    cluster.kill_node(*node_names)
    cluster.restart_node(*node_names, is_waiting=False)
    cluster.run_command("status", "--wait=20")
    assert cluster.query("SELECT 1") == [(1,)]


@pytest.mark.parametrize("case", CASES)
def test_restart_after_last_drop(cluster: Cluster, case: str):
    restart_after_statements(cluster, CASES[case])


def test_restart_with_remaining_object_control(cluster: Cluster):
    restart_after_statements(cluster, ["CREATE ROLE clerk", *CASES["table"], *CASES["database"]])
