"""Folding, compaction and garbage collection on real processes: failover, object store faults and long scans."""

import json
import os
import random
import statistics
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import psutil
import psycopg
import pytest

from harness import Cluster
from harness.engines import ENGINES
from harness.polling import wait_until
from harness.workload import LoadOptions, PgbenchRun, check_invariants, load_history

FAST_FOLDS = {"settings.fold_interval_ms": 100}
SHORT_RETENTION = {**FAST_FOLDS, "settings.retention_seconds": 1}
SUMMARY_QUERY = "SELECT count(*), count(DISTINCT id), sum(balance), sum(version) FROM accounts"


def create_accounts(cluster: Cluster, row_count: int, payload_hash_count: int = 1) -> None:
    payload = " || ".join(
        f"md5((id * {payload_hash_count}::bigint + {index})::text)" for index in range(payload_hash_count)
    )
    cluster.query("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint, version bigint, payload text)")
    cluster.query(f"INSERT INTO accounts SELECT id, 0, 0, {payload} FROM generate_series(1, {row_count}) AS id")
    cluster.tier()


def list_files(cluster: Cluster, *arguments: object) -> list[dict[str, Any]]:
    files: list[dict[str, Any]] = json.loads(cluster.run_command("files", "--json", *arguments))["files"]
    return files


def count_compactions(cluster: Cluster) -> float:
    return cluster.get_metrics("compactor-0").get("waterline_compactions_total", 0)


class Transfers(threading.Thread):
    """Moves money between random accounts. Each transfer keeps the sum of balances and adds 2 to that of versions."""

    def __init__(self, cluster: Cluster, row_count: int) -> None:
        super().__init__()
        self.cluster, self.row_count = cluster, row_count
        self.commit_count = 0
        self.is_stopping = False
        self.error: Exception | None = None

    def run(self) -> None:
        statement = """UPDATE accounts SET balance = balance + CASE id WHEN %(payer)s THEN -7 ELSE 7 END,
                       version = version + 1 WHERE id IN (%(payer)s, %(payee)s)"""
        try:
            with self.cluster.connect_postgres() as connection:
                while not self.is_stopping:
                    payer, payee = random.sample(range(1, self.row_count + 1), 2)
                    connection.execute(statement, {"payer": payer, "payee": payee})
                    self.commit_count += 1
        except psycopg.Error as error:
            self.error = error


@contextmanager
def run_transfers(cluster: Cluster, row_count: int) -> Iterator[Transfers]:
    """Runs transfers during the block. Afterwards every engine must show each of them exactly once."""
    transfers = Transfers(cluster, row_count)
    transfers.start()
    try:
        yield transfers
    finally:
        transfers.is_stopping = True
        transfers.join()
    assert transfers.error is None
    assert transfers.commit_count > 0
    cluster.tier(evict=True)
    for engine in ENGINES:
        assert cluster.query(SUMMARY_QUERY, engine) == [(row_count, row_count, 0, 2 * transfers.commit_count)], engine


def check_column_files(cluster: Cluster, row_count: int) -> None:
    """Waits for a fold of the newest commit, and checks what a stock engine then reads."""
    cluster.tier()
    assert cluster.query(SUMMARY_QUERY, "duckdb")[0][:3] == (row_count, row_count, 0)


def wait_for_compactions(cluster: Cluster, count: int) -> None:
    expected_count = count_compactions(cluster) + count
    wait_until(lambda: count_compactions(cluster) >= expected_count, f"{count} compactions", timeout_seconds=1800)


def wait_until_only_live_files_remain(cluster: Cluster) -> None:
    def has_no_garbage() -> bool:
        stored_names = {path.name for path in cluster.list_objects("*.parquet")}
        return stored_names == {file["path"].rsplit("/", 1)[1] for file in list_files(cluster)}

    wait_until(has_no_garbage, "garbage collection", timeout_seconds=300)


