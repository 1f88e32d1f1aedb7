"""The override fails if a fold of the lost history reaches the bucket while the metadata service takes over."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import ENGINES, Cluster, CommandError, wait_until
from harness.network import create_network
from harness.overrides import DUPLICATE_COUNT_QUERY, ORDER_COUNT, kill_leader_with_unreplicated_commits

SETTINGS = {"settings.fold_interval_ms": 3_600_000}
MANIFEST_PUTS = {"methods": ["PUT"], "key_contains": "manifest/"}


def count_manifest_objects(cluster: Cluster) -> int:
    return len(cluster.list_objects("manifest/**/*"))


def check_override(cluster: Cluster, put_delay_ms: int) -> None:
    with create_network(cluster) as network, ThreadPoolExecutor() as executor:
        cluster.query("CREATE TABLE refunds (id int PRIMARY KEY, order_id int UNIQUE)")
        cluster.tier()
        old_leader = wait_until(cluster.get_leader, "a log leader")
        followers = [name for name in cluster.get_node_names("log") if name != old_leader]
        kill_leader_with_unreplicated_commits(cluster, network, old_leader)

        # The store executes the PUT of the next fold after `put_delay_ms`, and fails all other PUTs of manifests.
        late_put = {"action": "apply_late", "delay_ms": put_delay_ms, "count": 1, **MANIFEST_PUTS}
        cluster.set_object_store_faults({"rules": [late_put, {"action": "fail", **MANIFEST_PUTS}]})
        old_object_count = count_manifest_objects(cluster)
        insert = f"INSERT INTO refunds SELECT 1000 + id, id FROM generate_series(0, {ORDER_COUNT - 1}) AS id"
        cluster.query(insert, compute_index=1)
        with subprocess.Popen([cluster.binary, "tier", "--dir", cluster.directory]) as tier_command:
            time.sleep(2)
            tier_command.kill()

        cluster.kill_node(*followers)
        cluster.delete_node_data(followers[0])
        network.heal()
        cluster.restart_node(old_leader, followers[0], is_waiting=False)
        wait_until(lambda: cluster.run_command("log members").count("unconfirmed") == 2, "two log nodes")
        override = executor.submit(cluster.run_command, "log accept-data-loss-risk")
        wait_until(lambda: count_manifest_objects(cluster) > old_object_count, "the delayed PUT")
        cluster.set_object_store_faults({})
        try:
            override.result()
        except CommandError as error:
            assert "is fenced" in str(error)
            return
        cluster.tier()
        duplicate_counts = {engine: cluster.query(DUPLICATE_COUNT_QUERY, engine, 1)[0][0] for engine in ENGINES}
        assert duplicate_counts == dict.fromkeys(ENGINES, 0)


def test_fold_arrives_during_the_override(start_cluster):
    # In about one attempt of three the commits do not reach the old leader's disk in time.
    for _ in range(3):
        check_override(start_cluster(SETTINGS), put_delay_ms=12_000)


def test_fold_arrives_before_the_override_control(start_cluster):
    check_override(start_cluster(SETTINGS), put_delay_ms=0)
