"""A SHARE lock must block every writer of a compute node that was restarted while the lock is held."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions

TABLES = "CREATE TABLE events (amount int); CREATE TABLE orders (id int PRIMARY KEY, amount int)"
# The statement that takes the lock, and a write that must wait for it.
CASES = {
    "insert beside LOCK TABLE": ("LOCK events IN SHARE MODE", "INSERT INTO events VALUES (1)"),
    "insert beside CREATE INDEX": ("CREATE INDEX ON events (amount)", "INSERT INTO events VALUES (1)"),
    "merge of no row": (
        "CREATE INDEX ON orders (amount)",
        "MERGE INTO orders USING (SELECT 9 AS id) AS source ON orders.id = source.id WHEN MATCHED THEN DELETE",
    ),
}


def check_write_waits(cluster: Cluster, case_name: str, is_restarted: bool) -> None:
    lock_statement, write = CASES[case_name]
    cluster.query(TABLES)
    with open_sessions(cluster, 0) as (holder,):
        holder.run_checked(f"RESET search_path; BEGIN; {lock_statement}")
        if is_restarted:
            cluster.restart_node("compute-1")
        with open_sessions(cluster, 1) as (writer,):
            writer.run_checked("RESET search_path; SET lock_timeout = 1000")
            results = [writer.run(write), holder.run("SELECT count(*) FROM events"), holder.run("COMMIT")]
    assert results == ["55P03", "0", "COMMIT"]


@pytest.mark.parametrize("case_name", CASES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_write_waits_for_share_lock(cluster: Cluster, case_name):
    check_write_waits(cluster, case_name, is_restarted=True)


@pytest.mark.parametrize("case_name", CASES)
def test_write_waits_for_share_lock_control(cluster: Cluster, case_name):
    check_write_waits(cluster, case_name, is_restarted=False)
