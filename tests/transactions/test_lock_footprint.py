"""A statement holds only the locks that PostgreSQL's would, both while it waits and afterwards."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SEATS = """
    CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE, note text);
    INSERT INTO seats SELECT n, n FROM generate_series(1, 5) n; ANALYZE seats;
    CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (1, 0);
    CREATE FUNCTION count_change() RETURNS int LANGUAGE sql AS 'UPDATE counters SET total = total + 1 RETURNING 1';
    CREATE FUNCTION count_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM count_change(); RETURN OLD; END'"""
TRIGGER = "CREATE TRIGGER count_row BEFORE UPDATE OR DELETE ON seats FOR EACH ROW EXECUTE FUNCTION count_row()"
LOCK_COUNTER = "SELECT FROM counters FOR UPDATE"
UPSERT = "INSERT INTO seats SELECT n, 100 + n FROM generate_series(0, 5) n ON CONFLICT (id) DO UPDATE SET note = 'a'"
TAGS = "CREATE TABLE tags (id int PRIMARY KEY, name text UNIQUE, use_count int); INSERT INTO tags VALUES (1, 'a', 0)"
SLIDES = """CREATE TABLE slides (id int PRIMARY KEY, position int UNIQUE DEFERRABLE INITIALLY DEFERRED);
            INSERT INTO slides VALUES (1, 1)"""


@pytest.mark.parametrize(
    ("setup", "blocker_sql", "sql"),
    [
        (TRIGGER, LOCK_COUNTER, "UPDATE seats SET note = 'a'"),
        (TRIGGER, LOCK_COUNTER, "DELETE FROM seats USING counters"),
        ("SELECT", LOCK_COUNTER, "UPDATE seats SET note = count_change()"),
        ("SELECT", LOCK_COUNTER, "DELETE FROM seats RETURNING count_change()"),
        ("SELECT", LOCK_COUNTER, "SELECT count_change() FROM seats FOR UPDATE"),
        ("SELECT", "SELECT FROM seats WHERE id = 1 FOR KEY SHARE", "UPDATE seats SET code = -code"),
        ("SELECT", "INSERT INTO seats VALUES (9, 100)", UPSERT),
        (
            "DELETE FROM counters",
            "INSERT INTO counters VALUES (1)",
            "WITH gone AS (DELETE FROM seats RETURNING id) INSERT INTO counters SELECT id FROM gone",
        ),
    ],
)
def test_statement_that_waits_at_its_first_row_holds_no_later_row(
    shared_cluster: Cluster, setup: str, blocker_sql: str, sql: str
) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, blocker):
        blocker.run_checked(f"{SEATS}; {setup}")
        blocker.run_checked(f"BEGIN; {blocker_sql}")
        future = waiter.start_blocked(sql)
        assert blocker.run("SELECT id FROM seats WHERE id BETWEEN 2 AND 5 FOR UPDATE SKIP LOCKED") == "2 3 4 5"
        blocker.run_checked("ROLLBACK")
        assert future.result().sqlstate is None


@pytest.mark.parametrize("sql", ["UPDATE seats SET note = 'a'", "SELECT FROM seats FOR UPDATE"])
def test_batch_leaves_the_keys_of_deleted_rows_unlocked(shared_cluster: Cluster, sql: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, other):
        other.run_checked(SEATS)
        other.run_checked("BEGIN; DELETE FROM seats WHERE id IN (1, 3, 4); INSERT INTO seats VALUES (3)")
        waiter.run_checked("BEGIN")
        future = waiter.start_blocked(sql)
        other.run_checked("COMMIT; SET lock_timeout = '10s'")
        assert get_summary(future) in ("UPDATE 2", " ")
        assert other.run("SELECT id FROM seats FOR UPDATE SKIP LOCKED") == "3"
        assert other.run("INSERT INTO seats VALUES (4)") == "INSERT 0 1"


