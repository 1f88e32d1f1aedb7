"""A SERIALIZABLE commit must fail if an acknowledged write has changed its read, also while the owner's replay lags."""

import threading

import psycopg
import pytest

from harness import Cluster
from harness.network import create_network

REPLAY_DELAY_SECONDS = 0.25


def test_serializable_commit_sees_a_write_that_is_not_replayed_yet(cluster: Cluster) -> None:
    with create_network(cluster) as network:
        cluster.query("CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 10)")
        cluster.query("CREATE TABLE quotes (id int PRIMARY KEY, amount int); INSERT INTO quotes VALUES (1, 0)")
        log_nodes, page_servers = cluster.get_node_names("log"), cluster.get_node_names("pageserver")
        with cluster.connect_postgres(0) as writer, cluster.connect_postgres(1) as reader:
            reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            reader.execute("UPDATE quotes SET amount = (SELECT amount FROM prices WHERE id = 1) WHERE id = 1")
            writer.execute("BEGIN; UPDATE prices SET amount = 20 WHERE id = 1")
            network.set_blocked_links((log_node, server) for log_node in log_nodes for server in page_servers)
            timer = threading.Timer(REPLAY_DELAY_SECONDS, network.heal)
            timer.start()
            try:
                writer.execute("COMMIT")
                with pytest.raises(psycopg.errors.SerializationFailure):
                    reader.execute("COMMIT")
            finally:
                timer.join()
