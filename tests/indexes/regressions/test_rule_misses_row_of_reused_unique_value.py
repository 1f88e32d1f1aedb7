"""An index scan in a rule's action must return every row of its snapshot, also if a write reused its value."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """
    CREATE TABLE seats (id int PRIMARY KEY, position int UNIQUE); INSERT INTO seats VALUES (1, 10), (2, 20);
    CREATE TABLE archive (id int); CREATE TABLE events (id int);
    CREATE TABLE counters (id int PRIMARY KEY, change_count int); INSERT INTO counters VALUES (1, 0);
    CREATE RULE assign_seat AS ON INSERT TO events DO INSTEAD (
        UPDATE counters SET change_count = change_count + 1;
        {write_sql};
        INSERT INTO archive SELECT id FROM seats WHERE {column} > 0
    );
    SET enable_seqscan = off"""
WRITES = [("INSERT INTO seats VALUES (3, 10)", "1 2 3"), ("UPDATE seats SET position = 10 WHERE id = 2", "1 2")]


def archive_behind_update(cluster: Cluster, write_sql: str, column: str) -> str:
    """Returns the archived ids. The rule waits for a transaction that moves row 1 from position 10 to 11."""
    with open_sessions(cluster, 0, 1) as (archiver, updater):
        archiver.run_checked(SCHEMA.format(write_sql=write_sql, column=column))
        updater.run_checked("BEGIN; SELECT FROM counters FOR UPDATE; UPDATE seats SET position = 11 WHERE id = 1")
        future = archiver.start_blocked("INSERT INTO events VALUES (1)")
        updater.run_checked("COMMIT")
        assert get_summary(future).startswith("INSERT")
        return updater.run("SELECT id FROM archive ORDER BY id")


@pytest.mark.parametrize(("write_sql", "expected"), WRITES)
def test_index_scan_returns_every_row(shared_cluster: Cluster, write_sql: str, expected: str) -> None:
    assert archive_behind_update(shared_cluster, write_sql, "position") == expected


@pytest.mark.parametrize(("write_sql", "expected"), WRITES)
def test_table_scan_returns_every_row_control(shared_cluster: Cluster, write_sql: str, expected: str) -> None:
    assert archive_behind_update(shared_cluster, write_sql, "position + 0") == expected
