"""Starts the proxy that computes the files, and attaches a computed history to a running cluster."""

import dataclasses
import json
import re
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from bench.computed.generator import Parameters, open_generator
from harness import Cluster, wait_until
from harness.cluster import CommandError, Settings, format_settings
from harness.paths import WATERLINE_BINARY, WORKLOAD_DIRECTORY
from harness.ports import reserve_ports

PROXY_BINARY = WATERLINE_BINARY.with_name("waterline-computed-history")
TABLE_NAMES = ("orders", "order_lines", "customers", "refunds")
# The tables get their names after their files, so that no page server loads a resident table while it is empty.
TABLE_PREFIX = "unattached_"
ATTACH_TIMEOUT_SECONDS = 900
RESIDENT_TIMEOUT_SECONDS = 3600


@contextmanager
def create_cluster(directory: Path, settings: Settings = (), **options: int) -> Iterator[Cluster]:
    """Like `Cluster.create`, with the proxy as the endpoint of the object store."""
    cluster = Cluster(directory)
    directory.mkdir(exist_ok=True)
    directory.chmod(0o711)
    with reserve_ports() as base_port, reserve_ports() as proxy_port:
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        assignments = [*format_settings(settings), f"object_store.endpoint=http://127.0.0.1:{proxy_port}"]
        cluster.run_local("create", f"--base-port={base_port}", *flags, *(f"--set={text}" for text in assignments))
        with run_proxy(cluster):
            try:
                cluster.start()
                yield cluster
            finally:
                cluster.stop()


@contextmanager
def run_proxy(cluster: Cluster) -> Iterator[None]:
    with subprocess.Popen([PROXY_BINARY, "--config", cluster.config_path], stdout=subprocess.PIPE) as process:
        try:
            if not process.stdout or not process.stdout.readline():
                raise CommandError(f"{PROXY_BINARY} exited with status {process.wait()}")
            yield
        finally:
            process.kill()


def send_proxy_request(cluster: Cluster, body: object = None) -> Any:
    """Returns the parameters, and by table the files and the requests that this machine's proxy has answered."""
    store = cluster.get_config()["object_store"]
    headers = {"Authorization": f"Bearer {store['read_write']['secret_access_key']}"}
    request = urllib.request.Request(f"{store['endpoint']}/_history", headers=headers)
    if body is not None:
        request.method, request.data = "PUT", json.dumps(body).encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(request, timeout=ATTACH_TIMEOUT_SECONDS) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        message = f"{request.full_url} returned {error.code}, and must be served by {PROXY_BINARY.name}"
        raise CommandError(error.read().decode() if error.code == 400 else message) from None


def attach_history(cluster: Cluster, parameters: Parameters) -> None:
    """The cluster must have none of the workload's tables."""
    send_proxy_request(cluster)
    schema = (WORKLOAD_DIRECTORY / "schema.sql").read_text()
    schema = re.sub(rf"(TABLE|ON) (?=({'|'.join(TABLE_NAMES)}))", rf"\1 {TABLE_PREFIX}", schema)
    cluster.query(schema)
    cluster.tier()
    with ThreadPoolExecutor(len(TABLE_NAMES)) as executor:
        request = dataclasses.asdict(parameters) | {"table_prefix": TABLE_PREFIX}
        try:
            send_proxy_request(cluster, request)
        except CommandError:
            cluster.query(f"DROP TABLE products, {', '.join(TABLE_PREFIX + name for name in TABLE_NAMES)}")
            raise
        insert_products(cluster, parameters)
        # Page servers read the files that a manifest had at their eviction horizon.
        cluster.tier(evict=True)
        list(executor.map(lambda name: cluster.query(f"ANALYZE {TABLE_PREFIX}{name}"), TABLE_NAMES))
    renames = "".join(f"ALTER TABLE {TABLE_PREFIX}{name} RENAME TO {name};" for name in TABLE_NAMES)
    order_count, customer_count, is_aged = dataclasses.astuple(parameters)
    cluster.query(f"""
        {renames}
        ALTER TABLE orders ALTER order_id RESTART WITH {order_count + 1};
        ALTER TABLE refunds ALTER refund_id RESTART WITH {order_count + 1};
        {(WORKLOAD_DIRECTORY / "functions.sql").read_text()};
        CREATE TABLE computed_history AS
        SELECT {order_count}::bigint AS order_count, {customer_count}::bigint AS customer_count,
               {is_aged} AS is_aged""")


def insert_products(cluster: Cluster, parameters: Parameters) -> None:
    with open_generator(parameters, has_blocks=False) as generator, cluster.connect_postgres() as connection:
        with connection.cursor().copy("COPY products FROM STDIN") as copy:
            for row in generator.execute("FROM generated_products").fetchall():
                copy.write_row(row)
        connection.execute("ANALYZE products")


def wait_for_resident_tables(cluster: Cluster) -> int:
    """Waits until every page server has the workload's tables in settings.resident_tables, and returns their number."""
    names = {name.split(".")[-1] for name in cluster.get_config().get("settings", {}).get("resident_tables", [])}
    table_count = len(names & {*TABLE_NAMES, "products"})

    def are_tables_resident() -> bool:
        all_metrics = map(cluster.get_metrics, cluster.get_node_names("pageserver"))
        return all(metrics.get("waterline_pageserver_resident_tables", 0) >= table_count for metrics in all_metrics)

    wait_until(are_tables_resident, f"resident tables {names}; see `waterline status`", RESIDENT_TIMEOUT_SECONDS)
    return table_count


def read_parameters(cluster: Cluster) -> Parameters | None:
    """Returns `None` unless the cluster has a computed history."""
    if cluster.query("SELECT to_regclass('computed_history')") == [(None,)]:
        return None
    return Parameters(*cluster.query("TABLE computed_history")[0])
