"""`lock_timeout` must include the time for which a discarded speculation waited for the same table lock."""

import time

import pytest

from harness import Cluster
from harness.price_change import SCHEMA
from harness.sessions import open_sessions

LOCK_TIMEOUT_MS = 500
MAX_SPECULATIVE_WAIT_MS = 100
STATEMENT = "SELECT get_volatile_price() + run_sql('SELECT FROM charges')"


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="other: If a function waits for a table lock outside a transaction block, `lock_timeout` expires "
    "0.1 to 0.2 s late.",
)
def test_timeout_covers_both_attempts(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 0) as (holder, waiter):
        holder.run_checked(SCHEMA)
        waiter.run_checked(STATEMENT)
        waiter.run_checked(f"SET lock_timeout = {LOCK_TIMEOUT_MS}")
        holder.run_checked("BEGIN; LOCK charges")
        start_time = time.monotonic()
        assert waiter.run(STATEMENT) == "55P03"
        elapsed_ms = (time.monotonic() - start_time) * 1000
        assert elapsed_ms < LOCK_TIMEOUT_MS + MAX_SPECULATIVE_WAIT_MS
