"""An interrupted index build without files must be discarded, since its lease retains the files of all tables."""

import secrets
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.live_files import read_live_files

SETTINGS = {"settings.retention_seconds": 1, "settings.fold_interval_ms": 200}
SCHEMA = """
    CREATE TABLE customers (id int PRIMARY KEY, passport text);
    CREATE TABLE events (id int);
    CREATE TABLE orders AS SELECT generate_series(1, 100) AS id
"""
WAIT_QUERY = "SELECT pid FROM pg_locks WHERE NOT granted"


def interrupt_build(cluster: Cluster, predicate: str) -> None:
    """Kills compute-0 while its build of an index on `orders` waits for a writer."""
    with ThreadPoolExecutor(1) as executor, closing(cluster.connect_postgres(1)) as writer:
        writer.execute("BEGIN; INSERT INTO orders VALUES (1)")
        build = executor.submit(cluster.query, f"CREATE INDEX CONCURRENTLY by_id ON orders (id) WHERE {predicate}")
        wait_until(lambda: cluster.query(WAIT_QUERY, compute_index=1), "the build's wait for the writer")
        cluster.kill_node("compute-0")
        assert build.exception()


@pytest.mark.parametrize("predicate", ["id < 0", "id > 0"], ids=["no_entries", "entries_control"])
def test_purged_file_is_collected(start_cluster, predicate: str) -> None:
    cluster = start_cluster(SETTINGS, log_nodes=1, page_servers=1)
    cluster.query(SCHEMA)
    passport = secrets.token_urlsafe(24)
    cluster.query(f"INSERT INTO customers VALUES (1, '{passport}')")
    cluster.run_command("tier", "--compact")

    def list_copies() -> list[str]:
        contents = read_live_files(cluster.directory / "object-store/objects", Path.read_bytes, "**/*.parquet")
        return [path.name for path, content in contents.items() if passport.encode() in content]

    assert list_copies()
    interrupt_build(cluster, predicate)
    # The short delay must not end the build before it is interrupted.
    config = cluster.config_path.read_text()
    cluster.replace_config(config.replace("[settings]", "[settings]\nmax_purge_delay_seconds = 3"))
    cluster.restart_node("compute-0", "metadata-0")
    cluster.query("DELETE FROM customers")
    cluster.run_command("purge", "customers")

    def is_erased() -> bool:
        # An idle log is folded only once an hour.
        cluster.query("INSERT INTO events VALUES (1)")
        return not list_copies()

    with suppress(TimeoutError):
        wait_until(is_erased, "the collection of the purged file", 90)
    assert list_copies() == [], (cluster.get_status()["problems"], cluster.run_command("pin list"))
