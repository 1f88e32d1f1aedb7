"""Times `waterline load` of generated reference orders with a log of 1 GiB, and then concurrent index builds on them.

Prints the CPU time of each role.
"""

import argparse
import resource
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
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
INDEX_DEFINITIONS = [
    "INDEX CONCURRENTLY measured ON orders (customer_id)",
    "UNIQUE INDEX CONCURRENTLY measured ON orders (payment_reference)",
]
INSERT_SCRIPT = r"""\set customer_id random(1, 10000000)
INSERT INTO orders (order_id, customer_id, placed_at, updated_at, line_count, status, subtotal_amount, tax_amount,
    total_amount, refunded_amount, currency, region, shipping_address, payment_reference) OVERRIDING SYSTEM VALUE
VALUES (nextval('new_order_ids'), :customer_id, now(), now(), 1, 'delivered', 10, 1, 11, 0, 'USD', 'us-east',
    '1 Main Street', 'pay_' || gen_random_uuid());
"""
REFUND_SCRIPT = r"""\set order_id random(0, {last_id})
UPDATE orders SET refunded_amount = total_amount, updated_at = now() WHERE order_id = :order_id;
"""
WARM_UP_SECONDS = 8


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


def measure_index_build(cluster: Cluster, definition: str, order_count: int) -> float:
    """Returns the seconds that the build took."""
    start_cpu_ms, start_time = measure_cpu_ms(cluster), time.monotonic()
    with cluster.connect_postgres() as connection:
        connection.add_notice_handler(
            lambda notice: print(f"  {time.monotonic() - start_time:.1f} s: {notice.message_primary}")
        )
        connection.execute("SET client_min_messages = debug1")
        connection.execute(f"CREATE {definition}")
    seconds, cpu_ms = time.monotonic() - start_time, measure_cpu_ms(cluster) - start_cpu_ms
    print(f"{definition}: {seconds:.1f} s")
    print("CPU µs per row:", {role: round(1000 * each / order_count, 2) for role, each in cpu_ms.most_common(5)})
    return seconds


def measure_build_beside_orders(cluster: Cluster, definition: str, order_count: int, rate: int, seconds: int) -> None:
    """Of the `rate` transactions a second, 96% insert an order and 4% refund a cold one."""
    with tempfile.TemporaryDirectory() as directory_name, ThreadPoolExecutor(1) as executor:
        directory = Path(directory_name)
        (directory / "insert.sql").write_text(INSERT_SCRIPT)
        (directory / "refund.sql").write_text(REFUND_SCRIPT.format(last_id=order_count - 1))
        options = [f"--file={directory}/insert.sql@96", f"--file={directory}/refund.sql@4", f"--rate={rate}"]
        options += [f"--time={seconds}", f"--log-prefix={directory}/log", "-n", "-l", "-Mprepared", "-c128", "-j2"]
        traffic = executor.submit(cluster.run_postgres_client, "pgbench", *options)
        time.sleep(WARM_UP_SECONDS)
        start_time = time.time()
        end_time = start_time + measure_index_build(cluster, definition, order_count)
        assert not traffic.done(), f"the traffic ended before the build: {traffic.result()}"
        traffic.result()
        records = [line.split() for path in directory.glob("log.*") for line in path.read_text().splitlines()]
    for name, low, high in (("Before", start_time - 2, start_time), ("During", start_time, end_time)):
        inserts = (each for each in records if each[3] == "0" and low <= int(each[4]) + int(each[5]) / 1e6 < high)
        latencies_ms = sorted(int(each[2]) / 1000 for each in inserts)
        p50, p99, maximum = (latencies_ms[int(share * (len(latencies_ms) - 1))] for share in (0.5, 0.99, 1))
        print(f"{name}: {len(latencies_ms) / (high - low):.0f} inserts/s, {p50=} {p99=} {maximum=} ms")


def measure_index_builds(cluster: Cluster, order_count: int, rate: int) -> None:
    cluster.query(f"CREATE SEQUENCE new_order_ids START {order_count} CACHE 1000")
    for definition in INDEX_DEFINITIONS:
        seconds = measure_index_build(cluster, definition, order_count)
        if rate:
            cluster.query("DROP INDEX measured")
            measure_build_beside_orders(cluster, definition, order_count, rate, WARM_UP_SECONDS + 12 + int(2 * seconds))
        cluster.query("DROP INDEX measured")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--orders", type=int, default=4_000_000)
    parser.add_argument("--computes", type=int, default=3)
    parser.add_argument(
        "--rate", type=int, default=10_000, help="transactions a second beside a second run of each build"
    )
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
        measure_index_builds(cluster, arguments.orders, arguments.rate)


if __name__ == "__main__":
    run_main(main)
