"""An override at the first start after the upgrade fails if the bucket has commits that the surviving log lacks."""

import pytest

from harness import ENGINES, Cluster, CommandError
from harness.overrides import DUPLICATE_COUNT_QUERY, diverge_log, wait_for_unconfirmed_pair
from upgrade.archive import extract_stopped_cluster


def override_log(cluster: Cluster) -> None:
    """Starts every node except one of the two log nodes that have no disk."""
    lost_name = next(name for name in cluster.get_node_names("log") if not (cluster.directory / name).exists())
    cluster.restart_node(*set(cluster.get_node_names()) - {lost_name}, is_waiting=False)
    wait_for_unconfirmed_pair(cluster)
    cluster.run_command("log accept-data-loss-risk")


def test_disk_of_a_deposed_leader_of_the_earlier_build():
    with extract_stopped_cluster(2, "-diverged-log") as cluster, pytest.raises(CommandError, match="is fenced"):
        override_log(cluster)


def test_disk_of_a_deposed_leader_of_this_build_control(cluster):
    diverge_log(cluster)
    try:
        override_log(cluster)
    except CommandError as error:
        # A log that ends below the watermark does not campaign.
        assert "is fenced" in str(error) or "no log leader" in str(error)
        return
    cluster.start()
    cluster.tier()
    duplicate_counts = {engine: cluster.query(DUPLICATE_COUNT_QUERY, engine)[0][0] for engine in ENGINES}
    assert duplicate_counts == dict.fromkeys(ENGINES, 0)
