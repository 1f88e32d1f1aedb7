"""Tiering falls behind or stops (F1, P5): writes slow down, then fail with a cause, and nothing is lost."""

import itertools
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import duckdb
import psycopg
import pytest

from harness import ENGINES, wait_until

MIB = 1 << 20
DISK_BUDGET_BYTES = 32 * MIB
TRANSCODER_BUDGET_BYTES = 64 * MIB
MAX_STALENESS_SECONDS = 5
SETTINGS = {
    "log.disk_budget": DISK_BUDGET_BYTES,
    "pageserver.disk_budget": DISK_BUDGET_BYTES,
    "settings.fold_interval_ms": 500,
    "settings.max_staleness_seconds": MAX_STALENESS_SECONDS,
}
OUTAGE = {"rules": [{"action": "fail"}]}
PAYLOAD_BYTES = 16 * 1024
WRITER_COUNT = 8


class Writers:
    """Inserts incompressible rows as fast as the cluster accepts them."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.ids = itertools.count(1)
        self.acknowledged_ids, self.unknown_ids, self.refusals = [], [], []
        self.stop_event = threading.Event()

    def run_writer(self, compute_index):
        with self.cluster.connect_postgres(compute_index) as connection:
            while not self.stop_event.is_set():
                row_id = next(self.ids)
                try:
                    connection.execute("INSERT INTO events VALUES (%s, %b)", [row_id, os.urandom(PAYLOAD_BYTES)])
                    self.acknowledged_ids.append(row_id)
                except psycopg.errors.DiskFull as error:
                    self.refusals.append(str(error))
                    time.sleep(0.05)
                except psycopg.errors.TransactionResolutionUnknown:
                    self.unknown_ids.append(row_id)
                except psycopg.errors.SerializationFailure:
                    pass

    def wait_for_bytes(self, byte_count):
        expected_count = len(self.acknowledged_ids) + byte_count // PAYLOAD_BYTES
        wait_until(lambda: len(self.acknowledged_ids) >= expected_count, f"{byte_count} bytes of commits", 300)

    def wait_for_refusal(self):
        old_count = len(self.refusals)
        wait_until(lambda: len(self.refusals) > old_count, "SQLSTATE 53100", 300)
        return self.refusals[-1]

    def check_rows(self):
        self.cluster.tier(evict=True)
        for engine in ENGINES:
            ids = [row[0] for row in self.cluster.query("SELECT id FROM events WHERE id > 0 ORDER BY id", engine)]
            assert [row_id for row_id in ids if row_id not in self.unknown_ids] == sorted(self.acknowledged_ids)


def measure_directory(directory):
    byte_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError):
                byte_count += os.stat(os.path.join(parent, name)).st_blocks * 512
    return byte_count


def sample_peak_disk_use(cluster, stop_event):
    peak_bytes = dict.fromkeys(cluster.get_node_names("log", "pageserver"), 0)
    while not stop_event.wait(0.05):
        for name in peak_bytes:
            peak_bytes[name] = max(peak_bytes[name], measure_directory(cluster.directory / name))
    return peak_bytes


@contextmanager
def run_writers(cluster):
    """Afterwards checks that no disk passed its budget, and that exactly the acknowledged rows exist."""
    writers = Writers(cluster)
    with ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
        sampler = executor.submit(sample_peak_disk_use, cluster, writers.stop_event)
        futures = [executor.submit(writers.run_writer, index % 2) for index in range(WRITER_COUNT)]
        try:
            yield writers
        finally:
            writers.stop_event.set()
            for future in futures:
                future.result()
    for name, used_bytes in sampler.result().items():
        assert used_bytes <= cluster.get_node_config(name)["disk_budget"], name
    writers.check_rows()


def create_events_table(cluster):
    cluster.query("CREATE TABLE events (id bigint PRIMARY KEY, payload bytea NOT NULL)")
    cluster.query("INSERT INTO events SELECT id, 'old' FROM generate_series(-1000, 0) AS id")
    cluster.tier(evict=True)


def is_catalog_refusing(cluster):
    try:
        cluster.query("SELECT count(*) FROM events", "duckdb")
    except duckdb.Error:
        return True
    return False


def test_stopped_transcoder_causes_refusal_and_then_recovery(start_cluster):
    cluster = start_cluster(SETTINGS)
    create_events_table(cluster)
    with run_writers(cluster) as writers:
        writers.wait_for_bytes(2 * DISK_BUDGET_BYTES)
        cluster.kill_node("transcoder-0")
        stop_time = time.monotonic()
        message = writers.wait_for_refusal()
        assert "disk budget" in message
        assert "transcoder" in message

        for engine in ("postgres", "query-server"):
            acknowledged_count = len(writers.acknowledged_ids)
            assert cluster.query("SELECT count(*) FROM events WHERE id > 0", engine)[0][0] >= acknowledged_count
        time.sleep(max(0, stop_time + MAX_STALENESS_SECONDS + 1 - time.monotonic()))
        assert is_catalog_refusing(cluster)
        assert any("transcoder" in problem for problem in cluster.get_status()["problems"])

        cluster.restart_node("transcoder-0")
        writers.wait_for_bytes(2 * DISK_BUDGET_BYTES)
        wait_until(lambda: not is_catalog_refusing(cluster), "the catalog to serve")


def test_slow_transcoder_slows_writes_to_the_rate_of_folding(start_cluster):
    cluster = start_cluster(SETTINGS)
    create_events_table(cluster)
    cluster.set_object_store_faults({"rules": [{"action": "delay_reply", "methods": ["PUT"], "delay_ms": 1500}]})
    with run_writers(cluster) as writers:
        # Several budgets' worth of rows fit only if the writers wait for the folds.
        writers.wait_for_bytes(4 * DISK_BUDGET_BYTES)
        cluster.set_object_store_faults({})


def measure_staging_files(pid):
    """Staging files have no name, so only the process's descriptors lead to them."""
    byte_count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size if str(path.readlink()).endswith("(deleted)") else 0
    return byte_count


