"""What the measurements share."""

import json
import statistics
import time
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import duckdb

from harness import Cluster, engines
from harness.cluster import run_process
from harness.engines import quote_literal
from harness.paths import WATERLINE_BINARY

THREAD_COUNT = 8
Result = TypeVar("Result")


def run_tool(cluster: Cluster, *arguments: object) -> Any:
    """Runs the `cold_tier` example of the columnar crate, from the build that `WATERLINE_BINARY` belongs to."""
    tool = WATERLINE_BINARY.parent / "examples/cold_tier"
    return json.loads(run_process(tool, "--config", cluster.config_path, *arguments))


def measure_seconds(function: Callable[[], Result]) -> tuple[float, Result]:
    start_time = time.monotonic()
    result = function()
    return time.monotonic() - start_time, result


def format_samples(samples: Sequence[float], digit_count: int = 2) -> str:
    """Returns the median, then the range."""
    values = (statistics.median(samples), min(samples), max(samples))
    return "{} ({}-{})".format(*(f"{value:.{digit_count}f}" for value in values))


def count_get_requests(cluster: Cluster) -> int:
    return int(cluster.get_object_store_statistics()["GET"]["request_count"])


def add_bucket_secret(connection: duckdb.DuckDBPyConnection, cluster: Cluster, scope: str) -> None:
    """Gives DuckDB read and write access to the URIs that start with `scope`."""
    config = cluster.get_config()["object_store"]
    options = {
        "KEY_ID": config["read_write"]["access_key_id"],
        "SECRET": config["read_write"]["secret_access_key"],
        "ENDPOINT": config["endpoint"].removeprefix("http://"),
        "REGION": config["region"],
        "URL_STYLE": "path",
        "SCOPE": scope,
    }
    settings = ", ".join(f"{name} {quote_literal(value)}" for name, value in options.items())
    connection.execute(f"CREATE SECRET bucket (TYPE s3, USE_SSL false, {settings})")


def connect_to_bucket(cluster: Cluster, scope: str) -> duckdb.DuckDBPyConnection:
    """Returns a DuckDB with empty caches that reads Parquet files directly."""
    connection = engines.create_duckdb(THREAD_COUNT)
    add_bucket_secret(connection, cluster, scope)
    return connection
