"""A moving sum of an unconstrained numeric takes kilobytes of unaccounted memory for each row of its frame."""

from decimal import Decimal
from pathlib import Path

import pytest

from harness import Cluster
from harness.offload import fetch_offloaded

MEMORY_BUDGET_MIB = 512
ROW_COUNT = 400_000
SETUP = f"""
CREATE TABLE orders (id bigint PRIMARY KEY, amount numeric(12, 2));
INSERT INTO orders SELECT n, 120 FROM generate_series(1, {ROW_COUNT}) n;
ANALYZE orders
"""
# The revenue that remains from each order on.
REPORT = """
SELECT max(remaining) FROM (
    SELECT sum(amount / 1.2) OVER (ORDER BY id {frame}) AS remaining FROM orders
) AS balances
"""


def read_peak_memory_mib(pid: int) -> int:
    [line] = [line for line in Path(f"/proc/{pid}/status").read_text().splitlines() if line.startswith("VmHWM")]
    return int(line.split()[1]) // 1024


@pytest.mark.parametrize(
    ("frame", "max_row_count"),
    [("ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", ROW_COUNT), ("RANGE 199999 PRECEDING", 200_000)],
)
def test_moving_sum_of_quotients_fits_the_budget(start_cluster, frame: str, max_row_count: int) -> None:
    cluster: Cluster = start_cluster({"query.memory_budget": f"{MEMORY_BUDGET_MIB}MiB"}, computes=1)
    cluster.query(SETUP)
    cluster.tier()
    pid = cluster.get_node_status("query-0")["pid"]
    with cluster.connect_postgres() as connection:
        assert fetch_offloaded(cluster, connection, REPORT.format(frame=frame)) == [(Decimal(100 * max_row_count),)]
    assert read_peak_memory_mib(pid) <= MEMORY_BUDGET_MIB
