"""A start with a mistyped `object_store.prefix` is refused, or its correction keeps every commit."""

import time

import pytest

from harness import Cluster, CommandError

# Makes the log truncate early. By default it does so after 128 MiB or four hours.
SETTINGS = {"log.disk_budget": "16MiB", "object_store.prefix": "shop"}
UPDATE_NOTE = "UPDATE orders SET note = (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 600))"


def check_restart_with_prefix(cluster: Cluster, prefix: str) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, note text); INSERT INTO orders VALUES (1)")
    cluster.tier()
    cluster.stop()
    expected_ids = [(1,)]
    try:
        cluster.start({"object_store.prefix": prefix}, timeout=20)
    except CommandError:
        assert prefix != "shop"
    else:
        for order_id in range(2, 10):
            with cluster.connect_postgres() as connection:
                connection.execute(f"INSERT INTO orders VALUES ({order_id})")
                expected_ids.append((order_id,))
                for _ in range(60):
                    connection.execute(f"{UPDATE_NOTE} WHERE id = 1")
            time.sleep(3.5)
        print("problems with the prefix", prefix, cluster.get_status()["problems"])
    cluster.stop()
    try:
        cluster.start({"object_store.prefix": "shop"}, timeout=15)
    except CommandError as error:
        # The only way to start with the correct prefix.
        print(error)
        for node_name in set(cluster.get_node_names()) - {"object-store"}:
            cluster.delete_node_data(node_name)
        cluster.run_command("restore")
        cluster.start()
    assert cluster.query("SELECT id FROM orders ORDER BY id") == expected_ids


@pytest.mark.xfail(reason="known issue", strict=True)
def test_corrected_prefix_keeps_all_commits(start_cluster):
    check_restart_with_prefix(start_cluster(SETTINGS, computes=1), "shpo")


def test_unchanged_prefix_control(start_cluster):
    check_restart_with_prefix(start_cluster(SETTINGS, computes=1), "shop")
