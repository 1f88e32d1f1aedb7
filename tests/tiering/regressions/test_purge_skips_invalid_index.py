"""`waterline purge` removes deleted values from an index whose DROP INDEX CONCURRENTLY timed out."""

import secrets
import time
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.live_files import read_live_files

ROW_COUNT = 20_000
# Longer than the age at which a page server flushes its memory table, and than the sweep of its column cache.
FLUSH_SECONDS = 12


def count_stored_values(cluster: Cluster, values: list[str]) -> int:
    contents = b"".join(read_live_files(cluster.directory, Path.read_bytes, "pageserver-*/**/*").values())
    return sum(value[4:-4].encode() in contents for value in values)


def count_values_after_purge(cluster: Cluster, interrupts_drop: bool) -> int:
    passport_numbers = [secrets.token_urlsafe(48) for _ in range(ROW_COUNT)]
    sample = passport_numbers[:: ROW_COUNT // 100]
    with cluster.connect_postgres() as owner, cluster.connect_postgres() as reader:
        owner.execute("CREATE TABLE customers (id int PRIMARY KEY, passport_number text)")
        with owner.cursor().copy("COPY customers FROM STDIN") as copy:
            for row in enumerate(passport_numbers):
                copy.write_row(row)
        owner.execute("CREATE INDEX by_passport ON customers (passport_number)")
        time.sleep(FLUSH_SECONDS)
        wait_until(lambda: count_stored_values(cluster, sample) > 50, "the layer files")
        if interrupts_drop:
            reader.execute("BEGIN; SELECT FROM customers LIMIT 1")
            owner.execute("SET lock_timeout = '1s'")
            with pytest.raises(psycopg.errors.LockNotAvailable):
                owner.execute("DROP INDEX CONCURRENTLY by_passport")
            reader.execute("COMMIT")
        owner.execute("DELETE FROM customers")
    cluster.run_command("purge", "customers")
    time.sleep(FLUSH_SECONDS)
    return count_stored_values(cluster, sample)


def test_purge_covers_an_invalid_index(start_cluster):
    assert count_values_after_purge(start_cluster(computes=1), interrupts_drop=True) == 0


def test_purge_covers_a_valid_index_control(start_cluster):
    assert count_values_after_purge(start_cluster(computes=1), interrupts_drop=False) == 0
