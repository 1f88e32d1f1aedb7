"""After an override that has succeeded, a restored sequence returns no value that a restored row has."""

import time
from contextlib import ExitStack, closing

from harness import Cluster, CommandError, wait_until
from harness.network import Network, create_network

TABLE_NAMES = [f"orders_{index}" for index in range(40)]


def kill_leader(cluster: Cluster, network: Network, leader: str) -> None:
    """Only the leader's disk gets the sequence ranges that the inserts into `TABLE_NAMES` request."""
    with ExitStack() as stack:
        connections = [stack.enter_context(closing(cluster.connect_postgres())) for _ in TABLE_NAMES]
        for name, connection in zip(TABLE_NAMES, connections, strict=True):
            connection.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {name}".encode())
            connection.execute("SET statement_timeout = '200ms'")
        network.set_blocked_links((leader, name) for name in cluster.get_node_names("log") if name != leader)
        for name, connection in zip(TABLE_NAMES, connections, strict=True):
            connection.pgconn.send_query(f"INSERT INTO {name} DEFAULT VALUES".encode())
        time.sleep(0.3)
        cluster.kill_node(leader)


def check_restored_sequences(cluster: Cluster, has_later_fold: bool) -> None:
    with create_network(cluster) as network:
        cluster.query(";".join(f"CREATE TABLE {name} (id serial)" for name in TABLE_NAMES))
        cluster.query("CREATE SEQUENCE tickets")
        cluster.tier()
        old_leader = wait_until(cluster.get_leader, "a log leader")
        followers = [name for name in cluster.get_node_names("log") if name != old_leader]
        kill_leader(cluster, network, old_leader)

        if has_later_fold:
            # The other two log nodes continue, and a record that is no commit reaches the bucket.
            old_watermark = wait_until(lambda: cluster.get_status()["watermark_lsn"], "a log leader")
            cluster.query("SELECT nextval('tickets')", compute_index=1)
            wait_until(lambda: (cluster.get_status()["watermark_lsn"] or 0) > old_watermark, "a fold")

        cluster.kill_node(*followers)
        for name in followers:
            cluster.delete_node_data(name)
        network.heal()
        cluster.restart_node(old_leader, followers[0], is_waiting=False)
        wait_until(lambda: cluster.run_command("log members").count("unconfirmed") == 2, "two log nodes")
        try:
            cluster.run_command("log accept-data-loss-risk")
        except CommandError as error:
            assert "is fenced" in str(error)
            return
        cluster.tier()
        cluster.start()
        cluster.query(";".join(f"INSERT INTO {name} DEFAULT VALUES" for name in TABLE_NAMES))
        cluster.tier()

    for name in set(cluster.get_node_names()) - {"object-store"}:
        cluster.delete_node_data(name)
    cluster.run_command("restore")
    cluster.start()
    cluster.query(";".join(f"INSERT INTO {name} DEFAULT VALUES" for name in TABLE_NAMES))
    ids_by_table = {name: cluster.query(f"TABLE {name}") for name in TABLE_NAMES}
    assert {name: ids for name, ids in ids_by_table.items() if len(set(ids)) != 2} == {}


def test_sequence_ranges_that_only_the_old_leader_has(cluster):
    check_restored_sequences(cluster, has_later_fold=True)


def test_bucket_without_a_later_fold_control(cluster):
    check_restored_sequences(cluster, has_later_fold=False)
