"""The override also reaches a log node that has learned the new timeline from another one first."""

import fcntl
import os
import subprocess

from harness import wait_until
from harness.overrides import wait_for_unconfirmed_pair

FIRST_TIMELINE_TERM = 1 << 20


def test_command_pauses_between_two_log_nodes(cluster):
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.tier()
    cluster.kill_node(*cluster.get_node_names("compute", "query", "transcoder", "metadata"))
    metric = "waterline_log_committed_lsn"
    last_lsn = max(cluster.get_metrics(name)[metric] for name in cluster.get_node_names("log"))
    wait_until(lambda: cluster.get_metrics("log-1")[metric] >= last_lsn, "log-1 to have every folded record")
    cluster.kill_node(*cluster.get_node_names("log"))
    cluster.delete_node_data("log-0")
    cluster.restart_node("log-0", "log-1", "metadata-0", is_waiting=False)
    wait_for_unconfirmed_pair(cluster)

    # The command prints a line after log-0, and blocks there until the full pipe is read.
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
    arguments = [cluster.binary, "log", "accept-data-loss-risk", "--dir", cluster.directory]
    with subprocess.Popen(arguments, stdout=write_descriptor) as command, open(read_descriptor) as output:
        os.close(write_descriptor)
        wait_until(
            lambda: cluster.get_metrics("log-1")["waterline_log_term"] >= FIRST_TIMELINE_TERM, "the timeline", 30
        )
        assert "log-1 now trusts its disk" in output.read().lstrip("\0")
    assert command.returncode == 0
    cluster.restart_node("compute-0")
    assert cluster.query("TABLE orders") == [(1,)]
