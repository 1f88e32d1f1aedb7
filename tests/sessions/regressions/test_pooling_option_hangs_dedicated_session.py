"""A client cannot make its dedicated backend wait for the batches of a pool."""

from harness import Cluster
from harness.wire import WireClient, build_query


def test_replication_connection_answers(shared_cluster: Cluster):
    with WireClient(shared_cluster.get_postgres_url()) as client:
        client.log_in(replication="database", options="-c waterline.is_pooled=on")
        assert b"D" in dict(client.exchange_messages(build_query("SELECT 1")))
