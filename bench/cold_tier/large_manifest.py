"""Times the operations that depend on the manifest, before and after it grows to that of a 60 TB history.

The cluster is unusable afterwards: its orders table names files that do not exist.
"""

import json
import random
import statistics
from pathlib import Path

from bench.cold_tier.common import format_samples, measure_seconds, run_tool
from harness import Cluster

LOOKUP_COUNT = 100


def measure_fold(cluster: Cluster, order_id: int) -> float:
    cluster.query(f"UPDATE orders SET updated_at = now() WHERE order_id = {order_id}")
    return measure_seconds(cluster.tier)[0]


def measure_cold_lookup(cluster: Cluster, order_count: int) -> float:
    cluster.tier(evict=True)
    with cluster.connect_postgres() as connection:

        def read_order() -> None:
            order_id = random.randint(1, order_count)
            rows = connection.execute("SELECT order_id, status FROM orders WHERE order_id = %s", [order_id]).fetchall()
            if [row[0] for row in rows] != [order_id]:
                raise AssertionError(f"the look-up of order {order_id} returned {rows}")

        return statistics.median(measure_seconds(read_order)[0] for _ in range(LOOKUP_COUNT))


def measure_catalog_request(cluster: Cluster) -> float:
    """Attaches and loads the orders table, at a watermark that no client has loaded it at."""
    address = cluster.get_catalog_uri().removeprefix("http://")
    token = cluster.get_config()["credentials"]["analytics_token"]

    def load_table() -> None:
        prefix = json.loads(cluster.send_request(address, "/v1/config?warehouse=postgres", token))["overrides"][
            "prefix"
        ]
        cluster.send_request(address, f"/v1/{prefix}/namespaces/public/tables/orders", token)

    return measure_seconds(load_table)[0]


def print_resident_memory(cluster: Cluster) -> None:
    for node in cluster.get_status()["nodes"]:
        if node["name"].endswith("-0") and node["role"] != "log":
            lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
            resident_kib = next(int(line.split()[1]) for line in lines if line.startswith("VmRSS"))
            print(f"  memory of {node['name']}: {resident_kib // 1024} MiB")


def measure_operations(cluster: Cluster, order_count: int, run_count: int) -> None:
    samples: dict[str, list[float]] = {}
    for _ in range(run_count):
        durations = {
            "fold and commit": measure_fold(cluster, random.randint(1, order_count)),
            "catalog request": measure_catalog_request(cluster),
            "page server start": measure_seconds(lambda: cluster.restart_node("pageserver-0"))[0],
            "cold look-up, median": measure_cold_lookup(cluster, order_count),
            "manifest load": run_tool(cluster, "describe-tables")["manifest_load_seconds"],
        }
        for name, seconds in durations.items():
            samples.setdefault(name, []).append(seconds)
    for name, values in samples.items():
        print(f"  {name}: {format_samples(values, 3)} s")
    print_resident_memory(cluster)


def measure_large_manifest(cluster: Cluster, order_count: int, run_count: int) -> None:
    cluster.stop()
    cluster.start()
    print("With the real files")
    measure_operations(cluster, order_count, run_count)
    cluster.stop()
    # The synthetic files are written through the object store, which must run alone meanwhile.
    cluster.restart_node("object-store")
    history = run_tool(cluster, "add-synthetic-history")
    cluster.start()
    print(f"With {history['file_count']:,} files; a checkpoint has {history['checkpoint_bytes']:,} bytes", flush=True)
    measure_operations(cluster, order_count, run_count)
