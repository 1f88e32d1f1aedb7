"""Transactions that stay open across folds (F2), checked by reading the Parquet files."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import psycopg
import pyarrow
import pyarrow.compute
import pyarrow.parquet
import pytest

from harness import ENGINES
from harness.bulk import count_file_transfers
from harness.sessions import get_process_id

SCHEMA = """
    CREATE TABLE items (id bigint PRIMARY KEY, label text NOT NULL, padding text NOT NULL);
    CREATE INDEX ON items (label);
    CREATE TABLE ticks (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
    INSERT INTO items VALUES (-1, 'old', ''), (-2, 'old', '')"""
LABEL_QUERY = "SELECT label, count(*) FROM items GROUP BY label ORDER BY label"
# The large size is several times the memory that a transaction may use before it spills and streams intents.
ROW_COUNTS = {"small": 10, "large": 400_000}
MIB = 1 << 20


@pytest.fixture
def cluster(start_cluster):
    # Without a compactor, every file that a fold wrote stays as it is.
    cluster = start_cluster(compactors=0)
    cluster.query(SCHEMA)
    return cluster


def count_values_in_files(cluster, marker):
    """Counts the values that contain `marker` in every column of every Parquet file, hidden ones included."""
    paths = cluster.list_objects("*.parquet")
    assert paths
    count = 0
    for path in paths:
        for column in pyarrow.parquet.ParquetFile(path).read().columns:
            if column.type in (pyarrow.string(), pyarrow.binary(), pyarrow.string_view(), pyarrow.binary_view()):
                matches = pyarrow.compute.match_substring(column.cast(pyarrow.binary()), marker)
                count += pyarrow.compute.sum(matches, min_count=0).as_py()
    return count


def advance_watermark(cluster):
    old_watermark = cluster.get_status()["watermark_lsn"]
    cluster.query("INSERT INTO ticks DEFAULT VALUES", compute_index=1)
    cluster.tier()
    assert cluster.get_status()["watermark_lsn"] > old_watermark


def write_across_folds(cluster, connection, label, row_count):
    connection.execute("BEGIN")
    connection.execute("UPDATE items SET label = %s WHERE id = -1", [label])
    connection.execute("DELETE FROM items WHERE id = -2")
    for remainder in range(3):
        connection.execute(
            "INSERT INTO items SELECT id, %s, repeat(md5(id::text), 8) FROM generate_series(%s::int, %s::int, 3) AS id",
            [label, remainder, row_count - 1],
        )
        advance_watermark(cluster)
        check_absence(cluster, label)


def check_absence(cluster, label):
    assert count_values_in_files(cluster, label) == 0
    for engine in ENGINES:
        assert cluster.query(LABEL_QUERY, engine) == [("old", 2)]


@pytest.mark.parametrize("size", ROW_COUNTS)
def test_open_transaction_appears_whole_at_its_commit(cluster, size):
    row_count = ROW_COUNTS[size]
    expected_rows = [("committed-marker", row_count + 1)]
    with cluster.connect_postgres() as connection, ThreadPoolExecutor() as executor:
        write_across_folds(cluster, connection, "committed-marker", row_count)
        old_lsn = cluster.get_current_lsn()
        commit = executor.submit(connection.execute, "COMMIT")
        while not commit.done():
            advance_watermark(cluster)
            for engine in ENGINES:
                assert cluster.query(LABEL_QUERY, engine, compute_index=1) in ([("old", 2)], expected_rows)
        commit.result()

    for is_evicted in (False, True):
        cluster.tier(evict=is_evicted)
        for engine in ENGINES:
            assert cluster.query(LABEL_QUERY, engine) == expected_rows
    assert count_values_in_files(cluster, "committed-marker") > row_count
    csv_text = cluster.run_command("query", "--format=csv", f"--at-lsn={old_lsn}", "SELECT count(*) AS n FROM items")
    assert csv_text == "n\n2\n"


@pytest.mark.parametrize("size", ROW_COUNTS)
def test_aborted_transaction_leaves_no_byte_in_any_file(cluster, size):
    with cluster.connect_postgres() as connection:
        write_across_folds(cluster, connection, "aborted-marker", ROW_COUNTS[size])
        connection.execute("ROLLBACK")
    advance_watermark(cluster)
    cluster.tier(evict=True)
    check_absence(cluster, "aborted-marker")


def get_anonymous_bytes(process):
    try:
        memory = process.memory_info()
    except psutil.NoSuchProcess:
        return 0
    return memory.rss - memory.shared


def sample_peak_memory(cluster, stop_event):
    """Returns each node's highest anonymous memory, its child processes included."""
    processes = {node["name"]: psutil.Process(node["pid"]) for node in cluster.get_status()["nodes"]}
    peak_bytes = dict.fromkeys(processes, 0)
    while not stop_event.wait(0.1):
        for name, process in processes.items():
            used_bytes = sum(map(get_anonymous_bytes, [process, *process.children(recursive=True)]))
            peak_bytes[name] = max(peak_bytes[name], used_bytes)
    return peak_bytes


def test_temporary_files_of_all_sessions_share_the_disk_budget(start_cluster):
    cluster = start_cluster({"compute.disk_budget": "32MiB"}, computes=1)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, padding text)")

    def format_insert(first_id: int) -> str:
        """Spills 20 MB."""
        rows = f"SELECT id, repeat('x', 10000) FROM generate_series({first_id}, {first_id + 1999}) AS id"
        return f"SET LOCAL waterline.transaction_memory = '1MB'; INSERT INTO items {rows}"

    with cluster.connect_postgres() as first, cluster.connect_postgres() as second:
        first.execute(f"BEGIN; {format_insert(0)}")
        with pytest.raises(psycopg.errors.DiskFull, match="disk_budget of 32 MiB"):
            second.execute(format_insert(2000))
        first.execute("COMMIT")
        second.execute(format_insert(2000))
        with pytest.raises(psycopg.errors.DiskFull, match="disk_budget of 32 MiB"):
            second.execute("SELECT FROM items FOR SHARE; SELECT FROM items FOR UPDATE")
        with pytest.raises(psycopg.errors.ConfigurationLimitExceeded, match="temp_file_limit"):
            second.execute("SELECT count(*) FROM generate_series(1, 10000000)")
    assert cluster.query("SELECT count(*) FROM items") == [(4000,)]


