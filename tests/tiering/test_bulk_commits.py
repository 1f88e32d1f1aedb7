"""A transaction that fills new or empty storage commits column files, and so may exceed the disk of the log."""

import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster, reserve_ports, wait_until
from harness.bulk import (
    LOG_BUDGET_BYTES,
    SMALL_LOG,
    check_all_engines,
    commit_short_transactions,
    count_file_transfers,
    count_staged_bytes,
    count_table_objects,
    list_file_lsns,
)
from harness.offload import disable_offload

# The incompressible notes of these rows take 1.5 times the budget of the log.
ROW_COUNT = 100_000
COLUMNS = "(id bigint PRIMARY KEY, customer_id int, note bytea)"
FORCE_FILES = "SET waterline.bulk_load_threshold = 0"


def format_rows(last_id: int, first_id: int = 1) -> str:
    note = " || ".join(f"sha512(int8send(id * 4 + {index}))" for index in range(4))
    ids = f"generate_series({first_id}::bigint, {last_id}) AS id"
    return f"SELECT id, (id % 1000)::int AS customer_id, {note} AS note FROM {ids}"


def check_rows(cluster: Cluster, table: str, row_count: int) -> None:
    check_all_engines(cluster, f"SELECT count(*), sum(id) FROM {table}", [(row_count, sum(range(row_count + 1)))])


def insert_as_files(cluster: Cluster, table: str, row_count: int) -> None:
    transfer_count = count_file_transfers(cluster)
    with cluster.connect_postgres() as connection:
        connection.execute(FORCE_FILES)
        connection.execute(f"INSERT INTO {table} {format_rows(row_count)}")
    assert count_file_transfers(cluster) > transfer_count


@pytest.fixture(scope="module")
def small_cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster(SMALL_LOG | {"settings.resident_tables": ["resident"]}, log_nodes=1, page_servers=2)
    disable_offload(cluster)
    return cluster


def test_load_index_build_and_rewrite_exceed_the_log_budget(small_cluster):
    with commit_short_transactions(small_cluster):
        for statement in (
            f"CREATE TABLE history AS {format_rows(ROW_COUNT)}",
            "ALTER TABLE history ADD PRIMARY KEY (id)",
            "CREATE INDEX ON history (note)",
        ):
            staged_bytes = count_staged_bytes(small_cluster)
            small_cluster.query(statement)
            check_rows(small_cluster, "history", ROW_COUNT)
            assert count_staged_bytes(small_cluster) - staged_bytes > LOG_BUDGET_BYTES
    lookup = f"SELECT id FROM history WHERE note = (SELECT note FROM ({format_rows(77, 77)}))"
    assert small_cluster.query(lookup, compute_index=1) == [(77,)]
    small_cluster.run_command("verify")


def test_restored_dump_is_readable_and_writable_at_once(small_cluster, tmp_path):
    small_cluster.query(f"CREATE TABLE dumped {COLUMNS}; CREATE INDEX ON dumped (customer_id)")
    small_cluster.query(f"INSERT INTO dumped {format_rows(ROW_COUNT)}")
    small_cluster.run_postgres_client("pg_dump", "-Fc", "-Z0", "-t", "dumped", "-f", tmp_path / "dump")
    small_cluster.run_postgres_client("pg_restore", "--clean", "--exit-on-error", "-d", "postgres", tmp_path / "dump")
    with small_cluster.connect_postgres(1) as connection:
        assert connection.execute("UPDATE dumped SET customer_id = -1 WHERE customer_id = 7").rowcount == 100
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO dumped VALUES (5)")
        connection.execute(f"DELETE FROM dumped WHERE id = {ROW_COUNT}")
    check_rows(small_cluster, "dumped", ROW_COUNT - 1)
    check_all_engines(small_cluster, "SELECT count(*) FROM dumped WHERE customer_id = -1", [(100,)])


def test_all_rows_appear_at_the_lsn_of_the_commit(small_cluster):
    small_cluster.query(f"CREATE TABLE atomic {COLUMNS}")
    count_query = "SELECT count(*) FROM atomic"
    with small_cluster.connect_postgres(1) as reader, small_cluster.connect_postgres(1) as writer:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        writer.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        assert reader.execute(count_query).fetchall() == writer.execute(count_query).fetchall() == [(0,)]
        insert_as_files(small_cluster, "atomic", 10_000)
        assert reader.execute(count_query).fetchall() == [(0,)]
        assert reader.execute("SELECT FROM atomic WHERE id = 1").fetchall() == []
        with pytest.raises(psycopg.errors.SerializationFailure):
            writer.execute("INSERT INTO atomic VALUES (0); COMMIT")
    small_cluster.tier()
    [commit_lsn] = list_file_lsns(small_cluster, "atomic")
    for engine in ("postgres", "query-server"):
        assert small_cluster.query(count_query, engine, at_lsn=commit_lsn - 1) == [(0,)]
        assert small_cluster.query(count_query, engine, at_lsn=commit_lsn) == [(10_000,)]


