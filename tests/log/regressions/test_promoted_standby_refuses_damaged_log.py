"""A member of a log of three repairs a corrupt entry from the leader, whichever members are configured as standbys."""

import secrets

from harness import Cluster, wait_until
from harness.standbys import delete_nodes, list_member_rows, replace_member

REPLACED_NAMES = ["log-2", "log-1"]
DAMAGED_NAME = "log-3"


def corrupt_entry(cluster: Cluster, value: bytes) -> None:
    [path] = [path for path in (cluster.directory / DAMAGED_NAME).glob("*.segment") if value in path.read_bytes()]
    path.write_bytes(path.read_bytes().replace(value, bytes(len(value))))


def test_member_repairs_its_log_after_the_replaced_nodes_are_deleted(start_cluster) -> None:
    settings = {"log-3.standby": True, "log-4.standby": True}
    cluster: Cluster = start_cluster(settings, log_nodes=5, page_servers=1, computes=1)
    cluster.query("CREATE TABLE notes (body text)")
    cluster.tier()
    for node_name in REPLACED_NAMES:
        replace_member(cluster, node_name)
    delete_nodes(cluster, REPLACED_NAMES)
    value = secrets.token_urlsafe(48)
    for body in [value, *map(str, range(20))]:
        cluster.query(f"INSERT INTO notes VALUES ('{body}')")
    # The restart begins another segment. Damage in the last one counts as a torn write.
    cluster.restart_node(DAMAGED_NAME)
    cluster.query("INSERT INTO notes VALUES ('last')")
    cluster.tier()
    cluster.kill_node(DAMAGED_NAME)
    corrupt_entry(cluster, value[8:-8].encode())
    cluster.restart_node(DAMAGED_NAME, is_waiting=False)

    def get_state() -> str:
        return next(row[1] for row in list_member_rows(cluster) if row[0] == DAMAGED_NAME)

    wait_until(lambda: get_state() == "confirmed", f"the confirmation of {DAMAGED_NAME}", 60)
