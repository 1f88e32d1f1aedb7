"""One client thread must be able to keep a transaction block open on each connection that the node has accepted."""

from contextlib import ExitStack

import pytest

MAX_BACKENDS = 10


def open_blocks(start_cluster, block_count: int) -> None:
    cluster = start_cluster({"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 5000}, computes=1)
    with ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect_postgres(autocommit=False)) for _ in range(block_count)]
        for connection in connections:
            assert connection.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_more_open_blocks_than_backends(start_cluster):
    open_blocks(start_cluster, MAX_BACKENDS + 1)


def test_fewer_open_blocks_than_backends_control(start_cluster):
    open_blocks(start_cluster, MAX_BACKENDS // 2)
