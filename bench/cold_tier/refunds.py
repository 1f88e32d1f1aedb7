"""Refunds an evenly spread share of the order history, so that every data file has deletes."""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster

SESSION_COUNT = 32
# A session moves through its range in order, so most refunds find their pages cached.
REFUND_RANGE = """
DO $$ BEGIN
    FOR order_id IN {first_id}..{last_id} BY {step} LOOP
        PERFORM refund_order(order_id, 10, 1);
        COMMIT;
    END LOOP;
END $$
"""


def refund_history(cluster: Cluster, order_count: int, percent: float) -> None:
    range_length = order_count // SESSION_COUNT

    def refund_range(index: int) -> None:
        bounds = {"first_id": index * range_length + 1, "last_id": (index + 1) * range_length}
        cluster.query(REFUND_RANGE.format(**bounds, step=round(100 / percent)))

    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        list(executor.map(refund_range, range(SESSION_COUNT)))
