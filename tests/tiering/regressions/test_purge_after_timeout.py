"""`waterline purge` continues after `--timeout`, also on the page servers."""

import secrets

import pytest

from harness import Cluster, CommandError, wait_until
from harness.layers import list_layers_with_value


def is_in_layers(cluster: Cluster, value: str) -> bool:
    return bool(list_layers_with_value(cluster, value[4:]))


def store_and_delete_value(cluster: Cluster) -> str:
    value = secrets.token_urlsafe(24)
    cluster.query("CREATE TABLE people (id int PRIMARY KEY, email text)")
    cluster.query(f"INSERT INTO people SELECT generate_series(1, 1000), ''; INSERT INTO people VALUES (0, '{value}')")
    wait_until(lambda: is_in_layers(cluster, value), "a flush", ignored_errors=(FileNotFoundError,))
    cluster.query("DELETE FROM people WHERE id = 0")
    cluster.tier()
    return value


def wait_for_purge(cluster: Cluster, value: str) -> None:
    wait_until(
        lambda: '"deletes"' not in cluster.run_command("files", "--json", "--table=people"), "the bucket's purge"
    )
    wait_until(lambda: not is_in_layers(cluster, value), "the layers' purge", 60, ignored_errors=(FileNotFoundError,))


def test_purge_of_the_layers_continues_after_the_timeout(start_cluster):
    cluster = start_cluster(computes=1)
    value = store_and_delete_value(cluster)
    # The pause stands for a table whose rewrite takes longer than the timeout.
    cluster.pause_node("compactor-0")
    with pytest.raises(CommandError, match="the purge is still running"):
        cluster.run_command("purge", "people", "--timeout=2")
    cluster.resume_node("compactor-0")
    wait_for_purge(cluster, value)


def test_purge_without_a_timeout_control(start_cluster):
    cluster = start_cluster(computes=1)
    value = store_and_delete_value(cluster)
    cluster.run_command("purge", "people")
    wait_for_purge(cluster, value)


def test_page_server_that_was_stopped_purges_its_recovered_layers(start_cluster):
    cluster = start_cluster(computes=1)
    value = store_and_delete_value(cluster)
    page_servers = cluster.get_node_names("pageserver")
    cluster.kill_node(*page_servers)
    cluster.run_command("purge", "people")
    assert is_in_layers(cluster, value)
    cluster.restart_node(*page_servers)
    wait_for_purge(cluster, value)
    assert cluster.query("SELECT count(*) FROM people") == [(1000,)]
