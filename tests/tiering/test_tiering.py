"""Folding, compaction and garbage collection on real processes: failover, object store faults and long scans."""

import functools
import json
import os
import random
import statistics
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import psutil
import psycopg
import pytest

from harness import Cluster
from harness.bulk import disable_bulk_loads
from harness.engines import ENGINES
from harness.history import list_files
from harness.polling import wait_until
from harness.workload import LoadOptions, PgbenchRun, check_invariants, load_history

FAST_FOLDS = {"settings.fold_interval_ms": 100}
SHORT_RETENTION = {**FAST_FOLDS, "settings.retention_seconds": 1}
LOAD_CHUNK_ROW_COUNT = 100_000
SCAN_BATCH_ROW_COUNT = 20_000
# In a shorter run, the second quarter is too early for the caches of live data to be full.
MIN_STEADY_MEMORY_SECONDS = 3600
SUMMARY_QUERY = "SELECT count(*), count(DISTINCT id), sum(balance), sum(version) FROM accounts"


def create_accounts(cluster: Cluster, row_count: int, payload_hash_count: int = 1) -> None:
    """Each hash adds 64 incompressible bytes to a row."""
    payload = " || ".join(f"sha512(int8send(id * {payload_hash_count} + {n}))" for n in range(payload_hash_count))
    cluster.query("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint, version bigint, payload bytea)")

    def insert_chunk(first_id: int) -> None:
        ids = f"generate_series({first_id}::bigint, {min(first_id + LOAD_CHUNK_ROW_COUNT - 1, row_count)})"
        cluster.query(f"INSERT INTO accounts SELECT id, 0, 0, {payload} FROM {ids} AS id")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(insert_chunk, range(1, row_count + 1, LOAD_CHUNK_ROW_COUNT)))
    cluster.tier()


class Transfers(threading.Thread):
    """Moves money between random accounts. Each transfer keeps the sum of balances and adds 2 to that of versions."""

    def __init__(self, cluster: Cluster, account_ids: range) -> None:
        super().__init__()
        self.cluster, self.account_ids = cluster, account_ids
        self.commit_count = 0
        self.is_stopping = False
        self.error: Exception | None = None

    def run(self) -> None:
        statement = """UPDATE accounts SET balance = balance + CASE id WHEN %(payer)s THEN -7 ELSE 7 END,
                       version = version + 1 WHERE id IN (%(payer)s, %(payee)s)"""
        try:
            with self.cluster.connect_postgres() as connection:
                while not self.is_stopping:
                    payer, payee = random.sample(self.account_ids, 2)
                    connection.execute(statement, {"payer": payer, "payee": payee})
                    self.commit_count += 1
        except psycopg.Error as error:
            self.error = error


@contextmanager
def run_transfers(cluster: Cluster, row_count: int, account_ids: range | None = None) -> Iterator[Transfers]:
    """Runs transfers during the block. Afterwards every engine must show each of them exactly once."""
    transfers = Transfers(cluster, account_ids or range(1, row_count + 1))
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
    expected_count = cluster.count_compactions() + count
    wait_until(lambda: cluster.count_compactions() >= expected_count, f"{count} compactions", timeout_seconds=1800)


def wait_until_only_live_files_remain(cluster: Cluster, timeout_seconds: int = 300) -> None:
    def has_no_garbage() -> bool:
        stored_names = {path.name for path in cluster.list_objects("*.parquet")}
        return stored_names == {file["path"].rsplit("/", 1)[1] for file in list_files(cluster)}

    wait_until(has_no_garbage, "garbage collection", timeout_seconds=timeout_seconds)


@pytest.mark.parametrize("role", ["transcoder", "metadata"])
def test_standby_takes_over_from_killed_and_paused_nodes(start_cluster, role):
    cluster = start_cluster({**SHORT_RETENTION, "settings.max_scan_seconds": 3}, transcoders=2, metadata_services=2)
    create_accounts(cluster, 5000)

    def wait_for_progress() -> None:
        commit_lsn = cluster.get_commit_lsn()
        wait_until(lambda: (cluster.get_status()["watermark_lsn"] or 0) > commit_lsn, "a fold by the standby")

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


