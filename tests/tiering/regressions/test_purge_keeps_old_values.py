"""The periodic purge removes deleted values from an index that an interrupted DROP INDEX CONCURRENTLY has left."""

from harness import Cluster, wait_until
from harness.bucket import list_current_files
from tiering.regressions.test_purge_keeps_unmaintained_index import interrupt_index_drop
from tiering.test_purge import MARKER, SHORT_PERIODS, list_marked_objects

SETTINGS = SHORT_PERIODS | {"settings.max_purge_delay_seconds": 6}


def count_marked_files(cluster: Cluster) -> int:
    return len(list_marked_objects([path for path in list_current_files(cluster) if "system" not in path.parts]))


def wait_for_marked_files(cluster: Cluster, expected_count: int) -> None:
    cluster.tier()
    description, errors = f"{expected_count} files with the marker", (FileNotFoundError,)
    wait_until(lambda: count_marked_files(cluster) == expected_count, description, 60, ignored_errors=errors)


def test_unmaintained_index(start_cluster) -> None:
    cluster: Cluster = start_cluster(SETTINGS, computes=1)
    cluster.query(
        f"""CREATE TABLE customers (id int PRIMARY KEY, passport text);
        CREATE INDEX by_passport ON customers (passport);
        INSERT INTO customers VALUES (1, '{MARKER.decode()}'), (2, 'kept')"""
    )
    wait_for_marked_files(cluster, 2)
    interrupt_index_drop(cluster)
    cluster.query("DELETE FROM customers WHERE id = 1")
    wait_for_marked_files(cluster, 0)
    cluster.query("INSERT INTO customers VALUES (3, 'new'); REINDEX INDEX by_passport")
    cluster.run_command("verify")
