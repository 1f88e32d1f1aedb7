"""Two open sessions must have different process ids, so that a listener can recognize its own notifications."""

from harness import Cluster

FIRST_SESSION_NUMBER = 10_000_000
RANGE_LENGTH = (2**31 - 1 - FIRST_SESSION_NUMBER) // 1024
COMPUTE_COUNT = 3


def list_range_indexes(cluster: Cluster) -> list[int]:
    """Returns the range of each node's process ids, as a listener on the first node sees them."""
    with cluster.connect_postgres() as listener:
        listener.execute("LISTEN jobs")
        for index in range(COMPUTE_COUNT):
            cluster.query("NOTIFY jobs", compute_index=index)
        notifications = listener.notifies(timeout=60, stop_after=COMPUTE_COUNT)
        return [(notification.pid - FIRST_SESSION_NUMBER) // RANGE_LENGTH for notification in notifications]


def test_each_node_keeps_its_own_range_of_process_ids(start_cluster) -> None:
    cluster = start_cluster(log_nodes=1, page_servers=1, computes=COMPUTE_COUNT, compactors=0)
    range_indexes = list_range_indexes(cluster)
    assert len(set(range_indexes)) == COMPUTE_COUNT
    cluster.restart_node(*cluster.get_node_names("compute"))
    assert list_range_indexes(cluster) == range_indexes