def test_skipped_row_leaves_its_other_keys_unlocked(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (skipper, other):
        other.run_checked(f"{TAGS}; SET lock_timeout = '10s'")
        skipper.run_checked("BEGIN; INSERT INTO tags VALUES (3, 'c'), (2, 'a') ON CONFLICT DO NOTHING")
        assert other.run("INSERT INTO tags VALUES (2, 'b')") == "INSERT 0 1"
        other.run_checked("SET lock_timeout = '200ms'")
        assert other.run("INSERT INTO tags VALUES (3, 'd')") == "55P03"


def test_search_for_a_conflict_holds_no_key_while_it_waits(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, other):
        other.run_checked(TAGS)
        other.run_checked("BEGIN; SAVEPOINT point; INSERT INTO tags VALUES (3, 'b')")
        future = waiter.start_blocked("INSERT INTO tags VALUES (2, 'b') ON CONFLICT DO NOTHING")
        other.run_checked("UPDATE tags SET name = 'c' WHERE id = 3; INSERT INTO tags VALUES (2, 'd'); COMMIT")
        assert get_summary(future) == "INSERT 0 0"


def test_upsert_leaves_a_row_that_no_longer_conflicts_unlocked(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, other):
        other.run_checked(TAGS)
        other.run_checked("BEGIN; SELECT FROM tags FOR UPDATE")
        waiter.run_checked("BEGIN")
        future = waiter.start_blocked(
            "INSERT INTO tags VALUES (2, 'a') ON CONFLICT (name) DO UPDATE SET use_count = 1 RETURNING id"
        )
        other.run_checked("UPDATE tags SET name = 'b'; COMMIT")
        assert get_summary(future) == "2"
        assert other.run("SELECT id FROM tags FOR UPDATE SKIP LOCKED") == "1"


@pytest.mark.parametrize(
    ("change", "position", "ending", "expected"),
    [
        ("INSERT INTO slides VALUES (2, 2)", 2, "COMMIT", "23505"),
        ("INSERT INTO slides VALUES (2, 2)", 2, "ROLLBACK", "COMMIT"),
        ("DELETE FROM slides", 1, "COMMIT", "COMMIT"),
        ("DELETE FROM slides", 1, "ROLLBACK", "23505"),
    ],
)
def test_deferred_unique_check_waits_at_the_commit(
    shared_cluster: Cluster, change: str, position: int, ending: str, expected: str
) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, other):
        other.run_checked(SLIDES)
        other.run_checked(f"BEGIN; {change}")
        waiter.run_checked(f"BEGIN; INSERT INTO slides VALUES (3, {position})")
        future = waiter.start_blocked("COMMIT")
        other.run_checked(ending)
        assert get_summary(future) == expected


def test_lock_timeout_of_an_insert_is_not_a_skipped_row(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (waiter, other):
        other.run_checked(SEATS)
        other.run_checked("BEGIN; INSERT INTO counters VALUES (2)")
        waiter.run_checked("SET lock_timeout = '200ms'")
        sql = "INSERT INTO counters SELECT id + 1 FROM seats FOR UPDATE SKIP LOCKED"
        assert waiter.run(sql) == "55P03"


def test_deleted_rows_do_not_split_their_batches(shared_cluster: Cluster) -> None:
    def count_requests() -> float:
        return shared_cluster.get_metrics("compute-0")["waterline_client_pooled_requests_total"]

    with open_sessions(shared_cluster, 0, 1) as (waiter, other):
        other.run_checked("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 2000)")
        other.run_checked("BEGIN; DELETE FROM jobs WHERE id % 4 > 0")
        future = waiter.start_blocked("DELETE FROM jobs")
        # Only a transaction that is older than a second reads the retention floor.
        other.run_checked("SELECT pg_sleep(1)")
        old_count = count_requests()
        other.run_checked("COMMIT")
        assert get_summary(future) == "DELETE 500"
        # Each deleted row takes one request to look for a move, and one to read the retention floor.
        assert 0 < count_requests() - old_count < 2 * 1500 + 500
