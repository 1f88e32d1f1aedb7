"""`waterline purge` removes deleted values from an index whose build job a restore or a new primary key has ended."""

import io
import json
import secrets
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import pyarrow.parquet
import pytest

from harness import Cluster, reserve_ports, wait_until

ROW_COUNT = 2000
TOPOLOGY = {"log_nodes": 1, "page_servers": 1}
BUILD = "CREATE INDEX CONCURRENTLY by_passport ON customers (passport_number)"


def list_index_files(cluster: Cluster) -> list[dict]:
    cluster.tier()
    files = json.loads(cluster.run_command("files", "--json"))["files"]
    return [file for file in files if file["table"].endswith("by_passport") and file["kind"] != "deletes"]


def count_stored_values(cluster: Cluster, values: list[str]) -> int:
    """Returns how many of `values` the current column files of `by_passport` hold."""
    contents = []
    for file in list_index_files(cluster):
        [path] = cluster.list_objects(Path(file["path"]).name)
        try:
            rows = pyarrow.parquet.read_table(io.BytesIO(path.read_bytes())).to_pylist()
        except (OSError, ValueError):
            # A pack is no Parquet file.
            return len(values)
        contents += [value for row in rows for value in row.values() if isinstance(value, bytes)]
    joined_contents = b"\0".join(contents)
    return sum(value.encode() in joined_contents for value in values)


def create_customers(cluster: Cluster) -> list[str]:
    passport_numbers = [secrets.token_hex(24) for _ in range(ROW_COUNT)]
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE customers (id int, passport_number text)")
        with connection.cursor().copy("COPY customers FROM STDIN") as copy:
            for row in enumerate(passport_numbers):
                copy.write_row(row)
    return passport_numbers


@contextmanager
def pause_build(cluster: Cluster) -> Iterator[Future[object]]:
    """The build has stored its entries, and waits for a writer on the other compute node, which rolls back on exit."""
    with ThreadPoolExecutor(1) as executor, closing(cluster.connect_postgres(1)) as writer:
        writer.execute("BEGIN; INSERT INTO customers VALUES (-1, 'new')")
        build: Future[object] = executor.submit(cluster.query, BUILD)
        wait_until(lambda: list_index_files(cluster), "the first entries of by_passport")
        assert not build.done()
        yield build


def check_index_repair(cluster: Cluster) -> None:
    cluster.query("INSERT INTO customers VALUES (1, 'a')")
    cluster.query("REINDEX INDEX CONCURRENTLY by_passport")
    with cluster.connect_postgres() as connection:
        connection.execute("SET enable_seqscan = off")
        assert connection.execute("SELECT id FROM customers WHERE passport_number = 'a'").fetchall() == [(1,)]
    cluster.run_command("verify")


def count_values_after_purge(cluster: Cluster, values: list[str]) -> int:
    cluster.query("DELETE FROM customers")
    cluster.run_command("purge", "customers")
    value_count = count_stored_values(cluster, values)
    check_index_repair(cluster)
    return value_count


def count_values_in_restored_copy(source: Cluster, directory: Path) -> int:
    passport_numbers = create_customers(source)
    with pause_build(source) as build:
        source.run_command("pin create", "during_build")
    build.result()
    restored = Cluster(directory)
    directory.chmod(0o711)
    with reserve_ports() as base_port:
        restored.run_local("create", f"--base-port={base_port}", "--computes=1", "--log-nodes=1", "--page-servers=1")
        try:
            restored.run_command("restore", "--from", source.config_path, "--pin", "during_build")
            restored.start()
            return count_values_after_purge(restored, passport_numbers)
        finally:
            restored.stop()


def interrupt_build(cluster: Cluster) -> None:
    with pause_build(cluster) as build:
        cluster.query("SELECT pg_terminate_backend(pid) FROM pg_stat_progress_create_index")
        assert build.exception()


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(computes=2, **TOPOLOGY)


def test_purge_covers_an_index_restored_during_its_build(cluster: Cluster, tmp_path: Path) -> None:
    assert count_values_in_restored_copy(cluster, tmp_path) == 0


def test_purge_covers_an_interrupted_build_after_a_restore_in_place(cluster: Cluster) -> None:
    passport_numbers = create_customers(cluster)
    interrupt_build(cluster)
    cluster.stop()
    for node_name in set(cluster.get_node_names()) - {"object-store"}:
        cluster.delete_node_data(node_name)
    cluster.run_command("restore")
    cluster.start()
    assert count_values_after_purge(cluster, passport_numbers) == 0


def test_purge_covers_an_interrupted_build_after_a_new_primary_key(cluster: Cluster) -> None:
    passport_numbers = create_customers(cluster)
    interrupt_build(cluster)
    cluster.query("ALTER TABLE customers ADD PRIMARY KEY (id)")
    assert count_values_after_purge(cluster, passport_numbers) == 0


def test_background_purge_ends_an_interrupted_build(start_cluster) -> None:
    cluster = start_cluster({"settings.retention_seconds": 1}, computes=2, **TOPOLOGY)
    create_customers(cluster)
    interrupt_build(cluster)
    cluster.query("DELETE FROM customers")
    assert list_index_files(cluster)
    # The short delay must not end the build before it is interrupted.
    config = cluster.config_path.read_text()
    cluster.replace_config(config.replace("[settings]", "[settings]\nmax_purge_delay_seconds = 3"))
    cluster.restart_node(*cluster.get_node_names("metadata"))
    wait_until(lambda: not list_index_files(cluster), "the purge", 120)
    check_index_repair(cluster)


def test_purge_keeps_an_invalid_index_that_writers_maintain(cluster: Cluster) -> None:
    create_customers(cluster)
    cluster.query(BUILD)
    with cluster.connect_postgres() as reader, ThreadPoolExecutor(1) as executor:
        reader.execute("BEGIN; SELECT FROM customers LIMIT 1")
        drop = executor.submit(cluster.query, "DROP INDEX CONCURRENTLY by_passport")
        wait_until(lambda: cluster.query("SELECT pid FROM pg_locks WHERE NOT granted"), "the first wait")
        cluster.query("SELECT pg_cancel_backend(pid) FROM pg_locks WHERE NOT granted")
        assert drop.exception()
    assert cluster.query("SELECT indisvalid, indisready FROM pg_index WHERE indrelid = 'customers'::regclass") == [
        (False, True)
    ]
    cluster.run_command("purge", "customers")
    assert list_index_files(cluster)
    check_index_repair(cluster)
