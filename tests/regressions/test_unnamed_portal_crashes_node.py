"""An Execute of the unnamed portal after a failed simple query must not end the other sessions of the node."""

import time

import pytest

from harness import Cluster, wire

# PostgreSQL frees the plan with the message. That of a large statement is also unmapped.
FAILING_QUERY = "SELECT 1 / n FROM (VALUES " + ",".join(["(0)"] * 100_000) + ") AS zeros (n)"


def check_other_session_survives(cluster: Cluster, messages: bytes) -> None:
    cluster.query("CREATE ROLE guest LOGIN PASSWORD 'guest'; CREATE TABLE items (id int PRIMARY KEY)")
    guest_url = cluster.get_postgres_url() + "?user=guest&password=guest"
    with cluster.connect_postgres() as other, wire.WireClient(guest_url) as guest:
        other.execute("BEGIN; INSERT INTO items VALUES (2)")
        guest.log_in()
        guest.exchange_messages(wire.build_query("BEGIN"))
        guest.exchange_messages(wire.build_query(FAILING_QUERY))
        guest.exchange_messages(messages + wire.build_message(b"S"))
        time.sleep(1)
        assert other.execute("COMMIT").statusmessage == "COMMIT"
    assert "terminated by signal" not in cluster.read_log("compute-0")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_execute_of_failed_portal(start_cluster):
    check_other_session_survives(start_cluster(computes=1), wire.build_execute())


def test_execute_of_failed_portal_control(start_cluster):
    """The Execute names a portal that does not exist."""
    check_other_session_survives(start_cluster(computes=1), wire.build_execute("absent"))
