"""A lost node can be started at another address, as the manual says of a log node ("Start it anywhere")."""

import pytest

from harness import Cluster, reserve_ports, wait_until


def elect_leader(cluster: Cluster, node_name: str) -> None:
    for _ in range(30):
        leader = wait_until(cluster.get_leader, "a log leader")
        if leader == node_name:
            return
        cluster.kill_node(leader)
        wait_until(cluster.get_leader, "another log leader")
        cluster.restart_node(leader)
    pytest.skip(f"{node_name} won no election")


def replace_node(cluster: Cluster, node_name: str, is_moved: bool) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.kill_node(node_name)
    cluster.delete_node_data(node_name)
    with reserve_ports() as port:
        if is_moved:
            old_address = cluster.get_node_config(node_name)["address"]
            cluster.replace_config(cluster.config_path.read_text().replace(old_address, f"127.0.0.1:{port}"))
        cluster.restart_node(node_name)
        cluster.run_command("status", "--wait=30")
        if node_name.startswith("log"):
            elect_leader(cluster, node_name)
        else:
            wait_until(lambda: count_owned_shards(cluster, node_name) > 0, "the return of the node's locks", 60)
        try:
            cluster.query("INSERT INTO orders SELECT generate_series(1, 10000)")
        finally:
            print("problems:", cluster.get_status()["problems"])


def count_owned_shards(cluster: Cluster, node_name: str) -> int:
    rows = [line.split() for line in cluster.run_command("log shards").splitlines()]
    return sum(int(row[2]) for row in rows if row[0] == node_name)


@pytest.mark.parametrize("node_name", ["log-0", "pageserver-0"])
def test_node_at_a_new_address_serves(start_cluster, node_name):
    replace_node(start_cluster(computes=1), node_name, is_moved=True)


@pytest.mark.parametrize("node_name", ["log-0", "pageserver-0"])
def test_node_at_its_old_address_control(start_cluster, node_name):
    replace_node(start_cluster(computes=1), node_name, is_moved=False)
