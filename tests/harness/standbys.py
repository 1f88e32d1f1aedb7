"""Replacements of log members by standbys."""

from harness.cluster import Cluster
from harness.polling import wait_until


def list_member_rows(cluster: Cluster) -> list[list[str]]:
    """Returns the rows of `waterline log members`."""
    return [line.split() for line in cluster.run_command("log members").splitlines()[1:]]


def list_leader_members(cluster: Cluster) -> list[str]:
    return next((row[-1].split(",") for row in list_member_rows(cluster) if row[1] == "leader"), [])


def replace_member(cluster: Cluster, node_name: str) -> None:
    """Kills `node_name`, a member of a log of three, and waits until a standby has replaced it."""
    cluster.kill_node(node_name)

    def is_replaced() -> bool:
        members = list_leader_members(cluster)
        return len(members) == 3 and node_name not in members

    wait_until(is_replaced, f"the replacement of {node_name}")


def delete_nodes(cluster: Cluster, node_names: list[str]) -> None:
    """Deletes stopped nodes from the configuration."""
    sections = cluster.config_path.read_text().split("[[node]]")
    kept_sections = [text for text in sections if all(f'name = "{name}"' not in text for name in node_names)]
    cluster.replace_config("[[node]]".join(kept_sections))


def wait_for_log_nodes(cluster: Cluster, node_names: list[str]) -> None:
    """Waits until each of `node_names` answers, with or without a leader."""

    def list_running_names() -> set[str]:
        return {row[0] for row in list_member_rows(cluster) if row[1] != "unreachable"}

    wait_until(lambda: list_running_names() >= set(node_names), f"the start of {node_names}")
