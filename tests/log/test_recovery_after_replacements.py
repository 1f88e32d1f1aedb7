"""Every kind of recovery keeps the commits and a log of three, however many members standbys have replaced."""

import re
import secrets

import pytest

from harness import Cluster, CommandError, wait_until
from harness.standbys import delete_nodes, list_leader_members, list_member_rows, replace_member, wait_for_log_nodes

STANDBY_NAMES = ["log-3", "log-4", "log-5"]
NODE_COUNTS = {"log_nodes": 6, "page_servers": 1, "computes": 1}


class Notes:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.bodies = cluster, []
        cluster.query("CREATE TABLE notes (body text)")

    def insert_note(self) -> str:
        self.bodies.append(secrets.token_urlsafe(48))
        self.cluster.query(f"INSERT INTO notes VALUES ('{self.bodies[-1]}')")
        return self.bodies[-1]

    def check_notes(self) -> None:
        assert sorted(self.cluster.query("TABLE notes")) == sorted((body,) for body in self.bodies)


def wait_for_three_members(cluster: Cluster) -> list[str]:
    """There are four if a member has returned just after the addition of its replacement."""

    def list_confirmed_members() -> list[str] | None:
        confirmed = [row[0] for row in list_member_rows(cluster) if row[1] in ("leader", "confirmed")]
        members = list_leader_members(cluster)
        return members if len(members) >= 3 and set(members) <= set(confirmed) else None

    return wait_until(list_confirmed_members, "three confirmed members")


def check_loss_of_one_node(notes: Notes) -> None:
    """Commits without one member, which then returns with an empty directory."""
    cluster, node_name = notes.cluster, wait_for_three_members(notes.cluster)[0]
    notes.insert_note()
    cluster.kill_node(node_name)
    cluster.delete_node_data(node_name)
    notes.insert_note()
    notes.check_notes()
    cluster.restart_node(node_name)


def damage_member(notes: Notes) -> None:
    cluster, node_name = notes.cluster, wait_for_three_members(notes.cluster)[-1]
    value = notes.insert_note()[8:-8].encode()
    # The restart begins another segment. Damage in the last one counts as a torn write.
    cluster.restart_node(node_name)
    cluster.kill_node(node_name)
    [path] = [path for path in (cluster.directory / node_name).glob("*.segment") if value in path.read_bytes()]
    path.write_bytes(path.read_bytes().replace(value, bytes(len(value))))
    cluster.restart_node(node_name)


def override_log(notes: Notes) -> None:
    cluster, members = notes.cluster, wait_for_three_members(notes.cluster)
    notes.insert_note()
    cluster.kill_node(*members)
    cluster.restart_node(*members[:-1], is_waiting=False)
    wait_for_log_nodes(cluster, members[:-1])
    cluster.run_command("log accept-data-loss-risk")
    cluster.restart_node(members[-1])


def restore_cluster(cluster: Cluster, *options: object) -> None:
    """Follows the advice of a refusal."""
    try:
        cluster.run_command("restore", *options)
    except CommandError as error:
        flag_count = int(re.findall(r"remove `standby = true` from (\d)", str(error))[0])
        cluster.replace_config(cluster.config_path.read_text().replace("standby = true", "", flag_count))
        cluster.run_command("restore", *options)
    cluster.start()


def clear_cluster(cluster: Cluster, *kept_names: str) -> None:
    cluster.stop()
    for node_name in set(cluster.get_node_names()) - set(kept_names):
        cluster.delete_node_data(node_name)


@pytest.mark.parametrize("replacement_count", range(4))
def test_recoveries_keep_commits_and_redundancy(start_cluster, replacement_count: int) -> None:
    settings = {f"{name}.standby": True for name in STANDBY_NAMES}
    notes = Notes(cluster := start_cluster(settings, **NODE_COUNTS))
    replaced_names = ["log-2", "log-1"][:replacement_count]
    for node_name in replaced_names:
        replace_member(cluster, node_name)
    if replacement_count == 3:
        # A configuration needs one log node without the flag, so log-0 stays, as a standby.
        replace_member(cluster, "log-0")
        cluster.restart_node("log-0")
    delete_nodes(cluster, replaced_names)
    for recover in (damage_member, override_log):
        recover(notes)
        check_loss_of_one_node(notes)

    cluster.tier()
    notes.cluster = copy = start_cluster(settings, **NODE_COUNTS)
    clear_cluster(copy)
    delete_nodes(copy, replaced_names)
    restore_cluster(copy, "--from", cluster.config_path)
    restored_count = len(notes.bodies)
    check_loss_of_one_node(notes)
    copy.stop()

    notes.cluster, notes.bodies = cluster, notes.bodies[:restored_count]
    clear_cluster(cluster, "object-store")
    restore_cluster(cluster)
    check_loss_of_one_node(notes)
