"""Of two `pin create` commands with one name, only one succeeds, and its position stays pinned."""

import subprocess

from harness import Cluster, wait_until


def start_pin_command(cluster: Cluster, *options: str) -> subprocess.Popen[str]:
    command = [cluster.binary, "pin", "create", "--dir", cluster.directory, "before_fix", *options]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def check_pins(start_cluster, is_overlapping: bool) -> None:
    cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    lsn = cluster.get_current_lsn()
    cluster.kill_node("transcoder-0")
    cluster.query("DELETE FROM orders")
    first_command = start_pin_command(cluster)
    assert first_command.stderr.readline().startswith("waiting")
    if not is_overlapping:
        cluster.restart_node("transcoder-0")
        first_command.wait()
    second_command = start_pin_command(cluster, f"--at-lsn={lsn}")
    wait_until(lambda: cluster.run_command("pin list"), "a pin")
    if is_overlapping:
        cluster.restart_node("transcoder-0")
    outputs = [command.communicate()[0] for command in (first_command, second_command)]
    assert set(filter(None, outputs)) == {cluster.run_command("pin list")}


def test_overlapping_commands_keep_every_reported_pin(start_cluster):
    check_pins(start_cluster, is_overlapping=True)


def test_successive_commands_control(start_cluster):
    check_pins(start_cluster, is_overlapping=False)
