"""Faults during bulk writes, folds and compaction, with their own invariants."""

import contextlib
import json
import os
import threading
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import psycopg

from bench.failover.node_faults import kill_active_node, kill_nodes, throttle_nodes
from bench.failover.operation import UNKNOWN_OUTCOME_PREFIXES
from bench.failover.run import Run
from bench.failover.schema import BULK_INSERT
from bench.failover.zoned_cluster import ZonedCluster, list_role_nodes


def measure_directory_bytes(directory: Path) -> int:
    byte_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(OSError):
                byte_count += os.stat(os.path.join(parent, name)).st_blocks * 512
    return byte_count


def overload_transcoder(run: Run) -> None:
    cluster, stop_event = run.cluster, threading.Event()
    outcomes: dict[int, str | None] = {}
    peak_bytes: Counter[str] = Counter()

    def insert_batches() -> None:
        with ExitStack() as stack:
            connection = stack.enter_context(cluster.connect_postgres(1))
            while not stop_event.wait(0.05):
                try:
                    if connection.closed:
                        connection = stack.enter_context(cluster.connect_postgres(1))
                    connection.execute(BULK_INSERT, (len(outcomes), 2000))
                    outcomes[len(outcomes)] = None
                except psycopg.Error as error:
                    outcomes[len(outcomes)] = error.sqlstate or "connection"
                for node in cluster.get_node_names("log", "pageserver"):
                    peak_bytes[node] = max(peak_bytes[node], measure_directory_bytes(cluster.directory / node))

    thread = threading.Thread(target=insert_batches)
    thread.start()
    try:
        throttle_nodes(run, list_role_nodes("transcoder"), 0.5, 0.005)
    finally:
        stop_event.set()
        thread.join()
    with cluster.connect_postgres(1) as connection:
        row_counts: dict[int, int] = dict(
            connection.execute("SELECT batch, count(*) FROM bulk_rows GROUP BY batch").fetchall()
        )
    for batch, error in outcomes.items():
        expected_counts = (2000,) if not error else (0, 2000) if error.startswith(UNKNOWN_OUTCOME_PREFIXES) else (0,)
        run.require(
            row_counts.get(batch, 0) in expected_counts, f"batch {batch} ({error}) has {row_counts.get(batch)} rows"
        )
    run.require(max(peak_bytes.values()) <= 128 << 20, f"a disk exceeded its budget of 128 MiB: {dict(peak_bytes)}")
    run.details.update(
        bulk_outcomes=Counter(error or "committed" for error in outcomes.values()),
        peak_disk_mib={node: size >> 20 for node, size in peak_bytes.items()},
    )


def count_file_rows(cluster: ZonedCluster) -> int:
    return sum(entry["row_count"] for entry in list_bulk_files(cluster) if entry["kind"] != "deletes")


def list_bulk_files(cluster: ZonedCluster) -> list[dict[str, Any]]:
    return list(json.loads(cluster.run_command("files", "--json", "--table", "bulk_rows"))["files"])


def span_watermark(run: Run) -> None:
    cluster, row_count = run.cluster, 20_000
    with cluster.connect_postgres(0) as committing, cluster.connect_postgres(1) as aborting:
        for batch, connection in enumerate((committing, aborting)):
            connection.execute("BEGIN")
            connection.execute(BULK_INSERT, (batch, row_count))
        cluster.run_command("tier")
        kill_active_node(run, "transcoder")
        cluster.run_command("tier")
        run.require(count_file_rows(cluster) == 0, "column files have rows of open transactions")
        aborting.execute("ROLLBACK")
        committing.execute("COMMIT")
    cluster.run_command("tier")
    totals = [count_file_rows(cluster), *cluster.query_analytics("SELECT count(*), sum(batch) FROM bulk_rows")]
    run.require(totals == [row_count, row_count, 0], f"file rows, table rows and aborted rows are {totals}")


def load_bulk_rows(run: Run) -> None:
    with run.cluster.connect_postgres() as connection:
        connection.execute(BULK_INSERT, (1, 200_000))


def compact_under_scan(run: Run) -> None:
    cluster = run.cluster
    old_paths = {entry["path"] for entry in list_bulk_files(cluster)}
    with cluster.connect_postgres(1) as reader, cluster.connect_postgres(2) as writer:
        expected_totals = reader.execute("SELECT count(*), sum(id), sum(hashtext(payload)) FROM bulk_rows").fetchone()
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("DECLARE scan NO SCROLL CURSOR FOR SELECT id, hashtext(payload) FROM bulk_rows")
        rows = reader.execute("FETCH 1000 FROM scan").fetchall()
        writer.execute("DELETE FROM bulk_rows WHERE id % 5 < 3")
        cluster.run_command("tier", "--compact")
        kill_nodes(run, (cluster.find_leader("metadata"), "log-0"))
        rows += reader.execute("FETCH ALL FROM scan").fetchall()
    totals = (len(rows), sum(row[0] for row in rows), sum(row[1] for row in rows))
    run.require(totals == expected_totals, f"the scan returned {totals}, expected {expected_totals}")
    replaced_paths = old_paths - {entry["path"] for entry in list_bulk_files(cluster)}
    run.require(bool(replaced_paths), "compaction replaced no file of the scan")
    run.details["replaced_files"] = f"{len(replaced_paths)} of {len(old_paths)}"
