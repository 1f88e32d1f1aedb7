"""A purged row must leave the files of a running log node that is no longer a member."""

import secrets
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.live_files import read_live_files
from harness.standbys import list_leader_members, replace_member


@pytest.mark.parametrize("is_replaced", [True, False], ids=["replaced", "removed"])
def test_former_member_erases_purged_rows(start_cluster, is_replaced: bool) -> None:
    settings = {"log-3.standby": is_replaced, "log.disk_budget": "256MiB"}
    cluster: Cluster = start_cluster(settings, log_nodes=4, page_servers=1, computes=1)
    passport = secrets.token_urlsafe(24)
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY, passport text); CREATE TABLE events (id int)")
    cluster.query(f"INSERT INTO customers VALUES (1, '{passport}')")
    node_name = min({"log-0", "log-1", "log-2"} - {wait_until(cluster.get_leader)})

    def has_passport() -> bool:
        contents = read_live_files(cluster.directory / node_name, Path.read_bytes)
        return any(passport.encode() in content for content in contents.values())

    wait_until(has_passport, "the row in the follower's log")
    if is_replaced:
        replace_member(cluster, node_name)
        cluster.restart_node(node_name, is_waiting=False)
    else:
        cluster.run_command("log remove", node_name)
    cluster.query("DELETE FROM customers")
    cluster.run_command("purge", "customers")

    def is_erased() -> bool:
        # An idle log is folded only once an hour.
        cluster.query("INSERT INTO events VALUES (1)")
        return not has_passport()

    wait_until(is_erased, "the erasure of the row", 120)
    # The node can become a member again, and then counts toward the majority.
    cluster.run_command("log add", node_name)
    assert node_name in list_leader_members(cluster)
    cluster.kill_node(min(set(list_leader_members(cluster)) - {node_name, wait_until(cluster.get_leader)}))
    cluster.query("INSERT INTO customers VALUES (2, 'new')")
    assert cluster.query("SELECT id FROM customers") == [(2,)]
