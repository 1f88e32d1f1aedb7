"""A row version has one identity in a transaction, whatever its key has held and whichever statements came before."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.oracle import Oracle
from harness.sessions import get_summary, open_sessions

JOBS = "CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs VALUES (1, 'a'), (5, 'b')"
MOVE = "UPDATE jobs SET id = {1} WHERE id = {0}"
CHANGES_UNDER_CURSOR = [
    [MOVE.format(1, 2), MOVE.format(2, 1), MOVE.format(1, 3)],
    [MOVE.format(1, 2), MOVE.format(5, 1)],
    ["UPDATE jobs SET state = 'c'", "DELETE FROM jobs WHERE id = 1", MOVE.format(5, 1), MOVE.format(1, 2)],
    [MOVE.format(1, 2), "DELETE FROM jobs WHERE id = 2", "INSERT INTO jobs VALUES (2, 'c')"],
    [MOVE.format(1, 2), "UPDATE jobs SET state = 'c'", "INSERT INTO jobs VALUES (1, 'd')", MOVE.format(1, 3)],
]


@pytest.fixture
def oracle(shared_cluster: Cluster) -> Iterator[Oracle]:
    with Oracle.connect(shared_cluster) as oracle:
        yield oracle


@pytest.mark.parametrize("is_new_table", [False, True])
@pytest.mark.parametrize("changes", CHANGES_UNDER_CURSOR)
def test_current_of_follows_own_changes(oracle: Oracle, changes: list[str], is_new_table: bool) -> None:
    oracle.check_statements(
        *(["BEGIN", JOBS] if is_new_table else [JOBS, "BEGIN"]),
        *("DECLARE rows CURSOR FOR SELECT * FROM jobs WHERE state = 'a'", "FETCH rows", *changes),
        *("DELETE FROM jobs WHERE CURRENT OF rows RETURNING *", "COMMIT", "TABLE jobs"),
    )


@pytest.mark.parametrize(
    ("changes", "expected"), list(zip(CHANGES_UNDER_CURSOR, ["3,a", "2,a", "DELETE 0", "DELETE 0", "2,c"], strict=True))
)
def test_current_of_follows_committed_changes(shared_cluster: Cluster, changes: list[str], expected: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (reader, writer):
        reader.run_checked(JOBS)
        reader.run_checked("BEGIN; DECLARE rows CURSOR FOR SELECT * FROM jobs WHERE state = 'a'; FETCH rows")
        for change in changes:
            writer.run_checked(change)
        assert reader.run("DELETE FROM jobs WHERE CURRENT OF rows RETURNING *") == expected


@pytest.mark.parametrize("condition", ["ctid::text = NEW.ctid::text", "ctid = ANY(ARRAY[NEW.ctid, other])"])
def test_trigger_finds_its_row_once(oracle: Oracle, condition: str) -> None:
    oracle.check_statements(
        f"""{JOBS}; CREATE TABLE matches (id int);
            CREATE FUNCTION find_row() RETURNS trigger LANGUAGE plpgsql AS $$
            DECLARE other tid := (SELECT ctid FROM jobs WHERE id = NEW.id);
            BEGIN INSERT INTO matches SELECT id FROM jobs WHERE {condition}; RETURN NULL; END$$;
            CREATE TRIGGER find_row AFTER INSERT OR UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION find_row()""",
        *(
            "SET enable_seqscan = off",
            "INSERT INTO jobs VALUES (2), (3)",
            "UPDATE jobs SET state = 'c'",
            "TABLE matches",
        ),
    )


def test_row_that_a_join_yields_twice_is_skipped_after_a_function_updated_it(oracle: Oracle) -> None:
    oracle.check_statements(
        JOBS,
        "CREATE FUNCTION mark_job(int) RETURNS int LANGUAGE sql AS "
        "$$UPDATE jobs SET state = 'f' WHERE id = $1 RETURNING 1$$",
        "UPDATE jobs SET state = 'c' FROM (VALUES (1), (1)) AS ids (id) WHERE jobs.id = ids.id "
        "RETURNING mark_job(jobs.id)",
        "TABLE jobs",
    )


def test_duplicate_key_precedes_a_serialization_failure(oracle: Oracle) -> None:
    oracle.check_statements(JOBS, "BEGIN ISOLATION LEVEL REPEATABLE READ", "UPDATE jobs SET id = id + 4", "ROLLBACK")


def test_row_that_moved_once_is_followed(shared_cluster: Cluster) -> None:
    """The other transaction also updates and then moves the row that had the new key."""
    with open_sessions(shared_cluster, 0, 1) as (updater, other):
        other.run_checked(JOBS)
        other.run_checked("BEGIN; INSERT INTO jobs VALUES (8); UPDATE jobs SET id = 9 WHERE id = 8")
        other.run_checked(f"UPDATE jobs SET state = 'c' WHERE id = 5; {MOVE.format(5, 6)}; {MOVE.format(1, 5)}")
        future = updater.start_blocked("UPDATE jobs SET state = 'd' WHERE state = 'a' RETURNING id")
        other.run_checked("COMMIT")
        assert get_summary(future) == "5"


def test_delete_that_a_trigger_cancels_does_not_block_an_insert(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (deleter, inserter):
        deleter.run_checked(
            f"""{JOBS}; CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                CREATE TRIGGER keep_row BEFORE DELETE ON jobs FOR EACH ROW EXECUTE FUNCTION keep_row()"""
        )
        deleter.run_checked("BEGIN; DELETE FROM jobs WHERE id = 1; DELETE FROM jobs")
        inserter.run_checked("SET lock_timeout = '10s'")
        assert inserter.run("INSERT INTO jobs VALUES (1), (5) ON CONFLICT DO NOTHING") == "INSERT 0 0"


@pytest.mark.parametrize(
    ("other_change", "action", "amount", "expected"),
    [
        ("UPDATE items SET amount = 2", "UPDATE items SET note = 'a'", 2, "2"),
        ("UPDATE items SET amount = 2", "DELETE FROM items", 1, "SELECT 0"),
        ("DELETE FROM items", "INSERT INTO items SELECT id, 7 FROM items", 1, "SELECT 0"),
    ],
)
@pytest.mark.parametrize("is_update_target", [False, True])
def test_later_action_of_a_rule_reads_entries_that_match_its_rows(
    shared_cluster: Cluster, other_change: str, action: str, amount: int, expected: str, is_update_target: bool
) -> None:
    """Key 1 has two versions in the rule's snapshot, so only the scan of an UPDATE's target avoids 40001."""
    later_action = "UPDATE items SET note = 'b'" if is_update_target else "INSERT INTO amounts SELECT amount FROM items"
    with open_sessions(shared_cluster, 0, 1) as (updater, other):
        updater.run_checked(
            f"""CREATE TABLE items (id int PRIMARY KEY, amount int, note text); CREATE INDEX ON items (amount);
                INSERT INTO items VALUES (1, 1); CREATE TABLE amounts (amount int); CREATE TABLE events (id int);
                CREATE RULE change AS ON INSERT TO events DO INSTEAD (
                    {action}; {later_action} WHERE amount = {amount})"""
        )
        other.run_checked(f"BEGIN; {other_change}")
        future = updater.start_blocked("INSERT INTO events VALUES (1)")
        other.run_checked("COMMIT")
        if is_update_target:
            assert future.result().sqlstate is None
            assert other.run("SELECT amount FROM items WHERE note = 'b'") == expected
        else:
            assert get_summary(future) == "40001"


def test_rounded_maximum_timestamp_is_readable_inside_other_types(oracle: Oracle) -> None:
    oracle.check_statements(
        "CREATE TABLE offers (id timestamp(0) PRIMARY KEY, times timestamptz(0)[], period tsrange)",
        """INSERT INTO offers SELECT time, ARRAY[time AT TIME ZONE 'UTC'], tsrange('2020-01-01', time::timestamp(0))
           FROM (VALUES (timestamp '294276-12-31 23:59:59.999999')) AS times (time)""",
        *("TABLE offers", "DELETE FROM offers RETURNING *"),
    )


@pytest.mark.parametrize(
    ("changes", "expected"), list(zip(CHANGES_UNDER_CURSOR, ["3", "2", "UPDATE 0", "UPDATE 0", "2"], strict=True))
)
def test_writer_follows_all_moves_of_one_transaction(
    shared_cluster: Cluster, changes: list[str], expected: str
) -> None:
    with open_sessions(shared_cluster, 0, 1) as (updater, other):
        other.run_checked(JOBS)
        other.run_checked(f"BEGIN; {'; '.join(changes)}; SAVEPOINT point; UPDATE jobs SET id = -id; ROLLBACK TO point")
        future = updater.start_blocked("UPDATE jobs SET state = 'e' WHERE id < 4 RETURNING id")
        other.run_checked("COMMIT")
        assert get_summary(future) == expected


def test_longest_key_can_be_changed(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0) as (session,):
        session.run_checked("CREATE TABLE blobs (id bytea PRIMARY KEY)")
        session.run_checked("INSERT INTO blobs VALUES (repeat('a', 16381)::bytea)")
        assert session.run("UPDATE blobs SET id = 'b' RETURNING length(id)") == "1"


@pytest.mark.parametrize("index_kind", ["INDEX", "UNIQUE INDEX"])
@pytest.mark.parametrize(
    ("clauses", "expected"),
    [
        ("ORDER BY amount", "20 25 30 40 40"),
        ("ORDER BY amount DESC", "40 40 30 25 20"),
        ("WHERE amount IN (10, 25, 40, 50, 60) ORDER BY amount", "25 40 40"),
    ],
)
def test_later_action_of_a_rule_merges_own_rows_with_those_of_its_snapshot(
    shared_cluster: Cluster, index_kind: str, clauses: str, expected: str
) -> None:
    """Only rows 2 to 4 are in the snapshot, so no key has two versions. Row 5 takes the value that row 4 has there."""
    with open_sessions(shared_cluster, 0, 1) as (updater, other):
        updater.run_checked(
            f"""CREATE TABLE items (id int PRIMARY KEY, amount int, note text); CREATE {index_kind} ON items (amount);
                INSERT INTO items SELECT id, 10 * id FROM generate_series(2, 4) AS id;
                CREATE TABLE results (position serial, id int, amount int); CREATE TABLE events (id int);
                CREATE RULE change AS ON INSERT TO events DO INSTEAD (
                    INSERT INTO items VALUES (1), (5), (6) ON CONFLICT (id) DO UPDATE SET note = 'a';
                    DELETE FROM items WHERE id = 6;
                    INSERT INTO results (id, amount) SELECT id, amount FROM items {clauses});
                SET enable_seqscan = off; SET enable_sort = off"""
        )
        other.run_checked("BEGIN; UPDATE items SET amount = 45 WHERE id = 4")
        other.run_checked("INSERT INTO items VALUES (1, 25), (5, 40), (6, 50), (7, 5)")
        future = updater.start_blocked("INSERT INTO events VALUES (1)")
        other.run_checked("COMMIT")
        assert future.result().sqlstate is None
        assert other.run("SELECT amount FROM results ORDER BY position") == expected
        assert other.run("SELECT id FROM results WHERE amount = 40 ORDER BY id") == "4 5"
