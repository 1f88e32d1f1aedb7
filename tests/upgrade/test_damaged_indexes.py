"""Valid indexes that format 4 has marked as unmaintained give no wrong answer. See `damaged_indexes.py`."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.oracle import Outcome, run_statement
from upgrade.archive import extract_stopped_cluster
from upgrade.damaged_indexes import ARCHIVE_SUFFIX


@pytest.fixture(scope="module")
def upgraded_cluster() -> Iterator[Cluster]:
    with extract_stopped_cluster(4, ARCHIVE_SUFFIX) as cluster:
        cluster.start()
        yield cluster


def look_up_reference(cluster: Cluster, schema: str, compute_index: int) -> Outcome:
    with cluster.connect_postgres(compute_index, options="-c enable_seqscan=off") as connection:
        return run_statement(
            connection, f"SELECT id FROM {schema}.orders WHERE {schema}.is_indexed(id) AND reference = 7"
        )


def check_index(cluster: Cluster, schema: str) -> None:
    assert [look_up_reference(cluster, schema, compute_index).rows for compute_index in range(2)] == [[(b"7",)]] * 2
    cluster.query(f"INSERT INTO {schema}.orders VALUES (101, 101)")


def test_purge_keeps_storage_of_marked_index(upgraded_cluster: Cluster) -> None:
    upgraded_cluster.run_command("purge", "public.orders")
    check_index(upgraded_cluster, "public")


def test_scan_without_storage_fails_until_reindex(upgraded_cluster: Cluster) -> None:
    for compute_index in range(2):
        assert look_up_reference(upgraded_cluster, "purged", compute_index).sqlstate == "XX002"
    assert upgraded_cluster.query("SELECT count(*) FROM purged.orders") == [(100,)]
    upgraded_cluster.query("REINDEX INDEX purged.by_reference")
    check_index(upgraded_cluster, "purged")
