"""An override at the first start after the upgrade fails if the bucket has commits that the surviving log lacks."""

import os
from pathlib import Path

import pytest

from harness import ENGINES, Cluster, CommandError, wait_until
from harness.network import create_network
from harness.paths import WATERLINE_BINARY
from regressions.test_override_misses_late_fold import ORDER_COUNT, QUERY, kill_leader_with_unreplicated_commits

FORMAT_2_BINARY = os.environ.get("WATERLINE_FORMAT_2_BINARY", "")
pytestmark = pytest.mark.skipif(not FORMAT_2_BINARY, reason="WATERLINE_FORMAT_2_BINARY is not set")


class EarlierCluster(Cluster):
    binary = Path(FORMAT_2_BINARY)


def check_override(cluster: Cluster) -> None:
    with create_network(cluster) as network:
        cluster.query("CREATE TABLE refunds (id int PRIMARY KEY, order_id int UNIQUE)")
        cluster.tier()
        old_leader = wait_until(cluster.get_leader, "a log leader")
        kill_leader_with_unreplicated_commits(cluster, network, old_leader)
        insert = f"INSERT INTO refunds SELECT 1000 + id, id FROM generate_series(0, {ORDER_COUNT - 1}) AS id"
        cluster.query(insert, compute_index=1)
        cluster.tier()

    cluster.binary = WATERLINE_BINARY
    emptied_name, lost_name = (name for name in cluster.get_node_names("log") if name != old_leader)
    cluster.delete_node_data(emptied_name)
    cluster.delete_node_data(lost_name)
    cluster.restart_node(*set(cluster.get_node_names()) - {lost_name}, is_waiting=False)
    wait_until(lambda: cluster.run_command("log members").count("unconfirmed") == 2, "two log nodes")
    try:
        cluster.run_command("log accept-data-loss-risk")
    except CommandError as error:
        # A log that ends below the watermark does not campaign.
        assert "is fenced" in str(error) or "no log leader" in str(error)
        return
    cluster.start()
    cluster.tier()
    duplicate_counts = {engine: cluster.query(QUERY, engine)[0][0] for engine in ENGINES}
    assert duplicate_counts == dict.fromkeys(ENGINES, 0)


def test_disk_of_a_deposed_leader_of_the_earlier_build(tmp_path):
    # In about one attempt of three the commits do not reach the old leader's disk in time.
    for attempt in range(3):
        with EarlierCluster.create(tmp_path / str(attempt)) as cluster:
            check_override(cluster)


def test_disk_of_a_deposed_leader_of_this_build_control(cluster):
    check_override(cluster)
