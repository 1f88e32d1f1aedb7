"""`waterline machine` and its nodes keep running while their messages cannot be written."""

import subprocess

from harness import Cluster, wait_until


def test_machine_runs_with_a_full_device_as_standard_error(cluster: Cluster) -> None:
    cluster.stop()
    cluster = Cluster(cluster.directory, cluster.config_path)
    command = [cluster.binary, "machine", "--config", cluster.config_path]
    with open("/dev/full", "w") as full_device, subprocess.Popen(command, stderr=full_device) as machine:
        try:
            wait_until(lambda: machine.poll() is not None or cluster.get_status()["problems"] == [], "the nodes")
            assert machine.poll() is None
            cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
            cluster.tier()
        finally:
            machine.terminate()
