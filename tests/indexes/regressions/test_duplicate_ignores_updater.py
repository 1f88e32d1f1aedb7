"""An INSERT of an existing key must wait for a transaction that has updated that row, which may still delete it."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions


def test_insert_waits_for_the_updater(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (inserter, updater):
        updater.run_checked("CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs VALUES (1, 'new')")
        updater.run_checked("BEGIN; UPDATE jobs SET state = 'running'")
        future = inserter.start_blocked("INSERT INTO jobs VALUES (1, 'new')")
        updater.run_checked("DELETE FROM jobs; COMMIT")
        assert get_summary(future) == "INSERT 0 1"


SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, name text UNIQUE, rank int UNIQUE DEFERRABLE, state text);
            INSERT INTO jobs VALUES (1, 'a', 1, 'new'), (2, 'b', 2, 'new')"""
INSERTS = [
    "INSERT INTO jobs VALUES (1)",
    "INSERT INTO jobs VALUES (3, 'a')",
    "INSERT INTO jobs VALUES (3, 'c', 1)",
    "INSERT INTO jobs VALUES (1) ON CONFLICT (id) DO NOTHING",
    "INSERT INTO jobs VALUES (3, 'a') ON CONFLICT (name) DO NOTHING",
    "INSERT INTO jobs VALUES (1, 'c') ON CONFLICT (name) DO UPDATE SET state = ''",
]


def get_duplicate_summary(insert_sql: str) -> str:
    return "INSERT 0 0" if insert_sql.endswith("NOTHING") else "23505"


@pytest.mark.parametrize("insert_sql", INSERTS)
@pytest.mark.parametrize(
    ("lock_sql", "is_deleted"),
    [("", True), ("SELECT FROM jobs FOR UPDATE", True), ("SELECT FROM jobs WHERE id = 1 FOR NO KEY UPDATE", False)],
)
def test_each_kind_of_insert_waits(shared_cluster: Cluster, insert_sql: str, lock_sql: str, is_deleted: bool) -> None:
    with open_sessions(shared_cluster, 0, 1) as (inserter, updater):
        updater.run_checked(SCHEMA)
        updater.run_checked(f"BEGIN; {lock_sql}; UPDATE jobs SET state = 'running' WHERE id = 1")
        future = inserter.start_blocked(insert_sql)
        updater.run_checked(f"DELETE FROM jobs WHERE {is_deleted}; COMMIT")
        assert get_summary(future) == ("INSERT 0 1" if is_deleted else get_duplicate_summary(insert_sql))


def test_insert_waits_only_for_the_rows_that_an_upsert_updated(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (inserter, updater):
        updater.run_checked(SCHEMA)
        updater.run_checked(
            "BEGIN; INSERT INTO jobs VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET state = '' WHERE jobs.id = 2"
        )
        assert inserter.run("INSERT INTO jobs VALUES (1)") == "23505"
        inserter.start_blocked("INSERT INTO jobs VALUES (2)")


@pytest.mark.parametrize(
    "lock_sql",
    [
        "SELECT FROM jobs FOR UPDATE",
        "SELECT FROM jobs WHERE id = 1 FOR NO KEY UPDATE",
        "SELECT FROM jobs FOR UPDATE; SAVEPOINT locked; UPDATE jobs SET state = ''; ROLLBACK TO locked",
        "INSERT INTO jobs VALUES (1) ON CONFLICT (id) DO UPDATE SET state = '' WHERE jobs.state = 'done'",
        "INSERT INTO jobs VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET state = '' WHERE jobs.state = 'done'",
    ],
)
def test_insert_does_not_wait_for_a_lock_without_update(shared_cluster: Cluster, lock_sql: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (inserter, locker):
        locker.run_checked(SCHEMA)
        locker.run_checked(f"BEGIN; {lock_sql}")
        assert list(map(inserter.run, INSERTS)) == list(map(get_duplicate_summary, INSERTS))
