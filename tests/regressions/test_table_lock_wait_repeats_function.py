"""A function that waits for a table lock must keep its earlier reads, and its caller the snapshot."""

import pytest

from harness import Cluster
from regressions.test_first_read_follows_wait import PRICE, run_during_price_change

LOCK_SQL = "BEGIN; LOCK charges"
READ_BEFORE_WAIT = "SELECT get_volatile_price() + run_sql('SELECT FROM charges')"


@pytest.mark.xfail(reason="known issue", strict=False)
def test_earlier_read_is_kept(shared_cluster: Cluster) -> None:
    assert run_during_price_change(shared_cluster, LOCK_SQL, f"SELECT {PRICE}", READ_BEFORE_WAIT) == "10"


def test_earlier_read_in_a_block_control(shared_cluster: Cluster) -> None:
    assert run_during_price_change(shared_cluster, LOCK_SQL, "BEGIN", READ_BEFORE_WAIT) == "10"


@pytest.mark.xfail(reason="known issue", strict=True)
def test_caller_keeps_its_snapshot(shared_cluster: Cluster) -> None:
    statement = f"SELECT run_sql('SELECT FROM charges') + {PRICE}"
    assert run_during_price_change(shared_cluster, LOCK_SQL, "BEGIN", statement) == "10"
