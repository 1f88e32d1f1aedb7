"""A log elects a leader when every member restarts, also if they stopped just as a replacement ended."""

import time

import psutil
import pytest

from harness import Cluster, wait_until
from harness.standbys import delete_nodes, list_leader_members, wait_for_log_nodes

REASON = (
    "hang: If all members of the log stop within milliseconds of the removal of a replaced member, they elect no"
    " leader after their restart without the removed node or the override."
)
REPLACED_NAME = "log-2"
MEMBER_NAMES = ["log-0", "log-1", "log-3"]
REMOVAL_MESSAGE = "removing an unreachable member"
# Half of a tick of the leader. The next tick after the removal's commit makes that commit durable.
STOP_DELAY_SECONDS = 0.01
# Short, because it expires in most runs. Raise it to 60 when the `xfail` mark is removed.
ELECTION_TIMEOUT_SECONDS = 5


@pytest.mark.xfail(reason=REASON, strict=False)
@pytest.mark.timeout(300, func_only=True)
def test_restart_during_removal(start_cluster) -> None:
    cluster: Cluster = start_cluster({"log-3.standby": True}, log_nodes=4, page_servers=1, computes=1)
    processes = [psutil.Process(cluster.get_node_status(name)["pid"]) for name in MEMBER_NAMES]
    cluster.kill_node(REPLACED_NAME)
    deadline = time.monotonic() + 60
    while not any(REMOVAL_MESSAGE in cluster.read_log(name) for name in MEMBER_NAMES):
        assert time.monotonic() < deadline, f"no member has logged {REMOVAL_MESSAGE!r}"
        time.sleep(0.002)
    time.sleep(STOP_DELAY_SECONDS)
    for process in processes:
        process.suspend()
    cluster.kill_node(*MEMBER_NAMES)
    delete_nodes(cluster, [REPLACED_NAME])
    cluster.restart_node(*MEMBER_NAMES, is_waiting=False)
    wait_for_log_nodes(cluster, MEMBER_NAMES)
    wait_until(lambda: list_leader_members(cluster), "a leader", ELECTION_TIMEOUT_SECONDS)
