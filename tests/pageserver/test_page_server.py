"""Page servers under disk pressure, damage, outages and failover."""

import functools
import hashlib
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.live_files import get_directory_size
from harness.workload import LoadOptions, PgbenchRun, check_invariants, load_history

MIB = 1024 * 1024
FAST_FOLDS = {"settings.fold_interval_ms": 200}
NO_AUTOMATIC_RESIDENCY = {"settings.max_resident_table_rows": 0}
OUTAGE = {"rules": [{"action": "fail"}]}
# Enough keys that each of two page servers owns some.
SPREAD_ID_COUNT = 40


@pytest.fixture
def start_replica_pair(start_cluster):
    """Starts clusters with two page servers, so that each has every shard."""
    return lambda settings: start_cluster(settings, page_servers=2)


def create_items(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE items (id bigint PRIMARY KEY, quantity integer NOT NULL, payload text NOT NULL)")


def insert_items(cluster: Cluster, ids: range) -> None:
    """Inserts rows of about 300 bytes that do not compress."""
    payload = " || ".join(f"md5((id + {index * 10**9})::text)" for index in range(9))
    cluster.query(f"INSERT INTO items SELECT id, 0, {payload} FROM generate_series({ids.start}, {ids.stop - 1}) AS id")


def insert_items_when_admitted(cluster: Cluster, ids: range) -> None:
    def try_insert() -> bool:
        insert_items(cluster, ids)
        return True

    wait_until(try_insert, "the log to admit an insert", ignored_errors=(psycopg.errors.DiskFull,))


def check_items(cluster: Cluster, ids: range) -> None:
    with cluster.connect_postgres() as connection:
        for item_id in ids:
            parts = (hashlib.md5(str(item_id + index * 10**9).encode()).hexdigest() for index in range(9))
            rows = connection.execute("SELECT payload FROM items WHERE id = %s", [item_id]).fetchall()
            assert rows == [("".join(parts),)]


def get_metric(cluster: Cluster, name: str) -> list[float]:
    """Returns the value on each page server."""
    return [cluster.get_metrics(node).get(name, 0) for node in cluster.get_node_names("pageserver")]


def get_layer_bytes(cluster: Cluster, node_name: str) -> int:
    return get_directory_size(cluster.directory / node_name / "layers")


def test_eviction_keeps_the_disk_budget(start_replica_pair):
    cluster = start_replica_pair(FAST_FOLDS | {"pageserver.disk_budget": "16MiB"})
    create_items(cluster)
    for start in range(0, 150_000, 3000):
        insert_items(cluster, range(start, start + 3000))
        assert get_layer_bytes(cluster, "pageserver-0") <= 16 * MIB

    assert min(get_metric(cluster, "waterline_pageserver_evicted_lsn")) > 0
    check_items(cluster, range(0, 150_000, 499))
    assert cluster.query("SELECT count(*) FROM items") == [(150_000,)]


def test_transaction_larger_than_the_disk_budget_commits(start_replica_pair):
    cluster = start_replica_pair(FAST_FOLDS | {"pageserver.disk_budget": "16MiB"})
    create_items(cluster)
    insert_items(cluster, range(100_000))

    check_items(cluster, range(0, 100_000, 499))
    for name in cluster.get_node_names("pageserver"):
        wait_until(lambda name=name: "cannot store a large transaction" in cluster.read_log(name), f"replay on {name}")


def test_owner_with_stalled_replay_loses_its_locks(start_replica_pair):
    cluster = start_replica_pair(FAST_FOLDS | {"pageserver-0.disk_budget": "16MiB"})
    create_items(cluster)
    cluster.pause_node("transcoder-0")
    # pageserver-0 cannot store these rows, so their table waits for the transcoder there while its heartbeats continue.
    insert_items(cluster, range(100_000))
    update = f"UPDATE items SET quantity = 1 WHERE id < {SPREAD_ID_COUNT} RETURNING quantity"
    rows = wait_until(lambda: cluster.query(update), ignored_errors=(psycopg.errors.SerializationFailure,))

    assert rows == [(1,)] * SPREAD_ID_COUNT
    stalled_lsn, current_lsn = get_metric(cluster, "waterline_pageserver_applied_lsn")
    assert stalled_lsn < current_lsn
    cluster.resume_node("transcoder-0")


def test_page_server_without_a_usable_disk_serves_from_memory(start_replica_pair):
    cluster = start_replica_pair(FAST_FOLDS | {"pageserver.memory_budget": "128MiB"})
    create_items(cluster)
    layer_directory = cluster.directory / "pageserver-0/layers"
    layer_directory.rename(layer_directory.with_suffix(".removed"))
    cluster.pause_node("transcoder-0")
    with pytest.raises(psycopg.errors.DiskFull, match="pageserver-0"):
        for start in range(0, 60_000, 100):
            insert_items(cluster, range(start, start + 100))
    assert start > 0
    assert "cannot flush a memory table" in cluster.read_log("pageserver-0")
    assert cluster.query("SELECT count(*) FROM items") == [(start,)]
    check_items(cluster, range(0, start, 199))

    # Rows that total several times the memory tables pass through without a disk, once they can be tiered.
    cluster.resume_node("transcoder-0")
    for first_id in range(start, 120_000, 3000):
        insert_items_when_admitted(cluster, range(first_id, first_id + 3000))
    # Only the server without a disk is left to answer.
    cluster.kill_node("pageserver-1")
    check_items(cluster, range(0, 120_000, 499))
    assert cluster.query("SELECT count(*) FROM items") == [(first_id + 3000,)]
    cluster.restart_node("pageserver-1")

    layer_directory.mkdir()
    wait_until(lambda: get_metric(cluster, "waterline_pageserver_unflushed_bytes")[0] == 0, "the flush")
    # These rows exceed two memory tables. Replay and flushing follow the commit asynchronously.
    for first_id in range(200_000, 230_000, 3000):
        insert_items(cluster, range(first_id, first_id + 3000))
    wait_until(lambda: get_layer_bytes(cluster, "pageserver-0") > 0, "a layer file")


def test_corrupt_pages_on_both_replicas_are_repaired(start_replica_pair):
    cluster = start_replica_pair(FAST_FOLDS)
    create_items(cluster)
    insert_items(cluster, range(20_000))
    cluster.tier()
    commit_lsn = cluster.get_commit_lsn()
    wait_until(lambda: min(get_metric(cluster, "waterline_pageserver_applied_lsn")) >= commit_lsn, "both layer files")
    for path in cluster.directory.glob("pageserver-*/layers/*"):
        # A running page server renames and deletes files.
        with suppress(FileNotFoundError), path.open("r+b") as file:
            for offset in range(100, path.stat().st_size, 4000):
                file.seek(offset)
                file.write(b"corrupt")

    check_items(cluster, range(0, 20_000, 97))
    assert min(get_metric(cluster, "waterline_pageserver_damaged_layers_total")) > 0


def test_object_store_outage_fails_only_cold_reads(start_replica_pair):
    cluster = start_replica_pair(FAST_FOLDS | NO_AUTOMATIC_RESIDENCY)
    create_items(cluster)
    # The gap stands for the unused part of a cached id range.
    insert_items(cluster, range(10_000))
    insert_items(cluster, range(12_000, 12_100))
    cluster.tier(evict=True)
    insert_items(cluster, range(20_000, 20_100))
    with cluster.connect_postgres() as connection:
        connection.execute("SELECT * FROM items WHERE id = 20000")
        cluster.set_object_store_faults(OUTAGE)

        with pytest.raises(psycopg.errors.IoError, match="object store"):
            connection.execute("UPDATE items SET quantity = 1 WHERE id = 5")
        insert_items(cluster, range(10_000, 12_000))
        cluster.kill_node("pageserver-0")
        check_items(cluster, range(20_000, 20_100))
        insert_items(cluster, range(30_000, 30_100))

        cluster.set_object_store_faults({})
        assert connection.execute("UPDATE items SET quantity = 1 WHERE id = 5").rowcount == 1


def test_inserts_do_not_wait_for_the_output_of_a_compaction(start_replica_pair):
    cluster = start_replica_pair(FAST_FOLDS | NO_AUTOMATIC_RESIDENCY)
    create_items(cluster)
    cluster.kill_node("compactor-0")
    for start in range(0, 40_000, 2000):
        insert_items(cluster, range(start, start + 100))
        cluster.tier()
    cluster.tier(evict=True)
    page_servers = cluster.get_node_names("pageserver")
    with cluster.connect_postgres() as connection:
        connection.execute("INSERT INTO items VALUES (1000, 0, '')")
        for node_name in page_servers:
            cluster.pause_node(node_name)
        cluster.restart_node("compactor-0")
        cluster.run_command("tier", "--compact")
        cluster.set_object_store_faults({"rules": [{"action": "hang", "methods": ["GET"], "key_contains": "/data/"}]})
        for node_name in page_servers:
            cluster.resume_node(node_name)
        for item_id in range(1001, 1005):
            wait_until(
                functools.partial(connection.execute, "INSERT INTO items VALUES (%s, 0, '')", [item_id]),
                "a lock owner",
                ignored_errors=(psycopg.errors.SerializationFailure,),
            )
            # A fold announces the newest manifest.
            cluster.tier()
    cluster.set_object_store_faults({})
    assert cluster.query("SELECT count(*) FROM items") == [(2005,)]


def test_locks_of_a_paused_owner_are_void_without_lock_recovery(start_cluster):
    cluster = start_cluster({"settings.lock_recovery": False})
    create_items(cluster)
    insert_items(cluster, range(SPREAD_ID_COUNT))
    holders = [cluster.connect_postgres(autocommit=False) for _ in range(SPREAD_ID_COUNT)]
    for item_id, holder in enumerate(holders):
        holder.execute("UPDATE items SET quantity = quantity + 1 WHERE id = %s", [item_id])

    cluster.pause_node("pageserver-0")
    with cluster.connect_postgres(1) as connection:
        # Only the locks that the paused owner had granted are free.
        free_ids = connection.execute("SELECT id FROM items FOR UPDATE SKIP LOCKED").fetchall()
        connection.execute("UPDATE items SET quantity = quantity + 10 WHERE id = ANY(%s)", [[id for (id,) in free_ids]])
    cluster.resume_node("pageserver-0")

    assert 0 < len(free_ids) < SPREAD_ID_COUNT
    for item_id, holder in enumerate(holders):
        if (item_id,) in free_ids:
            with pytest.raises(psycopg.errors.SerializationFailure):
                holder.commit()
        else:
            holder.commit()
        holder.close()
    expected_rows = [(item_id, 10 if (item_id,) in free_ids else 1) for item_id in range(SPREAD_ID_COUNT)]
    assert cluster.query("SELECT id, quantity FROM items ORDER BY id") == expected_rows


def test_deadlocks_across_page_servers_have_one_victim_each(cluster):
    create_items(cluster)
    insert_items(cluster, range(SPREAD_ID_COUNT))
    connections = [cluster.connect_postgres(index % 2, autocommit=False) for index in range(SPREAD_ID_COUNT)]
    for item_id, connection in enumerate(connections):
        connection.execute("UPDATE items SET quantity = quantity + 1 WHERE id = %s", [item_id])

    def update_partner_row(item_id: int) -> bool:
        with suppress(psycopg.errors.DeadlockDetected), connections[item_id] as connection:
            connection.execute("UPDATE items SET quantity = quantity + 1 WHERE id = %s", [item_id ^ 1])
            return True
        return False

    with ThreadPoolExecutor(SPREAD_ID_COUNT) as executor:
        outcomes = list(executor.map(update_partner_row, range(SPREAD_ID_COUNT)))
    assert all(outcomes[index] != outcomes[index + 1] for index in range(0, SPREAD_ID_COUNT, 2))
    assert cluster.query("SELECT DISTINCT quantity FROM items") == [(1,)]


def test_restarts_with_own_empty_and_old_disks_under_load(start_replica_pair, tmp_path):
    cluster = start_replica_pair(FAST_FOLDS | {"pageserver.disk_budget": "64MiB"})
    load_history(cluster, 20_000)
    node_directory = cluster.directory / "pageserver-0"
    cluster.pause_node("pageserver-0")
    shutil.copytree(node_directory, tmp_path / "old")
    cluster.resume_node("pageserver-0")
    options = LoadOptions(20_000, duration_seconds=15, rate=500, extra_arguments=["--max-tries=100"])
    with PgbenchRun.start(cluster, options) as run:
        cluster.restart_node("pageserver-1")
        for has_old_disk in (False, True):
            cluster.kill_node("pageserver-0")
            cluster.delete_node_data("pageserver-0")
            if has_old_disk:
                shutil.copytree(tmp_path / "old", node_directory)
            cluster.restart_node("pageserver-0")
            check_invariants(cluster, "postgres")
        cluster.restart_node("pageserver-0", "pageserver-1")
        transactions = run.wait_for_transactions()

    check_invariants(cluster, "postgres")
    placed_count = transactions["script_index"].to_pylist().count(0)
    assert cluster.query("SELECT count(*) FROM orders") == [(20_000 + placed_count,)]


def test_page_server_behind_the_truncated_log_restarts_from_the_manifest(start_replica_pair):
    cluster = start_replica_pair(FAST_FOLDS | {"log.disk_budget": "64MiB"})
    create_items(cluster)
    cluster.pause_node("pageserver-0")
    for start in range(0, 300_000, 10_000):
        insert_items(cluster, range(start, start + 10_000))
    cluster.tier()
    cluster.resume_node("pageserver-0")

    wait_until(lambda: "restarting from the manifest" in cluster.read_log("pageserver-0"), "the restart")
    cluster.kill_node("pageserver-1")
    check_items(cluster, range(0, 300_000, 2999))


@pytest.mark.parametrize("is_declared", [True, False])
def test_resident_table_is_read_without_the_object_store(start_replica_pair, is_declared):
    settings = {"settings.resident_tables": ["public.items"]} | NO_AUTOMATIC_RESIDENCY if is_declared else {}
    cluster = start_replica_pair(FAST_FOLDS | settings)
    create_items(cluster)
    insert_items(cluster, range(20_000))
    cluster.tier(evict=True)
    if not is_declared:
        check_items(cluster, range(0, 20_000, 100))
    wait_until(
        lambda: min(get_metric(cluster, "waterline_pageserver_resident_bytes")) > 5_000_000, "the resident table"
    )

    # The new replica warms up before it is ready.
    cluster.restart_node("pageserver-0")
    with cluster.connect_postgres() as connection:
        connection.execute("SELECT * FROM items WHERE id = 0")
        cluster.set_object_store_faults(OUTAGE)
        cluster.kill_node("pageserver-1")
        check_items(cluster, range(1, 20_000, 97))
