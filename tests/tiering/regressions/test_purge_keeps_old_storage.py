"""After `waterline purge`, no running page server keeps a table's deleted rows or dropped columns on its disk."""

import secrets
import time

import pytest

from harness import Cluster, wait_until
from tiering.regressions.test_purge_skips_invalid_index import count_stored_values

ROW_COUNT = 20_000
# Longer than the age at which a page server flushes its memory table, and than the sweep of its column cache.
FLUSH_SECONDS = 12


def check_purge(cluster: Cluster, has_index: bool, statement: str) -> None:
    passport_numbers = [secrets.token_urlsafe(48) for _ in range(ROW_COUNT)]
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE customers (id int PRIMARY KEY, passport_number text)")
        with connection.cursor().copy("COPY customers FROM STDIN") as copy:
            for row in enumerate(passport_numbers):
                copy.write_row(row)
        if has_index:
            connection.execute("CREATE INDEX ON customers (passport_number)")
        time.sleep(FLUSH_SECONDS)
        sample = passport_numbers[:: ROW_COUNT // 100]
        wait_until(lambda: count_stored_values(cluster, sample) > 50, "the layer files")
        for part in statement.split("; "):
            connection.execute(part)
    cluster.run_command("purge", "customers")
    time.sleep(FLUSH_SECONDS)
    assert count_stored_values(cluster, sample) == 0


@pytest.mark.parametrize(
    ("has_index", "statement"),
    [
        (True, "ALTER TABLE customers DROP COLUMN passport_number"),
        (False, "DELETE FROM customers; VACUUM FULL customers"),
        (False, "TRUNCATE customers"),
    ],
)
def test_purge_removes_values_of_replaced_storage(start_cluster, has_index: bool, statement: str) -> None:
    check_purge(start_cluster(computes=1), has_index, statement)


@pytest.mark.parametrize("statement", ["ALTER TABLE customers DROP COLUMN passport_number", "DELETE FROM customers"])
def test_purge_removes_values_control(start_cluster, statement: str) -> None:
    check_purge(start_cluster(computes=1), False, statement)
