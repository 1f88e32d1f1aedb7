"""DDL works after a compute node is replaced by one with another name at the same address."""

import pytest

from harness import Cluster


def replace_compute_node(cluster: Cluster, new_name: str) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    cluster.kill_node("compute-1")
    cluster.delete_node_data("compute-1")
    cluster.replace_config(cluster.config_path.read_text().replace('"compute-1"', f'"{new_name}"'))
    cluster.restart_node(new_name)
    # Not even a restart of every node removes the old name.
    cluster.stop()
    cluster.start()
    cluster.run_command("status", "--wait=30")
    for index in range(2):
        with cluster.connect_postgres(index) as connection:
            connection.execute("SET statement_timeout = '20s'")
            connection.execute(f"ALTER TABLE orders ADD COLUMN note_{index} text".encode())


@pytest.mark.xfail(reason="known issue", strict=True)
def test_ddl_after_a_replacement_under_another_name(cluster):
    replace_compute_node(cluster, "compute-2")


def test_ddl_after_a_replacement_under_the_same_name_control(cluster):
    replace_compute_node(cluster, "compute-1")