def hold_next_request(cluster: Cluster, action: str, method: str, key: str) -> None:
    rule = {"action": action, "methods": [method], "key_contains": key, "count": 1, "delay_ms": 600_000}
    cluster.set_object_store_faults({"rules": [rule]})


def is_request_held(cluster: Cluster) -> bool:
    return bool(json.loads(cluster.send_object_store_request("/_faults"))["rules"][0]["count"] == 0)


def interrupt_compaction(cluster: Cluster, node_name: str, action: str, method: str, key: str) -> bool:
    """Kills a node during a request of a compaction. Returns false if the job had no need for that request."""
    cluster.run_command("tier", "--compact")
    cluster.kill_node("compactor-0")
    cluster.query("DROP TABLE IF EXISTS accounts")
    create_accounts(cluster, 50_000)
    [input_path] = [file["path"] for file in list_files(cluster, "--table", "accounts")]
    table_prefix = input_path.rsplit("/", 2)[0]
    cluster.query("DELETE FROM accounts WHERE id % 5 < 3")
    cluster.tier()
    # Rows are deleted from the input while the job runs, so it has deletes to carry.
    hold_next_request(cluster, "hang", "PUT", f"{table_prefix}/data/")
    cluster.restart_node("compactor-0")
    wait_until(lambda: is_request_held(cluster), "the output of the compaction")
    with run_transfers(cluster, 20_000, range(4, 50_000, 5)) as transfers:
        wait_until(lambda: transfers.commit_count > 0, "a transfer")
        cluster.tier()
        hold_next_request(cluster, action, method, key.format(table_prefix))

        def has_skipped_request() -> bool:
            return key == "{}/deletes/" and input_path not in (file["path"] for file in list_files(cluster))

        wait_until(lambda: is_request_held(cluster) or has_skipped_request(), f"{method} {key}")
        is_interrupted = is_request_held(cluster)
        cluster.kill_node(node_name)
        cluster.set_object_store_faults({})
        assert cluster.query(SUMMARY_QUERY, "query-server")[0][:3] == (20_000, 20_000, 0)
        cluster.restart_node(node_name)
    return is_interrupted


@pytest.mark.parametrize("node_name", ["compactor-0", "metadata-0"])
@pytest.mark.parametrize("action", ["hang", "delay_reply"], ids=["before", "after"])
def test_kill_at_each_write_of_a_compaction_changes_no_answer(start_cluster, node_name, action):
    settings = {"settings.fold_interval_ms": 3_600_000, "settings.retention_seconds": 1, "settings.max_scan_seconds": 5}
    cluster = start_cluster(settings)
    requests = [("PUT", "{}/data/"), ("PUT", "{}/deletes/"), ("PUT", "manifest/deltas/")]
    if node_name == "metadata-0":
        # The steps of garbage collection. The POST is a batch of deletes.
        requests += [("PUT", "manifest/checkpoints/"), ("POST", "")]
    for method, key in requests:
        wait_until(functools.partial(interrupt_compaction, cluster, node_name, action, method, key), key, 600)
    # The inputs of a compaction become garbage with the next fold.
    cluster.stop()
    cluster.start(FAST_FOLDS)
    cluster.run_command("tier", "--compact")
    wait_until_only_live_files_remain(cluster)
    cluster.run_command("verify")