def test_transcoder_keeps_its_disk_budget(start_cluster):
    cluster = start_cluster({"transcoder.disk_budget": TRANSCODER_BUDGET_BYTES})
    create_events_table(cluster)
    insert = "INSERT INTO events SELECT id, repeat('x', 1000)::bytea FROM generate_series({} + 1, {}) AS id"
    with pytest.raises(psycopg.errors.DiskFull, match="transcoder"):
        cluster.query(insert.format(0, 70_000))

    # The transcoder returns to a backlog of three times its budget.
    cluster.pause_node("transcoder-0")
    for start in range(0, 200_000, 20_000):
        cluster.query(insert.format(start, start + 20_000))
    pid = next(node["pid"] for node in cluster.get_status()["nodes"] if node["name"] == "transcoder-0")
    cluster.resume_node("transcoder-0")
    with ThreadPoolExecutor(1) as executor:
        tiering, peak_bytes = executor.submit(cluster.tier), 0
        while not tiering.done():
            peak_bytes = max(peak_bytes, measure_staging_files(pid))
            time.sleep(0.005)
        tiering.result()
    assert 0 < peak_bytes <= TRANSCODER_BUDGET_BYTES
    assert cluster.query("SELECT count(*) FROM events WHERE id > 0", "duckdb") == [(200_000,)]


def test_object_store_outage_stops_only_what_needs_it(start_cluster, is_full_size):
    outage_seconds = 1800 if is_full_size else 0
    cluster = start_cluster(SETTINGS)
    create_events_table(cluster)
    cluster.query("CREATE TABLE counters (id integer PRIMARY KEY, value bigint)")
    # These rows are in the shards of every page server.
    cluster.query("INSERT INTO counters SELECT id, 0 FROM generate_series(1, 300) AS id")
    cluster.query("INSERT INTO events VALUES (-2000, 'hot')")
    cluster.set_object_store_faults(OUTAGE)
    end_time = time.monotonic() + outage_seconds

    def check_hot_and_cold_reads():
        for compute_index in range(2):
            assert cluster.query("SELECT payload FROM events WHERE id = -2000", "postgres", compute_index) == [
                (b"hot",)
            ]
        start_time = time.monotonic()
        with pytest.raises(psycopg.errors.IoError, match=r"(?i)object stor"):
            cluster.query("SELECT payload FROM events WHERE id = -500")
        assert time.monotonic() - start_time < 30

    def increment_counters():
        return cluster.query("UPDATE counters SET value = value + 1 RETURNING value")

    check_hot_and_cold_reads()
    for value, node_name in enumerate([wait_until(cluster.get_leader, "a log leader"), "pageserver-0"], start=1):
        cluster.kill_node(node_name)
        assert wait_until(increment_counters, ignored_errors=(psycopg.errors.SerializationFailure,)) == [(value,)] * 300
        cluster.restart_node(node_name, is_waiting=node_name.startswith("log"))

    with run_writers(cluster) as writers:
        writers.wait_for_bytes(DISK_BUDGET_BYTES // 8)
        assert "object stor" in writers.wait_for_refusal().lower()
        check_hot_and_cold_reads()
        while time.monotonic() < end_time:
            check_hot_and_cold_reads()
        cluster.set_object_store_faults({})
        writers.wait_for_bytes(2 * DISK_BUDGET_BYTES)
    assert cluster.query("SELECT payload FROM events WHERE id = -500") == [(b"old",)]
    wait_until(lambda: all(node["state"] == "running" for node in cluster.get_status()["nodes"]), "pageserver-0")


@pytest.mark.parametrize("role", ["log", "pageserver"])
def test_full_file_system_loses_nothing(start_cluster, role):
    """The file systems are far smaller than the budgets, so the nodes get ENOSPC."""
    cluster = start_cluster(
        {
            "log.disk_budget": 16 * 1024 * MIB,
            "pageserver.disk_budget": 16 * 1024 * MIB,
            "pageserver.memory_budget": 256 * MIB,
            "settings.retry_timeout_ms": 5000,
        }
    )
    cluster.stop()
    directories = [cluster.directory / name for name in cluster.get_node_names(role)]
    with ExitStack() as stack:
        for name in cluster.get_node_names():
            cluster.delete_node_data(name)
        for directory in directories:
            directory.mkdir()
            if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", directory]).returncode != 0:
                pytest.skip("mounting a tmpfs is not permitted")
            stack.callback(subprocess.run, ["umount", directory], check=True)
        stack.callback(cluster.stop)
        cluster.start()
        create_events_table(cluster)
        cluster.kill_node("transcoder-0")
        with run_writers(cluster) as writers:
            writers.wait_for_refusal()
            cluster.restart_node("transcoder-0")
            writers.wait_for_bytes(100 * MIB)
