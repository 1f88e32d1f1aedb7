"""An upsert that waits for a primary key must not hold the key of its arbiter index, which PostgreSQL writes later."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions


def insert_behind_writer(cluster: Cluster, conflict_clause: str) -> list[str]:
    with open_sessions(cluster, 0, 1) as (waiter, writer):
        writer.run_checked("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE)")
        writer.run_checked("BEGIN; INSERT INTO users VALUES (1, NULL)")
        future = waiter.start_blocked(f"INSERT INTO users VALUES (1, 'a') {conflict_clause}")
        summary = writer.run("UPDATE users SET email = 'a'")
        writer.run_checked("ROLLBACK")
        return [summary, get_summary(future)]


def test_upsert_does_not_deadlock(shared_cluster: Cluster) -> None:
    assert insert_behind_writer(shared_cluster, "ON CONFLICT (email) DO NOTHING") == ["UPDATE 1", "INSERT 0 1"]


def test_plain_insert_does_not_deadlock_control(shared_cluster: Cluster) -> None:
    assert insert_behind_writer(shared_cluster, "") == ["UPDATE 1", "INSERT 0 1"]


@pytest.mark.parametrize("id_constraint", ["PRIMARY KEY", "UNIQUE"])
@pytest.mark.parametrize(
    ("writer_sql", "expected_summary", "expected_rows"),
    [
        ("UPDATE users SET email = 'a'", "INSERT 0 2", "1,a,1 2,b,0"),
        ("UPDATE users SET email = 'c'", "23505", "1,c,0"),
        ("DELETE FROM users", "INSERT 0 2", "1,a,0 2,b,0"),
    ],
)
def test_upsert_searches_again_after_its_wait(
    shared_cluster: Cluster, id_constraint: str, writer_sql: str, expected_summary: str, expected_rows: str
) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, writer):
        writer.run_checked(f"CREATE TABLE users (id int {id_constraint}, email text UNIQUE, update_count int)")
        writer.run_checked("BEGIN; INSERT INTO users VALUES (1, NULL, 0)")
        future = waiter.start_blocked(
            "INSERT INTO users VALUES (2, 'b', 0), (1, 'a', 0) ON CONFLICT (email) DO UPDATE SET update_count = 1"
        )
        writer.run_checked(f"{writer_sql}; COMMIT")
        assert get_summary(future) == expected_summary
        assert writer.run("SELECT * FROM users ORDER BY id") == expected_rows


def test_upsert_reports_a_duplicate_of_a_locked_row(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (inserter, locker):
        locker.run_checked("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE); INSERT INTO users VALUES (1)")
        locker.run_checked("BEGIN; SELECT FROM users FOR UPDATE")
        assert inserter.run("INSERT INTO users VALUES (1, 'a') ON CONFLICT (email) DO NOTHING") == "23505"


@pytest.mark.parametrize("key_sql", ["id", "negate_number(id)"])
@pytest.mark.parametrize(
    "writer_sql",
    [
        "BEGIN; INSERT INTO users VALUES (1)",
        "INSERT INTO users VALUES (1); COMMIT; BEGIN; UPDATE users SET email = NULL",
    ],
)
def test_wait_for_any_index_holds_no_arbiter_key(shared_cluster: Cluster, key_sql: str, writer_sql: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, writer):
        writer.run_checked(
            f"""CREATE FUNCTION negate_number(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN -n; END';
                CREATE TABLE users (id int, email text);
                CREATE UNIQUE INDEX ON users ({key_sql}); CREATE UNIQUE INDEX ON users (email)"""
        )
        writer.run_checked(writer_sql)
        future = waiter.start_blocked("INSERT INTO users VALUES (1, 'a') ON CONFLICT (email) DO NOTHING")
        writer.run_checked("UPDATE users SET email = 'a'; DELETE FROM users; COMMIT")
        assert get_summary(future) == "INSERT 0 1"
