"""A lost log node is replaced under another name in the order of docs/operations/operations.md: add, then remove."""

from harness import Cluster, reserve_ports


def replace_lost_node(cluster: Cluster, commands: list[tuple[str, str]]) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.kill_node("log-0")
    with reserve_ports() as port:
        cluster.add_node("log-3", "log", port)
        for command in commands:
            cluster.run_command(*command)
        cluster.query("INSERT INTO orders VALUES (1)")


def test_add_then_remove(start_cluster):
    replace_lost_node(start_cluster(computes=1), [("log add", "log-3"), ("log remove", "log-0")])


def test_remove_then_add_control(start_cluster):
    replace_lost_node(start_cluster(computes=1), [("log remove", "log-0"), ("log add", "log-3")])
