"""A restore in place retires no log node that can still count at another location than its last registered one."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, CommandError, reserve_ports, wait_until
from harness.network import Network, create_network
from harness.restore import (
    create_replacement,
    destroy_nodes,
    list_log_followers,
    list_registry_objects,
    wait_for_confirmed_locations,
)


@pytest.fixture
def old(start_cluster) -> Cluster:
    cluster: Cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.tier()
    return cluster


@pytest.fixture
def network(old: Cluster) -> Iterator[Network]:
    with create_network(old) as network:
        yield network


def restart_in_directory(cluster: Cluster, node_name: str, old_directory: str, new_directory: str) -> None:
    config_path = cluster.directory / "overrides" / f"{node_name}.toml"
    config_path.write_text(config_path.read_text().replace(f'"../{old_directory}"', f'"../{new_directory}"'))
    cluster.restart_node(node_name, is_waiting=False)


def test_moved_node_returns_to_its_former_directory(old: Cluster, tmp_path: Path) -> None:
    moved_name, lost_name = list_log_followers(old)
    config_text, address = old.config_path.read_text(), old.get_node_config(moved_name)["address"]

    def has_rejoined_or_failed() -> bool:
        status = old.get_node_status(moved_name)
        return status["state"] == "running" or "cannot register" in str(status["problem"])

    with reserve_ports() as port, create_replacement(old, tmp_path) as new:
        old.kill_node(moved_name)
        moved_text = config_text.replace(f'directory = "{moved_name}"', 'directory = "moved"')
        old.replace_config(moved_text.replace(f'"{address}"', f'"127.0.0.1:{port}"'))
        old.restart_node(moved_name)
        wait_for_confirmed_locations(new)
        old.kill_node(moved_name)
        shutil.rmtree(old.directory / "moved")

        # At its former location, the node does not reach the object store.
        old.replace_config(config_text)
        override_text = config_text.replace(
            old.get_config()["object_store"]["endpoint"], f"http://127.0.0.1:{port + 1}"
        )
        (old.directory / "overrides").mkdir(mode=0o700)
        (old.directory / f"overrides/{moved_name}.toml").write_text(
            override_text.replace('data_directory = "', 'data_directory = "../')
        )
        old.restart_node(moved_name, is_waiting=False)
        wait_until(has_rejoined_or_failed, f"{moved_name} to rejoin or to report the outage")
        destroy_nodes(old, lost_name)
        new.run_command("restore")
        with pytest.raises(psycopg.Error):
            old.query("INSERT INTO orders VALUES (1)")


def test_location_that_the_log_never_confirmed_proves_nothing(old: Cluster, network: Network, tmp_path: Path) -> None:
    moved_name, lost_name = list_log_followers(old)
    old.kill_node(moved_name)
    shutil.copytree(old.directory / moved_name, old.directory / "moved")
    network.set_blocked_links(link for link in network.list_links(moved_name) if "object-store" not in link)
    registry_objects = list_registry_objects(old)
    restart_in_directory(old, moved_name, moved_name, "moved")
    wait_until(lambda: list_registry_objects(old) - registry_objects, "the new location")
    old.kill_node(moved_name)
    shutil.rmtree(old.directory / "moved")
    destroy_nodes(old, lost_name)
    with create_replacement(old, tmp_path) as new, pytest.raises(CommandError, match="has not confirmed its last"):
        new.run_command("restore")
    network.heal()
    old.restart_node(lost_name, is_waiting=False)
    restart_in_directory(old, moved_name, "moved", moved_name)
    old.query("INSERT INTO orders VALUES (1)")
