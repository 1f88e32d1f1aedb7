"""A running `waterline purge` returns when the purge is complete, also after a rotation of `cluster_secret`."""

import secrets
import subprocess
import time

from harness import Cluster, rotation


def run_purge(start_cluster, rotates_secret: bool) -> tuple[int, str]:
    """Returns the exit status and the standard error."""
    cluster: Cluster = start_cluster(log_nodes=1, page_servers=1, computes=1)
    rotation.restart_with_tls(cluster)
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1), (2)")
    cluster.tier()
    cluster.query("DELETE FROM customers WHERE id = 1")
    # Without a compactor the purge lasts, like that of a large table.
    cluster.kill_node("compactor-0")
    command = [cluster.binary, "purge", "--dir", cluster.directory, "--timeout=120", "customers"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as purge:
        old_value, new_value = cluster.get_config()["credentials"]["cluster_secret"], secrets.token_hex()
        for values in ([old_value, new_value], [new_value, old_value], [new_value]):
            time.sleep(rotation.PROPAGATION_SECONDS)
            if rotates_secret:
                rotation.set_credential(cluster, "cluster_secret", *values)
        time.sleep(rotation.PROPAGATION_SECONDS)
        cluster.restart_node("compactor-0")
        _, error_text = purge.communicate()
    return purge.returncode, error_text


def test_purge_returns_after_a_rotation(start_cluster) -> None:
    assert run_purge(start_cluster, rotates_secret=True) == (0, "")


def test_purge_returns_without_a_rotation_control(start_cluster) -> None:
    assert run_purge(start_cluster, rotates_secret=False) == (0, "")
