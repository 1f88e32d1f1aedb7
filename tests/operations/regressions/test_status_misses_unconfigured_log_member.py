"""`waterline status` reports a member of the log that does not run, also if the configuration no longer lists it."""

from harness import Cluster, CommandError, reserve_ports


def replace_log_node(start_cluster, is_member_removed: bool) -> None:
    cluster: Cluster = start_cluster({"settings.retry_timeout_ms": 10_000})
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    with reserve_ports() as port:
        cluster.add_node("log-3", "log", port)
        cluster.run_command("log add", "log-3")
        if is_member_removed:
            cluster.run_command("log remove", "log-2")
        cluster.remove_node("log-2").kill()
        try:
            cluster.run_command("status", "--wait=10")
        except CommandError:
            assert not is_member_removed
            assert "waterline log remove log-2" in str(cluster.get_status()["problems"])
            cluster.run_command("log remove", "log-2")
            cluster.run_command("status", "--wait=60")
        # The cluster is reported as healthy, so it must survive the restart of one node.
        cluster.restart_node("log-1", is_waiting=False)
        cluster.query("INSERT INTO orders VALUES (1)")


def test_healthy_cluster_survives_a_restart(start_cluster):
    replace_log_node(start_cluster, is_member_removed=False)


def test_removed_member_control(start_cluster):
    replace_log_node(start_cluster, is_member_removed=True)