@pytest.mark.parametrize("role", ["transcoder", "metadata"])
def test_standby_takes_over_from_killed_and_paused_nodes(start_cluster, role):
    cluster = start_cluster({**SHORT_RETENTION, "settings.max_scan_seconds": 3}, transcoders=2, metadata_services=2)
    create_accounts(cluster, 5000)

    def wait_for_progress() -> None:
        commit_lsn = cluster.get_status()["commit_lsn"]
        wait_until(lambda: cluster.get_status()["watermark_lsn"] > commit_lsn, "a fold by the standby")

    with run_transfers(cluster, 5000):
        killed_node = wait_until(lambda: cluster.get_leader(role))
        cluster.kill_node(killed_node)
        wait_for_progress()
        cluster.restart_node(killed_node)

        # The paused node wakes up after the manifest numbers that follow its last one have been collected.
        paused_node = wait_until(lambda: cluster.get_leader(role))
        cluster.pause_node(paused_node)
        wait_for_progress()
        newest_delta = max(path for path in cluster.list_objects() if path.parent.name == "deltas")
        wait_until(lambda: not newest_delta.exists(), "garbage collection")
        cluster.resume_node(paused_node)
        wait_for_progress()
    cluster.run_command("verify")


@pytest.mark.parametrize("action", ["fail", "drop_reply", "apply_late"])
def test_unreliable_puts_change_no_answer(start_cluster, action):
    cluster = start_cluster(FAST_FOLDS)
    create_accounts(cluster, 5000)
    rules = [
        {"action": action, "methods": ["PUT"], "key_contains": prefix, "probability": 0.4, "delay_ms": 300}
        for prefix in ("manifest/", "tables/")
    ]
    with run_transfers(cluster, 5000):
        cluster.set_object_store_faults({"rules": rules})
        for _ in range(3):
            wait_for_compactions(cluster, 1)
            check_column_files(cluster, 5000)
        cluster.set_object_store_faults({})
    cluster.run_command("verify")


@pytest.mark.parametrize("prefix", ["manifest/", "tables/"])
def test_failed_uploads_do_not_advance_the_watermark(start_cluster, prefix):
    cluster = start_cluster(FAST_FOLDS)
    create_accounts(cluster, 5000)
    cluster.set_object_store_faults({"rules": [{"action": "fail", "methods": ["PUT"], "key_contains": prefix}]})
    lsn_before_transfers = cluster.get_current_lsn()
    with run_transfers(cluster, 5000):
        wait_until(lambda: "object store failed" in cluster.run_command("status"), "the cause in the status")
        assert cluster.get_status()["watermark_lsn"] <= lsn_before_transfers + 10
        for node_name in ("transcoder-0", "metadata-0"):
            cluster.kill_node(node_name)
            cluster.restart_node(node_name, is_waiting=False)
        cluster.set_object_store_faults({})
    wait_until(lambda: "healthy" in cluster.run_command("status"), "the problem to clear")


def test_crashes_during_compaction_change_no_answer_and_leave_no_garbage(start_cluster):
    cluster = start_cluster({**SHORT_RETENTION, "settings.max_scan_seconds": 5}, object_store_latency_ms=10)
    create_accounts(cluster, 2000)
    cluster.query("CREATE TABLE dropped AS SELECT generate_series(1, 1000) AS id")
    cluster.tier()
    cluster.query("DROP TABLE dropped")
    with run_transfers(cluster, 2000):
        for node_name in ["compactor-0", "metadata-0", "transcoder-0"] * 3:
            wait_for_compactions(cluster, 1)
            time.sleep(random.random())
            cluster.kill_node(node_name)
            cluster.restart_node(node_name)
            check_column_files(cluster, 2000)
    wait_until_only_live_files_remain(cluster)
    cluster.run_command("verify")


