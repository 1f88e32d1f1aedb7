"""The sample of ANALYZE is not a read that SERIALIZABLE validates."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions

# The statistics of an array need its elements, so ANALYZE reads a wide one a second time.
SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, amount int, tags int[]); CREATE TABLE events (id int);
    INSERT INTO items SELECT generate_series(1, 10), 0, array_fill(1, ARRAY[{tag_count}])"""


def commit_after_concurrent_update(cluster: Cluster, sql: str, tag_count: int = 1) -> str:
    with open_sessions(cluster, 0, 1) as (analyzer, writer):
        analyzer.run_checked(SCHEMA.format(tag_count=tag_count))
        analyzer.run_checked(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {sql}")
        writer.run_checked("UPDATE items SET amount = 1")
        return analyzer.run("COMMIT")


@pytest.mark.parametrize("tag_count", [1, 5000], ids=["narrow", "wide"])
def test_sample_is_not_validated(shared_cluster: Cluster, tag_count: int) -> None:
    assert commit_after_concurrent_update(shared_cluster, "ANALYZE items", tag_count) == "COMMIT"


@pytest.mark.parametrize("sql", ["TABLE items; ANALYZE items", "ANALYZE items; TABLE items"])
def test_other_reads_are_validated(shared_cluster: Cluster, sql: str) -> None:
    assert commit_after_concurrent_update(shared_cluster, f"{sql}; INSERT INTO events VALUES (1)") == "40001"
