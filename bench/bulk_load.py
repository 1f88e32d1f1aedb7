"""Times `waterline load` of generated reference orders with a log of 1 GiB, and prints the CPU time of each role."""

import argparse
import resource
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from harness import WORKLOAD_DIRECTORY, Cluster
from harness.bulk import commit_short_transactions, count_staged_bytes
from harness.command import run_main
from harness.engines import create_duckdb, quote_literal

ORDERS_QUERY = """
SELECT id AS order_id, hash(id) % 10000000 AS customer_id, make_timestamp(1640995200000000 + id * 1000003) AS placed_at,
    placed_at + to_microseconds((hash(id, 1) % 864000000000)::bigint) AS updated_at, 1 + hash(id, 2) % 5 AS line_count,
    'delivered' AS status, (hash(id, 3) % 90000 / 100)::decimal(12, 2) AS subtotal_amount,
    round(subtotal_amount * 0.08, 2) AS tax_amount, subtotal_amount + tax_amount AS total_amount,
    0.00 AS refunded_amount, 'USD' AS currency, 'us-east' AS region,
    concat(customer_id % 2000, ' ', md5(customer_id::text)[:6], 'ford Avenue, Ashburton ', customer_id % 90000)
        AS shipping_address,
    'pay_' || hex(hash(id, 4)) AS payment_reference
FROM range({order_count}) AS ids (id)"""


def measure_cpu_ms(cluster: Cluster) -> Counter[str]:
    """Returns milliseconds by role. The processes of PostgreSQL count apart from their gateway."""
    totals: Counter[str] = Counter()
    for node in cluster.get_status()["nodes"]:
        process = psutil.Process(node["pid"])
        totals[node["role"]] += round(1000 * sum(process.cpu_times()[:2]))
        for child in process.children(recursive=True):
            totals["postgres"] += round(1000 * sum(child.cpu_times()[:4]))
    totals["command"] = round(1000 * sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]))
    return totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--orders", type=int, default=4_000_000)
    parser.add_argument("--computes", type=int, default=3)
    arguments = parser.parse_args()
    settings = {"log.disk_budget": "1GiB", "object-store.injected_latency_ms": 30}
    with (
        tempfile.TemporaryDirectory(prefix="waterline-") as directory,
        Cluster.create(Path(directory), settings, computes=arguments.computes, compactors=0) as cluster,
    ):
        path, query = Path(directory) / "orders.csv", ORDERS_QUERY.format(order_count=arguments.orders)
        create_duckdb().execute(f"COPY ({query}) TO {quote_literal(str(path))} (HEADER)")
        cluster.run_psql(f"--file={WORKLOAD_DIRECTORY / 'schema.sql'}")
        for (name,) in cluster.query(
            "SELECT conname FROM pg_constraint WHERE conrelid = 'orders'::regclass AND contype = 'f'"
        ):
            cluster.query(f"ALTER TABLE orders DROP CONSTRAINT {name}")
        with commit_short_transactions(cluster):
            start_cpu_ms, start_time = measure_cpu_ms(cluster), time.monotonic()
            cluster.run_command("load", "orders", path)
            seconds, cpu_ms = time.monotonic() - start_time, measure_cpu_ms(cluster) - start_cpu_ms
        assert cluster.query("SELECT count(*) FROM orders", "query-server") == [(arguments.orders,)]
        size_mb = path.stat().st_size / 1e6
        print(f"{size_mb:.0f} MB of CSV in {seconds:.1f} s: {size_mb / seconds:.0f} MB/s")
        print(f"{count_staged_bytes(cluster) / 1e6:.0f} MB through the log")
        print("CPU ms per MB:", {role: round(total_ms / size_mb, 1) for role, total_ms in cpu_ms.most_common()})


if __name__ == "__main__":
    run_main(main)
