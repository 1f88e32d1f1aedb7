"""A configured standby replaces a dead log node without an operator."""

import pytest

from harness import Cluster, CommandError, wait_until

STANDBY = "log-3"
STANDBY_SETTINGS = {"log-3.standby": True}


def wait_for_members(cluster: Cluster, expected_names: set[str]) -> None:
    """Waits until each of `expected_names` is confirmed and lists exactly these as the members."""

    def are_members_confirmed() -> bool:
        rows = [line.replace(",", " ").split() for line in cluster.run_command("log members").splitlines()]
        return expected_names == {
            name
            for name, state, *fields in rows
            if state in ("leader", "confirmed") and {field for field in fields if not field.isdigit()} == expected_names
        }

    wait_until(are_members_confirmed, f"the members {expected_names}", 120)


def test_standby_replaces_a_dead_member_which_returns_as_the_standby(start_cluster) -> None:
    cluster = start_cluster(STANDBY_SETTINGS, log_nodes=4)
    all_names = set(cluster.get_node_names("log"))
    wait_for_members(cluster, all_names - {STANDBY})
    cluster.query("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (0)")
    cluster.tier()
    cluster.restart_node(STANDBY)
    wait_until(cluster.is_healthy)

    for event_id, dead_name in enumerate([wait_until(cluster.get_leader), STANDBY], start=1):
        cluster.kill_node(dead_name)
        wait_for_members(cluster, all_names - {dead_name})
        cluster.restart_node(min(all_names - {dead_name}))
        cluster.query(f"INSERT INTO events VALUES ({event_id})")
        cluster.restart_node(dead_name)
        wait_until(cluster.is_healthy)

    cluster.stop()
    cluster.start()
    assert cluster.query("SELECT id FROM events ORDER BY id") == [(0,), (1,), (2,)]


def test_restore_leaves_the_standby_out_of_the_log(start_cluster) -> None:
    cluster = start_cluster(STANDBY_SETTINGS, log_nodes=4)
    cluster.query("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (0)")
    cluster.tier()
    cluster.stop()
    for name in set(cluster.get_node_names()) - {"object-store"}:
        cluster.delete_node_data(name)
    cluster.run_command("restore")
    cluster.start()
    wait_for_members(cluster, {"log-0", "log-1", "log-2"})
    assert cluster.query("TABLE events") == [(0,)]


@pytest.mark.parametrize(("name", "message"), [("log-0", "every log node"), ("compute-0", "only to log nodes")])
def test_invalid_standby_is_refused(start_cluster, name: str, message: str) -> None:
    with pytest.raises(CommandError, match=message):
        start_cluster({f"{name}.standby": True}, log_nodes=1)


def test_name_does_not_make_a_standby(start_cluster) -> None:
    cluster = start_cluster({"log-0.data_directory": "standby-0", "log-0.name": "standby-0"}, log_nodes=1)
    wait_for_members(cluster, {"standby-0"})


def test_restart_with_the_outdated_disk_of_a_replaced_member_keeps_commits(start_cluster) -> None:
    cluster = start_cluster(STANDBY_SETTINGS, log_nodes=4)
    cluster.query("CREATE TABLE events (id int PRIMARY KEY)")
    cluster.kill_node("log-0")
    wait_for_members(cluster, {"log-1", "log-2", STANDBY})
    cluster.query("INSERT INTO events VALUES (1)")
    for name in ("log-1", "log-2", STANDBY):
        cluster.kill_node(name)
    # With log-0, this node is a majority of the first membership.
    cluster.delete_node_data("log-1")
    cluster.restart_node(*cluster.get_node_names("log"))
    wait_until(cluster.is_healthy, "a healthy cluster", 120)
    assert cluster.query("TABLE events") == [(1,)]