def test_versions_of_one_row_are_not_all_in_memory_at_the_commit(cluster):
    cluster.query("CREATE TABLE counter (id int PRIMARY KEY, total int, padding text)")
    cluster.query("INSERT INTO counter VALUES (1, 0, repeat('x', 10000))")
    with cluster.connect_postgres() as connection:
        connection.execute("BEGIN; SET LOCAL waterline.transaction_memory = '4MB'")
        status_path = Path(f"/proc/{get_process_id(connection)}/status")
        connection.execute(
            "DO $$ BEGIN FOR n IN 1..20000 LOOP UPDATE counter SET total = n WHERE id = 1; END LOOP; END $$"
        )
        connection.execute("COMMIT")
        assert int(status_path.read_text().split("VmHWM:")[1].split()[0]) * 1024 < 150 * MIB
    assert cluster.query("SELECT total FROM counter") == [(20000,)]


@pytest.mark.parametrize("path", ["intents", "files"])
def test_large_transaction_commits_in_bounded_memory(start_cluster, is_full_size, path):
    budget_bytes = 512 * MIB
    row_count, repeat_count = (10_000_000, 6) if is_full_size else (1_000_000, 20)
    assert row_count * repeat_count * 32 > budget_bytes
    roles = ("compute", "log", "pageserver", "transcoder", "compactor", "metadata", "object-store")
    cluster = start_cluster({f"{role}.memory_budget": budget_bytes for role in roles})
    if path == "files":
        cluster.query("ALTER DATABASE postgres SET waterline.bulk_load_threshold = '64MB'")
    cluster.query("CREATE TABLE items (id bigint PRIMARY KEY, padding text NOT NULL)")

    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        sampler = executor.submit(sample_peak_memory, cluster, stop_event)
        try:
            cluster.query(
                f"INSERT INTO items SELECT id, repeat(md5(id::text), {repeat_count}) "
                f"FROM generate_series(1, {row_count}) AS id"
            )
            cluster.tier()
        finally:
            stop_event.set()
    peak_bytes = sampler.result()
    print({name: f"{byte_count // MIB} MiB" for name, byte_count in peak_bytes.items()})

    assert {name: byte_count // MIB for name, byte_count in peak_bytes.items() if byte_count > budget_bytes} == {}
    assert count_file_transfers(cluster) == (1 if path == "files" else 0)
    for engine in ENGINES:
        expected_row = (row_count, row_count * (row_count + 1) // 2)
        assert cluster.query("SELECT count(*), sum(id) FROM items", engine) == [expected_row]