def read_scans(cursors: list[Any], row_count: int, scan_seconds: int, is_replaced: threading.Event) -> None:
    """Reads each cursor at an even pace and checks it. The second half is read only once `is_replaced` is set."""
    totals: list[Counter[str]] = [Counter() for _ in cursors]
    batch_count = row_count // SCAN_BATCH_ROW_COUNT + 1
    start_time = time.monotonic()
    for index in range(batch_count):
        if index == batch_count // 2 or scan_seconds == 0:
            assert is_replaced.wait(1800)
        time.sleep(max(0, start_time + scan_seconds * (index + 1) / batch_count - time.monotonic()))
        for cursor, total in zip(cursors, totals, strict=True):
            rows = cursor.fetchmany(SCAN_BATCH_ROW_COUNT)
            total.update(count=len(rows), ids=sum(row[0] for row in rows), changes=sum(row[1] for row in rows))
    assert totals == [Counter(count=row_count, ids=row_count * (row_count + 1) // 2, changes=0)] * len(cursors)


def test_long_scans_survive_compaction_and_collection(start_cluster, is_full_size):
    """F3: each engine scans files that are updated, replaced by compaction and past retention before it finishes."""
    row_count, hash_count, scan_seconds = (19_500_000, 8, 1800) if is_full_size else (400_000, 1, 0)
    max_scan_seconds = scan_seconds + (300 if is_full_size else 60)
    settings = {"settings.max_scan_seconds": max_scan_seconds, "settings.target_file_size": "1GiB"}
    cluster = start_cluster({**SHORT_RETENTION, **settings, "pageserver.disk_budget": "1GiB"})
    create_accounts(cluster, row_count, hash_count)
    if is_full_size:
        # Files that were written for a tenth of the target are in one size tier, so a single job merges them.
        cluster.run_command("tier", "--compact")
        cluster.stop()
        cluster.start({"settings.target_file_size": "10GiB"})
    cluster.run_command("tier", "--compact", "--evict")
    scanned_files = {file["path"]: file["size_bytes"] for file in list_files(cluster, "--table", "accounts")}
    print(time.strftime("%T"), "scanning files of", sorted(scanned_files.values()), "bytes", flush=True)
    assert not is_full_size or max(scanned_files.values()) > 9e9

    postgres, flight, duckdb = cluster.connect_postgres(1), cluster.connect_query_server(), cluster.connect_duckdb()
    with postgres, postgres.transaction(), flight, flight.cursor() as flight_cursor, duckdb:
        cursors = [postgres.cursor("scan"), flight_cursor, duckdb]
        duckdb.execute("SET enable_external_file_cache = false")
        for cursor in cursors:
            cursor.execute("SELECT id, abs(balance) + version, payload FROM accounts")
        is_replaced = threading.Event()
        with ThreadPoolExecutor(1) as executor:
            scans = executor.submit(read_scans, cursors, row_count, scan_seconds, is_replaced)
            # Compaction rewrites a file once a tenth of its rows are deleted, or half in its first minute.
            deleted_fifths = 1 if is_full_size else 3
            cluster.query(f"DELETE FROM accounts WHERE id % 5 BETWEEN 1 AND {deleted_fifths}")
            with run_transfers(cluster, row_count - row_count // 5 * deleted_fifths, range(5, row_count + 1, 5)):
                wait_until(
                    lambda: scanned_files.keys().isdisjoint(file["path"] for file in list_files(cluster)),
                    "compaction of the scanned files",
                    timeout_seconds=1800,
                )
                print(time.strftime("%T"), "the scanned files are replaced", flush=True)
                # Several times the retention period.
                time.sleep(5)
                is_replaced.set()
                scans.result()
                print(time.strftime("%T"), "the scans are exact", flush=True)
    wait_until_only_live_files_remain(cluster, timeout_seconds=max_scan_seconds + 300)


def sample_sizes(cluster: Cluster) -> dict[str, float]:
    files = list_files(cluster)
    sizes: dict[str, float] = {
        "data MB": sum(file["size_bytes"] for file in files) // 1_000_000,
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
        if node["role"] in ("metadata", "transcoder", "compactor", "pageserver", "log"):
            sizes |= {f"{node['name']} {name}": size for name, size in sample_memory(cluster, node).items()}
    return sizes


def sample_memory(cluster: Cluster, node: dict[str, Any]) -> dict[str, float]:
    """Anonymous memory is the resident memory without the program's code. The cache is that of column files."""
    memory, metrics = psutil.Process(node["pid"]).memory_info(), cluster.get_metrics(node["name"])
    sizes: dict[str, float] = {"resident MiB": memory.rss >> 20, "anonymous MiB": (memory.rss - memory.shared) >> 20}
    if node["role"] in ("transcoder", "compactor", "pageserver"):
        sizes["cache MiB"] = int(metrics.get("waterline_column_cache_bytes", 0)) >> 20
        sizes["cache entries"] = metrics.get("waterline_column_cache_entries", 0)
    if node["role"] == "pageserver":
        for name in ("memory_table", "page_cache", "index", "disk", "resident"):
            sizes[f"{name}_bytes MiB"] = round(metrics[f"waterline_pageserver_{name}_bytes"] / 2**20, 1)
        sizes["threads"] = psutil.Process(node["pid"]).num_threads()
        sizes["layers"] = metrics["waterline_pageserver_layers"]
        sizes["evictions"] = metrics.get("waterline_pageserver_evicted_layers_total", 0)
    return sizes


def sum_page_server_metrics(cluster: Cluster, names: tuple[str, ...]) -> list[float]:
    metrics = [cluster.get_metrics(node_name) for node_name in cluster.get_node_names("pageserver")]
    return [sum(values.get(name, 0) for values in metrics) for name in names]


def sample_background_gets(cluster: Cluster) -> tuple[float, float]:
    """Returns the page servers' GETs outside of look-ups, and the number of folds, whose files they prefetch."""
    names = "waterline_column_get_seconds_count", "waterline_pageserver_cold_gets_total"
    get_count, cold_get_count = sum_page_server_metrics(cluster, names)
    return get_count - cold_get_count, cluster.get_metrics("transcoder-0").get("waterline_fold_seconds_count", 0)


def sample_look_up_cost(cluster: Cluster, order_count: int, should_evict: bool) -> dict[str, float]:
    """Reads random orders, just after every cached row and page is dropped if `should_evict` is set."""
    names = "waterline_pageserver_cold_gets_total", "waterline_pageserver_cold_keys_total"
    latencies = []
    with cluster.connect_postgres() as connection:
        cluster.tier(evict=should_evict)
        old_counts = sum_page_server_metrics(cluster, names)
        for order_id in random.sample(range(1, order_count + 1), 20):
            start_time = time.monotonic()
            assert connection.execute("SELECT * FROM orders WHERE order_id = %s", [order_id]).rowcount == 1
            latencies.append(time.monotonic() - start_time)
    new_counts = sum_page_server_metrics(cluster, names)
    get_count, key_count = (new - old for new, old in zip(new_counts, old_counts, strict=True))
    return {
        "cold keys": key_count,
        "GETs per cold key": round(get_count / max(1, key_count), 1),
        "look-up ms": round(statistics.median(latencies) * 1000, 1),
    }


@pytest.mark.parametrize("eviction", ["by_command", "by_budget"])
def test_counts_level_off_under_steady_load(start_cluster, is_full_size, eviction):
    """Folds are 15 times as frequent as by default, so 8 minutes make as many as two hours.

    Either each sample evicts everything, or the page servers' disks are so small that they evict layer after layer.
    """
    duration_seconds = int(os.environ.get("WATERLINE_SOAK_SECONDS", 7200 if is_full_size else 80))
    order_count, retention_seconds = (500_000, 60) if is_full_size else (100_000, 8)
    retention = {f"settings.{name}_seconds": retention_seconds for name in ("retention", "max_scan")}
    budgets = {f"{role}.memory_budget": "512MiB" for role in ("transcoder", "pageserver")}
    if eviction == "by_budget":
        budgets["pageserver.disk_budget"] = "64MiB" if is_full_size else "16MiB"
    cluster = start_cluster({"settings.fold_interval_ms": 200, **retention, **budgets})
    disable_bulk_loads(cluster)
    load_history(cluster, order_count)
    samples = []
    old_get_count, old_fold_count = sample_background_gets(cluster)
    with PgbenchRun.start(cluster, LoadOptions(order_count, duration_seconds, mix="returns", rate=300)) as run:
        while run.is_running():
            samples.append(sample_sizes(cluster) | sample_look_up_cost(cluster, order_count, eviction == "by_command"))
            get_count, fold_count = sample_background_gets(cluster)
            samples[-1]["other GETs per fold"] = round(
                (get_count - old_get_count) / max(1, fold_count - old_fold_count), 1
            )
            old_get_count, old_fold_count = get_count, fold_count
            print(time.strftime("%T"), json.dumps(samples[-1]), flush=True)
            time.sleep(duration_seconds / 100)
        run.wait_for_transactions()
    quarters = [samples[len(samples) * index // 4 : len(samples) * (index + 1) // 4] for index in range(4)]
    medians = {name: [statistics.median(sample[name] for sample in part) for part in quarters] for name in samples[0]}
    print(f"{cluster.get_metrics('transcoder-0')['waterline_fold_seconds_count']:.0f} folds; medians by quarter:")
    print(*(f"{name}: {values}" for name, values in medians.items()), sep="\n")
    if eviction == "by_budget":
        counts = {name: samples[-1][name] - samples[0][name] for name in samples[0] if name.endswith("evictions")}
        print(f"evictions under load: {counts}")
        assert min(counts.values()) >= (50 if duration_seconds >= MIN_STEADY_MEMORY_SECONDS else 1)

    def find_growth(suffixes: tuple[str, ...], factor: float, slack: int) -> dict[str, list[float]]:
        selected = ((name, values) for name, values in medians.items() if name.endswith(suffixes))
        return {name: values for name, values in selected if values[3] > factor * values[1] + slack}

    # Linear growth would make the last quarter's median 2.3 times the second's.
    assert find_growth(("files", "of orders", "per data file", "objects", "KiB", "per fold"), 1.5, 8) == {}
    # In a short run by budget, no order is evicted until late.
    assert eviction == "by_budget" or medians["GETs per cold key"][1] > 0
    assert find_growth(("per cold key",), 1.5, 8) == {}
    assert max(values[3] for name, values in medians.items() if name.endswith("resident MiB")) < 512
    if duration_seconds >= MIN_STEADY_MEMORY_SECONDS:
        assert find_growth(("anonymous MiB",), 1.05, 8) == {}
    cluster.tier()
    check_invariants(cluster, "duckdb")


def test_cold_reads_outlast_throttling(cluster: Cluster, external_store) -> None:
    if external_store:
        pytest.skip("injects faults into the local object store")
    cluster.query("CREATE TABLE throttled (id int PRIMARY KEY); INSERT INTO throttled VALUES (1)")
    cluster.tier(evict=True)
    [file] = list_files(cluster, "--table", "throttled")
    rule = {"action": "fail", "methods": ["GET"], "key_contains": file["path"], "count": 14}
    cluster.set_object_store_faults({"rules": [rule]})
    assert cluster.query("SELECT id FROM throttled WHERE id = 1") == [(1,)]


@pytest.mark.parametrize("condition", ["id = 5", "id > 899"])
def test_cold_partitions_are_read_concurrently(cluster: Cluster, external_store, condition: str) -> None:
    """The read of the third partition hangs, so only a prefetch can reach the later ones."""
    if external_store:
        pytest.skip("injects faults into the local object store")
    partitions = (
        f"CREATE TABLE visits_{day} PARTITION OF visits (PRIMARY KEY (id)) FOR VALUES IN ({day}) "
        "WITH (autovacuum_enabled = off);"
        for day in range(12)
    )
    cluster.query(
        f"""CREATE TABLE visits (id int, day int) PARTITION BY LIST (day); {"".join(partitions)}
        INSERT INTO visits SELECT id, day FROM generate_series(1, 900) AS id, generate_series(0, 11) AS day"""
    )
    cluster.tier(evict=True)
    [file] = list_files(cluster, "--table", "visits_2")
    cluster.set_object_store_faults({"rules": [{"action": "hang", "key_contains": file["path"]}]})

    def count_reads() -> float:
        nodes = cluster.get_node_names("compute", "pageserver")
        return sum(cluster.get_metrics(node).get("waterline_column_get_seconds_count", 0) for node in nodes)

    initial_count = count_reads()
    with ThreadPoolExecutor(1) as executor, cluster.connect_postgres() as connection:
        connection.execute("SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0")
        query = executor.submit(connection.execute, f"SELECT count(*) FROM visits WHERE {condition}")
        try:
            wait_until(lambda: count_reads() >= initial_count + 11 or query.done(), "the prefetches")
            assert not query.done()
        finally:
            cluster.set_object_store_faults({})
        assert query.result().fetchall() == [(12,)]
