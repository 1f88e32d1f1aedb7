"""The disconnection of a slot's creator must not fail the waiters for a table lock on a node of 39505730."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from harness import Cluster, wait_until
from harness.oracle import run_statement
from upgrade.releases import REQUIRES_VERSION_4_BINARY, start_unfinalized_cluster

pytestmark = REQUIRES_VERSION_4_BINARY
ROUND_COUNT = 40
READER_COUNT = 4
CREATE_SLOT = "CREATE_REPLICATION_SLOT first_copy_{} TEMPORARY LOGICAL pgoutput (SNAPSHOT '{}')"
HOLDERS_QUERY = "SELECT 1 FROM pg_stat_activity WHERE usename = 'pg_waterline_peer' AND query ~ 'pg_export_snapshot'"
WAITERS_QUERY = "SELECT 1 FROM pg_locks WHERE NOT granted"


def count_reader_outcomes(cluster: Cluster, snapshot_action: str) -> Counter[str | None]:
    outcomes: Counter[str | None] = Counter()
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    with ExitStack() as stack, ThreadPoolExecutor(READER_COUNT) as executor:
        locker, observer = (stack.enter_context(cluster.connect_postgres(index)) for index in (0, 1))
        readers = [stack.enter_context(cluster.connect_postgres(1)) for _ in range(READER_COUNT)]
        for round_number in range(ROUND_COUNT):
            with closing(cluster.connect_postgres(0, replication="database")) as sender:
                sender.execute(CREATE_SLOT.format(round_number, snapshot_action).encode())
                locker.execute("BEGIN; LOCK TABLE orders")
            wait_until(lambda: not observer.execute(HOLDERS_QUERY).fetchall(), "the holder to exit")
            reads = [executor.submit(run_statement, reader, "SELECT count(*) FROM orders") for reader in readers]
            wait_until(lambda: len(observer.execute(WAITERS_QUERY).fetchall()) == READER_COUNT, "the readers to wait")
            locker.execute("ROLLBACK")
            outcomes.update(read.result(60).sqlstate for read in reads)
    return outcomes


@pytest.mark.parametrize("snapshot_action", ["export", "nothing"], ids=["export", "no_export_control"])
def test_lock_waiters_succeed(start_cluster, snapshot_action: str) -> None:
    cluster = start_unfinalized_cluster(start_cluster, ["compute-1"], log_nodes=1, computes=2)
    outcomes = count_reader_outcomes(cluster, snapshot_action)
    assert outcomes == {None: ROUND_COUNT * READER_COUNT}
