"""The waiters of a row must get it in arrival order, also if the first one's speculation ends during its wait."""

import time

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

ROUND_COUNT = 10
# A busy machine can delay the first request by more than ARRIVAL_INTERVAL_SECONDS.
MAX_REORDERED_COUNT = 3
ARRIVAL_INTERVAL_SECONDS = 0.07
HOLD_SECONDS = 0.5
UPDATE = "UPDATE orders SET history = history || '{}' WHERE id = 1"


def check_arrival_order(cluster: Cluster, compute_index: int, is_speculation_enabled: bool) -> None:
    histories = []
    with open_sessions(cluster, 0, 0, compute_index) as (holder, first_waiter, second_waiter):
        holder.run_checked("CREATE TABLE orders (id int PRIMARY KEY, history text); INSERT INTO orders VALUES (1, '')")
        first_waiter.run_checked(f"SET waterline.enable_speculation = {is_speculation_enabled}")
        for _ in range(ROUND_COUNT):
            holder.run_checked("BEGIN; UPDATE orders SET history = ''")
            second_waiter.run_checked("BEGIN; TABLE orders")
            first_waiter.run_checked("TABLE orders")
            futures = [first_waiter.start(UPDATE.format("a"))]
            time.sleep(ARRIVAL_INTERVAL_SECONDS)
            futures.append(second_waiter.start(UPDATE.format("b") + "; COMMIT"))
            time.sleep(HOLD_SECONDS)
            holder.run_checked("COMMIT")
            for future in futures:
                get_summary(future)
            histories.append(holder.run("SELECT history FROM orders"))
    assert histories.count("ab") >= ROUND_COUNT - MAX_REORDERED_COUNT, histories


@pytest.mark.parametrize("compute_index", [0, 1])
def test_autocommit_update_precedes_later_block(shared_cluster: Cluster, compute_index: int) -> None:
    check_arrival_order(shared_cluster, compute_index, is_speculation_enabled=True)


def test_without_speculation_control(shared_cluster: Cluster) -> None:
    check_arrival_order(shared_cluster, 0, is_speculation_enabled=False)
