"""ROLLBACK of a block that never got a backend must end that block."""

from contextlib import ExitStack, suppress

import psycopg
import pytest

from harness import Cluster

MAX_BACKENDS = 10


def roll_back_refused_block(start_cluster, holder_count: int) -> None:
    settings = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 1000}
    cluster: Cluster = start_cluster(settings, computes=1)
    with ExitStack() as stack:
        client, *holders = (cluster.connect_postgres(autocommit=False) for _ in range(1 + holder_count))
        for connection in [client, *holders]:
            stack.callback(connection.close)
        # The gateway answers the next BEGIN itself.
        client.execute("SELECT 1")
        client.commit()
        for holder in holders:
            holder.execute("SELECT 1")
        with suppress(psycopg.errors.SerializationFailure, psycopg.errors.DivisionByZero):
            client.execute("SELECT 1 / 0")
        client.rollback()
        assert client.info.transaction_status == psycopg.pq.TransactionStatus.IDLE


@pytest.mark.xfail(reason="known issue", strict=True)
def test_rollback_ends_the_block(start_cluster):
    roll_back_refused_block(start_cluster, MAX_BACKENDS)


def test_rollback_ends_the_block_control(start_cluster):
    roll_back_refused_block(start_cluster, MAX_BACKENDS - 1)