@pytest.mark.parametrize("table", ["resident", "nonresident"])
def test_load_inserts_deleted_keys_again(small_cluster, table):
    small_cluster.query(f"CREATE TABLE {table} {COLUMNS}; CREATE UNIQUE INDEX ON {table} (note)")
    small_cluster.query(f"INSERT INTO {table} {format_rows(100)}")
    small_cluster.query(f"DELETE FROM {table}")
    small_cluster.tier()
    assert small_cluster.query(f"SELECT FROM {table}") == []
    insert_as_files(small_cluster, table, 200)
    assert small_cluster.query(f"SELECT id FROM {table} WHERE id = 50") == [(50,)]
    with pytest.raises(psycopg.errors.UniqueViolation):
        small_cluster.query(f"INSERT INTO {table} SELECT 0, 0, note FROM ({format_rows(1)})")
    check_rows(small_cluster, table, 200)


def test_files_have_the_final_state_of_the_transaction(small_cluster):
    with small_cluster.connect_postgres() as connection:
        connection.execute(FORCE_FILES)
        connection.execute(
            f"""BEGIN; CREATE TABLE edited {COLUMNS}; INSERT INTO edited {format_rows(100)};
            SAVEPOINT loaded; INSERT INTO edited {format_rows(200, 101)}; ROLLBACK TO loaded;
            DELETE FROM edited WHERE id > 90; ALTER TABLE edited DROP note, ADD price int DEFAULT 2;
            UPDATE edited SET price = 12 WHERE id = 1; COMMIT"""
        )
    assert small_cluster.query("SELECT count(*), sum(price) FROM edited", compute_index=1) == [(90, 190)]


def test_bulk_writes_are_refused_before_short_ones(start_cluster):
    cluster = start_cluster(SMALL_LOG | {"settings.retry_timeout_ms": 10_000}, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE events (payload bytea); INSERT INTO events VALUES ('')")
    cluster.kill_node("transcoder-0")
    with commit_short_transactions(cluster), cluster.connect_postgres() as connection:
        with pytest.raises(psycopg.errors.DiskFull, match="no room for a bulk load: no transcoder is running"):
            connection.execute(f"CREATE TABLE history AS {format_rows(ROW_COUNT)}")
        with pytest.raises(psycopg.errors.DiskFull):
            for _ in range(100):
                connection.execute("INSERT INTO events VALUES (%b)", [os.urandom(200_000)])
        for _ in range(20):
            connection.execute("INSERT INTO events VALUES (%b)", [os.urandom(20_000)])


@pytest.fixture(scope="module")
def collected_cluster(start_shared_cluster) -> Cluster:
    """Garbage is collected while its loads run."""
    return start_shared_cluster(SMALL_LOG | {"settings.retention_seconds": 1, "settings.max_scan_seconds": 1})


def test_load_survives_the_kill_of_each_storage_role(collected_cluster):
    cluster, row_count = collected_cluster, 2 * ROW_COUNT
    # Without a key the transaction holds no row lock, whose loss would fail it with 40001.
    cluster.query("CREATE TABLE survivor (id bigint, customer_id int, note bytea)")
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(cluster.query, f"INSERT INTO survivor {format_rows(row_count)}")
        for role in ("transcoder", "metadata", "log"):
            start_bytes = count_staged_bytes(cluster)
            wait_until(lambda start=start_bytes: load.done() or count_staged_bytes(cluster) > start, "a staged file")
            node_name = wait_until(lambda role=role: cluster.get_leader(role), f"an active {role} node")
            cluster.kill_node(node_name)
            cluster.restart_node(node_name)
        load.result()
    cluster.kill_node(*cluster.get_node_names("pageserver"))
    cluster.restart_node(*cluster.get_node_names("pageserver"))
    assert cluster.query("SELECT count(*), count(DISTINCT id) FROM survivor") == [(row_count, row_count)]
    assert len(cluster.query("SELECT id FROM survivor LIMIT 3")) == 3
    cluster.run_command("verify")


def test_files_of_an_aborted_load_are_invisible_and_collected(collected_cluster):
    cluster = collected_cluster
    cluster.query(f"CREATE TABLE aborted {COLUMNS}; CREATE TABLE flags (id int PRIMARY KEY)")
    staged_bytes = count_staged_bytes(cluster)
    with cluster.connect_postgres() as connection:
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM flags")
        connection.execute(f"INSERT INTO aborted {format_rows(ROW_COUNT // 2)}")
        cluster.query("INSERT INTO flags VALUES (1)")
        # The reads are validated after the last file is in the log.
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
    cluster.tier()
    assert count_staged_bytes(cluster) > staged_bytes
    assert cluster.query("SELECT count(*) FROM aborted") == [(0,)]
    assert not list_file_lsns(cluster, "aborted")
    wait_until(lambda: count_table_objects(cluster, "aborted") == 0, "the collection of the staged files")


def test_pin_restore_and_purge_of_attached_files(collected_cluster, tmp_path):
    cluster = collected_cluster
    cluster.query(f"CREATE TABLE pinned {COLUMNS}")
    insert_as_files(cluster, "pinned", 5000)
    cluster.run_command("pin create", "loaded")
    cluster.query("DELETE FROM pinned WHERE id > 10")
    cluster.run_command("purge", "pinned")
    assert cluster.query("SELECT count(*) FROM pinned") == [(10,)]
    copy = Cluster(tmp_path / "copy")
    with reserve_ports() as base_port:
        copy.run_local("create", f"--base-port={base_port}", "--computes=1", "--log-nodes=1")
        try:
            copy.run_command("restore", "--from", cluster.config_path, "--pin", "loaded")
            copy.start()
            copy.query("DELETE FROM pinned WHERE id = 5000")
            check_rows(copy, "pinned", 4999)
        finally:
            copy.stop()