def test_long_scans_survive_compaction_and_collection(start_cluster, is_full_size):
    """F3: each engine reads the first row, then waits until all its files are replaced and garbage is collected."""
    row_count, hash_count, scan_seconds = (20_000_000, 32, 1800) if is_full_size else (400_000, 2, 0)
    max_scan_seconds = scan_seconds + (900 if is_full_size else 60)
    settings = {"settings.max_scan_seconds": max_scan_seconds, "settings.target_file_size": "10GB"}
    cluster = start_cluster({**SHORT_RETENTION, **settings})
    create_accounts(cluster, row_count, hash_count)
    cluster.tier(evict=True)
    scanned_paths = {file["path"] for file in list_files(cluster, "--table", "accounts")}
    scan_query = "SELECT id, balance + version, payload FROM accounts"

    postgres, flight, duckdb = cluster.connect_postgres(1), cluster.connect_query_server(), cluster.connect_duckdb()
    with postgres, postgres.transaction(), flight, flight.cursor() as flight_cursor, duckdb:
        cursors = [postgres.cursor("scan"), flight_cursor, duckdb]
        first_rows = []
        for cursor in cursors:
            cursor.execute(scan_query)
            first_rows.append(cursor.fetchmany(1))
        end_time = time.monotonic() + scan_seconds

        with run_transfers(cluster, row_count):
            wait_for_compactions(cluster, 2)
            time.sleep(max(0, end_time - time.monotonic() - scan_seconds / 2))
        cluster.query("DELETE FROM accounts WHERE id % 5 < 3")
        wait_until(
            lambda: scanned_paths.isdisjoint(file["path"] for file in list_files(cluster)),
            "compaction of the scanned files",
            timeout_seconds=1800,
        )
        # Several times the retention period.
        time.sleep(max(5, end_time - time.monotonic()))

        for cursor, rows in zip(cursors, first_rows, strict=True):
            totals: Counter[str] = Counter()
            while rows:
                totals.update(
                    count=len(rows), ids=sum(row[0] for row in rows), changes=sum(row[1] != 0 for row in rows)
                )
                rows = cursor.fetchmany(20_000)
            assert totals == Counter(count=row_count, ids=row_count * (row_count + 1) // 2, changes=0), cursor
    wait_until_only_live_files_remain(cluster)


def sample_sizes(cluster: Cluster) -> dict[str, int]:
    files = list_files(cluster)
    sizes = {
        "files": len(files),
        # Rewrites span the whole key range, so a cold look-up checks the filter of each.
        "rewrite files of orders": sum(
            file["kind"] == "rewrites" and file["table"].endswith(".orders") for file in files
        ),
        "delete files per data file": max(file["delete_file_count"] for file in files),
        "stored objects": len(cluster.list_objects()),
        "checkpoint KiB": int(cluster.get_metrics("metadata-0").get("waterline_manifest_checkpoint_bytes", 0)) >> 10,
    }
    for node in cluster.get_status()["nodes"]:
        if node["role"] in ("metadata", "transcoder", "compactor"):
            sizes[f"{node['role']} MiB"] = psutil.Process(node["pid"]).memory_info().rss >> 20
    return sizes


def test_counts_level_off_under_steady_load(start_cluster, is_full_size):
    """Folds are 15 times as frequent as by default, so 8 minutes make as many as two hours."""
    duration_seconds = int(os.environ.get("WATERLINE_SOAK_SECONDS", 7200 if is_full_size else 80))
    settings = {"settings.fold_interval_ms": 200, "settings.retention_seconds": 8, "settings.max_scan_seconds": 8}
    cluster = start_cluster({**settings, "transcoder.memory_budget": "512MiB"})
    load_history(cluster, 100_000)
    samples = []
    with PgbenchRun.start(cluster, LoadOptions(100_000, duration_seconds, mix="returns", rate=300)) as run:
        while run.is_running():
            samples.append(sample_sizes(cluster))
            time.sleep(duration_seconds / 100)
        run.wait_for_transactions()
    quarters = [samples[len(samples) * index // 4 : len(samples) * (index + 1) // 4] for index in range(4)]
    medians = {name: [statistics.median(sample[name] for sample in part) for part in quarters] for name in samples[0]}
    print(f"{cluster.get_metrics('transcoder-0')['waterline_fold_seconds_count']:.0f} folds; medians by quarter:")
    print(*(f"{name}: {values}" for name, values in medians.items()), sep="\n")
    # Linear growth would make the last quarter's median 2.3 times the second's. Caches fill up to their budgets.
    counts = {name: values for name, values in medians.items() if not name.endswith("MiB")}
    assert {name: values for name, values in counts.items() if values[3] > 1.5 * values[1] + 8} == {}
    assert max(values[3] for name, values in medians.items() if name.endswith("MiB")) < 512
    cluster.tier()
    check_invariants(cluster, "duckdb")
