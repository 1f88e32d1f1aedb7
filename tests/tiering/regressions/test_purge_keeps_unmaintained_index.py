"""`waterline purge` removes deleted values from an index that an interrupted DROP INDEX CONCURRENTLY left behind."""

import secrets
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.live_files import read_live_files
from tiering.regressions.test_purge_skips_invalid_index import count_stored_values

INDEX_QUERY = "SELECT indisvalid, indisready FROM pg_index WHERE indexrelid = 'by_passport'::regclass"


def insert_customers(cluster: Cluster) -> list[str]:
    """Returns a sample of the inserted passport numbers, once they are in the page servers' files."""
    passport_numbers = [secrets.token_urlsafe(48) for _ in range(20_000)]
    with cluster.connect_postgres() as connection, connection.cursor().copy("COPY customers FROM STDIN") as copy:
        for row in enumerate(passport_numbers):
            copy.write_row(row)
    sample = passport_numbers[::200]
    wait_until(lambda: count_stored_values(cluster, sample) > 50, "the layer files")
    return sample


def interrupt_index_drop(cluster: Cluster) -> None:
    """Cancels the statement in its second wait, when writers no longer maintain the index."""
    with (
        cluster.connect_postgres() as owner,
        cluster.connect_postgres() as first_reader,
        cluster.connect_postgres() as second_reader,
        ThreadPoolExecutor() as executor,
    ):
        first_reader.execute("BEGIN; SELECT FROM customers LIMIT 1")
        drop = executor.submit(owner.execute, "DROP INDEX CONCURRENTLY by_passport")
        try:
            wait_until(lambda: cluster.query("SELECT pid FROM pg_locks WHERE NOT granted"), "the first wait")
            second_reader.execute("BEGIN; SELECT FROM customers LIMIT 1")
            first_reader.execute("COMMIT")
            wait_until(lambda: cluster.query(INDEX_QUERY) == [(False, False)], "the second phase")
        finally:
            owner.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            drop.result()


@pytest.mark.parametrize(
    "repair",
    [
        "DROP INDEX by_passport",
        "REINDEX INDEX by_passport",
        "ALTER INDEX by_passport RENAME TO renamed; REINDEX TABLE customers",
    ],
)
def test_purge_covers_an_unmaintained_index(start_cluster, repair: str) -> None:
    cluster: Cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY, passport_number text)")
    cluster.query("CREATE INDEX by_passport ON customers (passport_number)")
    sample = insert_customers(cluster)
    rows = cluster.query("SELECT passport_number FROM customers")
    interrupt_index_drop(cluster)
    cluster.query("DELETE FROM customers; ALTER TABLE customers RENAME passport_number TO passport")
    cluster.run_command("purge", "customers")
    assert count_stored_values(cluster, sample) == 0
    # The sample rarely has one of the few values that bound a page of the index. The cached files are sparse.
    cached_files = read_live_files(cluster.directory, Path.read_bytes, "pageserver-*/column-cache/*")
    cached_bytes = b"".join(cached_files.values()).replace(b"\0", b"")
    assert [value for (value,) in rows if value[4:-4].encode() in cached_bytes] == []

    for sql in ("INSERT INTO customers VALUES (1, 'a')", "VACUUM ANALYZE", "SELECT pg_indexes_size('customers')"):
        cluster.query(sql)
    for sql in repair.split("; "):
        cluster.query(sql)
    cluster.tier(evict=True)
    assert cluster.query("SELECT id FROM customers WHERE passport = 'a'") == [(1,)]
    cluster.run_command("verify")
