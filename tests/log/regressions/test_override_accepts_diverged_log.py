"""The override fails if the bucket has commits that the surviving log lacks, however long that log is."""

import pytest

from harness import ENGINES, Cluster, CommandError, wait_until
from harness.network import create_network
from harness.overrides import kill_leader_with_unreplicated_commits

SCHEMA = "CREATE TABLE refunds (id int PRIMARY KEY, order_id int UNIQUE)"


def check_override_fails(cluster: Cluster, unreplicated_count: int) -> None:
    with create_network(cluster) as network:
        cluster.query(SCHEMA)
        cluster.tier()
        old_leader = wait_until(cluster.get_leader, "a log leader")
        followers = [name for name in cluster.get_node_names("log") if name != old_leader]

        # The leader's machine fails with commits that no follower has. None of them is acknowledged.
        kill_leader_with_unreplicated_commits(cluster, network, old_leader, unreplicated_count)

        # The other two go on. The application repeats the refunds, and they reach the bucket.
        cluster.query("INSERT INTO refunds SELECT 1000 + id, id FROM generate_series(0, 99) AS id", compute_index=1)
        cluster.tier()

        cluster.kill_node(*followers)
        cluster.delete_node_data(followers[0])
        network.heal()
        cluster.restart_node(old_leader, followers[0], is_waiting=False)
        wait_until(lambda: cluster.run_command("log members").count("unconfirmed") == 2, "two log nodes")
        try:
            cluster.run_command("log accept-data-loss-risk")
        except CommandError as error:
            print(error)
            assert "is fenced" in str(error)
            return
        cluster.tier()
        sql = "SELECT count(*), count(DISTINCT order_id + 0) FROM refunds"
        pytest.fail(f"the override succeeded; {sql} gives {[cluster.query(sql, engine, 1) for engine in ENGINES]}")


# In about one attempt of three the commits do not reach the old leader's disk in time.
@pytest.mark.parametrize("attempt", range(4))
def test_override_fails_for_a_long_unreplicated_suffix(cluster, attempt):
    check_override_fails(cluster, unreplicated_count=100)


def test_log_without_an_unreplicated_suffix_control(cluster):
    check_override_fails(cluster, unreplicated_count=0)
