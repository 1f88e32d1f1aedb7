"""Times drivers' batches on a temporary cluster, with and without `waterline.enable_pipeline_lookahead`, against one
statement with arrays and against stock PostgreSQL. Each runs in a transaction block, and its replies must be equal.

Prints a Markdown table of milliseconds.
"""

import argparse
import random
import re
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

import psycopg

from bench.cold_tier.common import format_samples
from harness import Cluster, CommandError
from harness.command import run_main
from harness.pipelines import ENCODERS, SHAPES, Calls, format_schema
from harness.stock_postgres import run_stock_postgres
from harness.wire import build_query
from programs.wire import Connection

ROW_COUNT = 100_000
# Returns the seconds that the batch took, and a result that all systems must agree on.
Batch = Callable[[Connection], tuple[float, object]]


def create_wire_batch(requests: list[bytes]) -> Batch:
    def run_batch(connection: Connection) -> tuple[float, object]:
        reply, start_time = bytearray(), time.monotonic()
        for request in requests:
            connection.socket.sendall(request)
            reply += connection.socket.recv(1 << 20)
            while reply[-6:-1] != b"Z\0\0\0\5":
                reply += connection.socket.recv(1 << 20)
        seconds = time.monotonic() - start_time
        if reply[-1:] != b"T":
            raise CommandError(f"the batch failed: {bytes(reply[-200:])!r}")
        return seconds, reply

    return run_batch


def create_psycopg_batch(statement: str, calls: Calls) -> Batch:
    def run_batch(connection: Connection) -> tuple[float, object]:
        cursor, start_time = psycopg.RawCursor(connection.login_connection), time.monotonic()
        cursor.executemany(statement.encode(), calls)
        return time.monotonic() - start_time, cursor.rowcount

    return run_batch


def time_batch(connection: Connection, batch: Batch, setting: str) -> tuple[float, object]:
    connection.run_query(f"BEGIN; SET LOCAL waterline.enable_pipeline_lookahead = {setting}")
    seconds, result = batch(connection)
    connection.run_query("ROLLBACK")
    return 1000 * seconds, result


def generate_calls(call_count: int) -> Calls:
    """Each run has new keys, so that it finds few of its rows in the compute node's cache."""
    return [(key, key % 10) for key in random.sample(range(1, ROW_COUNT), call_count)]


def compare_shape(name: str, arguments: argparse.Namespace, stored: Connection, stock: Connection) -> None:
    statement, plain_statement = SHAPES[name]
    samples: dict[str, list[float]] = {"on": [], "off": [], "stock": [], "plain": []}
    for _ in range(arguments.runs):
        for setting in ("on", "off"):
            calls = generate_calls(arguments.statements)
            if arguments.client == "psycopg":
                batch = create_psycopg_batch(statement, calls)
            else:
                batch = create_wire_batch(list(ENCODERS[arguments.client](statement, calls)))
            (own_ms, actual), (stock_ms, expected) = (time_batch(each, batch, setting) for each in (stored, stock))
            if actual != expected:
                raise CommandError(f"the replies to {name} differ with the lookahead {setting}")
            samples[setting].append(own_ms)
            samples["stock"].append(stock_ms)
        columns = zip(*generate_calls(arguments.statements), strict=True)
        arrays = ", ".join(f"'{{{','.join(map(str, column))}}}'::int[]" for column in columns)
        query = build_query(f"WITH source (key, value) AS (SELECT * FROM unnest({arrays})) {plain_statement}")
        samples["plain"].append(time_batch(stored, create_wire_batch([query]), "on")[0])
    print(f"| `{name}` | {' | '.join(format_samples(column, 0) for column in samples.values())} |", flush=True)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(
        "cargo xtask bench-pipelines", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--statements", type=int, default=3000, help="in each batch")
    parser.add_argument("--client", choices=[*ENCODERS, "psycopg"], default="pipeline", help="how a batch is sent")
    parser.add_argument("--only", type=re.compile, default="", metavar="REGEX", help="the shapes to run")
    parser.add_argument("--runs", type=int, default=5, help="of each shape")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="waterline-pipelines-")))
        cluster = stack.enter_context(Cluster.create(directory / "cluster", {}, computes=1))
        urls = cluster.get_postgres_url(), stack.enter_context(run_stock_postgres())
        stored, stock = (stack.enter_context(closing(Connection(url))) for url in urls)
        for connection in (stored, stock):
            connection.login_connection.autocommit = True
            connection.run_query(format_schema(ROW_COUNT))
        print("| Shape | On | Off | PostgreSQL | With arrays |\n|---|---|---|---|---|")
        for name in filter(arguments.only.search, SHAPES):
            compare_shape(name, arguments, stored, stock)


run_main(run_benchmark)
