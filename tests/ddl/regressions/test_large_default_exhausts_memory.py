"""A column with a constant default does not take a transcoder or a compactor past its `memory_budget`."""

import re
from pathlib import Path

import pytest

MIB = 1 << 20
MEMORY_BUDGET_BYTES = 2048 * MIB
ROW_COUNT = 5_000


def check_peak_memory(start_cluster, role: str, default_bytes: int) -> None:
    settings = {f"{role}.memory_budget": MEMORY_BUDGET_BYTES, "settings.fold_interval_ms": 600_000}
    cluster = start_cluster(settings, computes=1)
    pid = cluster.get_node_status(f"{role}-0")["pid"]
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.query(f"INSERT INTO orders SELECT generate_series(1, {ROW_COUNT})")
    if role == "compactor":
        cluster.tier()
    cluster.query(f"ALTER TABLE orders ADD document text DEFAULT repeat('x', {default_bytes})")
    cluster.query("DELETE FROM orders WHERE id = 1")
    cluster.run_command("purge", "orders", "--timeout=45")
    [peak_kib] = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    assert int(peak_kib) * 1024 <= MEMORY_BUDGET_BYTES


@pytest.mark.parametrize("role", ["transcoder", "compactor"])
def test_large_default_stays_within_the_budget(start_cluster, role):
    check_peak_memory(start_cluster, role, default_bytes=540_000)


@pytest.mark.parametrize("role", ["transcoder", "compactor"])
def test_small_default_control(start_cluster, role):
    check_peak_memory(start_cluster, role, default_bytes=10)
