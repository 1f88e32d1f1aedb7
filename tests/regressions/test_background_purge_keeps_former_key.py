"""The background purge must remove the replaced values of a column that was the primary key."""

import pytest

from harness import Cluster, wait_until
from harness.bucket import list_current_files
from test_purge import MARKER, SHORT_PERIODS, read_decompressed

NOTE = "zz-replaced-note"


def check_background_purge(cluster: Cluster, constraint: str) -> None:
    cluster.query(
        f"""CREATE TABLE customers (email text, note text, CONSTRAINT former_key {constraint} (email));
            INSERT INTO customers VALUES ('{MARKER.decode()}', '{NOTE}')"""
    )
    cluster.tier()
    cluster.query("ALTER TABLE customers DROP CONSTRAINT former_key")
    cluster.query("UPDATE customers SET email = '', note = ''")
    cluster.tier()

    def read_purged_files() -> bytes | None:
        content = b"".join(map(read_decompressed, list_current_files(cluster)))
        return None if NOTE.encode() in content else content

    assert wait_until(read_purged_files, "the purge", ignored_errors=(FileNotFoundError,)).count(MARKER) == 0


@pytest.mark.xfail(reason="known issue", strict=True)
def test_dropped_primary_key(start_cluster) -> None:
    check_background_purge(start_cluster(SHORT_PERIODS, computes=1), "PRIMARY KEY")


def test_dropped_unique_constraint_control(start_cluster) -> None:
    check_background_purge(start_cluster(SHORT_PERIODS, computes=1), "UNIQUE")
