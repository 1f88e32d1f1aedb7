"""Measures the requests and CPU time of cold reads on a computed history, starting with an empty page server."""

import re
import tempfile
from pathlib import Path

import psutil

from bench.computed import setup
from bench.computed.generator import Parameters
from harness import Cluster

SERVER = "pageserver-0"
MAX_CUSTOMER_COUNT = 500_000_000
SETTINGS = {"pageserver.memory_budget": "24GiB", "pageserver.disk_budget": "40GiB", "compute.memory_budget": "16GiB"}
GET_METRIC = 'waterline_object_store_requests_total{operation="get"}'
STATEMENTS = {
    "order": "SELECT * FROM orders WHERE order_id = :order_id",
    "refund": "SELECT refund_order(:order_id, 10, 1)",
    "customer": """
        SELECT * FROM (SELECT * FROM orders WHERE customer_id = :customer_id LIMIT 10) orders
        JOIN order_lines USING (order_id)""",
}


def read_totals(cluster: Cluster, process: psutil.Process) -> list[float]:
    server, compute = cluster.get_metrics(SERVER), cluster.get_metrics("compute-0")
    return [
        server.get("waterline_pageserver_cold_gets_total", 0),
        server.get(GET_METRIC, 0),
        compute.get(GET_METRIC, 0),
        sum(metrics.get("waterline_column_read_bytes_total", 0) for metrics in (server, compute)) / 1024,
        sum(process.cpu_times()[:2]) * 1e6,
    ]


def measure_statement(cluster: Cluster, parameters: Parameters, name: str, rate: int, seconds: int) -> None:
    process = psutil.Process(cluster.get_node_status(SERVER)["pid"])
    with tempfile.NamedTemporaryFile("w") as script:
        script.write(f"\\set order_id random(1, {parameters.order_count})\n")
        script.write(f"\\set customer_id random(1, {parameters.customer_count})\n{STATEMENTS[name]};\n")
        script.flush()
        old_totals = read_totals(cluster, process)
        options = ["-n", "-Mprepared", "-c128", "--max-tries=5", f"-R{rate}", f"-T{seconds}", f"-f{script.name}"]
        output = cluster.run_postgres_client("pgbench", *options)
    [count] = map(int, re.findall(r"actually processed: (\d+)", output))
    [latency_ms] = map(float, re.findall(r"latency average = ([\d.]+)", output))
    costs = [(new - old) / count for old, new in zip(old_totals, read_totals(cluster, process), strict=True)]
    print(f"{name:<10}{count / seconds:8.0f}{latency_ms:8.0f}", *(f"{cost:12.3f}" for cost in costs), flush=True)


def measure_cold_rows(directory: Path, order_count: int, is_aged: bool, rate: int, seconds: int) -> None:
    parameters = Parameters(order_count, min(order_count // 10, MAX_CUSTOMER_COUNT), is_aged)
    topology = {"log_nodes": 1, "page_servers": 1, "computes": 1, "object_store_latency_ms": 30}
    with setup.create_cluster(directory, SETTINGS, **topology) as cluster:
        setup.attach_history(cluster, parameters)
        tables = setup.send_proxy_request(cluster)["tables"]
        print({name: round(table["stored_bytes"] / parameters.order_count, 2) for name, table in tables.items()})
        cluster.tier()
        cluster.kill_node(SERVER)
        cluster.delete_node_data(SERVER)
        cluster.restart_node(SERVER)
        titles = ["cold GETs", "server GETs", "compute GETs", "KiB", "server µs"]
        print(f"{'':<10}{'a second':>8}{'ms':>8}", *(f"{title:>12}" for title in titles))
        for name, divisor in [("order", 1)] * 4 + [("refund", 4)] * 2 + [("customer", 20)] * 5:
            measure_statement(cluster, parameters, name, rate // divisor, seconds)
