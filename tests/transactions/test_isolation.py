"""Concurrent transactions on different compute nodes wait, recheck and fail as they do in one PostgreSQL server."""

import uuid
from collections.abc import Iterator

import pytest

from harness.cluster import Cluster
from harness.sessions import Session, get_summary, open_sessions

LOCK_MODES = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"]


Sessions = tuple[Session, Session]


@pytest.fixture
def sessions(shared_cluster: Cluster) -> Iterator[Sessions]:
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked("""
            CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE, balance int);
            CREATE TABLE payments (id int PRIMARY KEY, account_id int REFERENCES accounts);
            INSERT INTO accounts VALUES (1, 'a', 100), (2, 'b', 100)""")
        yield first, second


@pytest.mark.parametrize(
    ("first_change", "condition", "expected"),
    [
        ("UPDATE accounts SET balance = 150", "id = 1", "1,151"),
        ("UPDATE accounts SET balance = 150", "name = 'a'", "1,151"),
        ("UPDATE accounts SET balance = 150", "id = 1 AND balance = 100", "UPDATE 0"),
        ("UPDATE accounts SET id = 7", "name = 'a'", "7,101"),
        ("UPDATE accounts SET id = 7", "id = 1", "UPDATE 0"),
        ("DELETE FROM accounts", "name = 'a'", "UPDATE 0"),
        ("DELETE FROM accounts", "id = 1", "UPDATE 0"),
    ],
)
def test_read_committed_waits_and_rechecks(
    sessions: Sessions, first_change: str, condition: str, expected: str
) -> None:
    first, second = sessions
    first.run_checked(f"BEGIN; {first_change} WHERE id = 1")
    update = second.start_blocked(f"UPDATE accounts SET balance = balance + 1 WHERE {condition} RETURNING id, balance")
    first.run_checked("COMMIT")
    assert get_summary(update) == expected


BY_KEY_STATEMENTS = {
    "UPDATE accounts SET balance = 0 WHERE id = {}": "UPDATE 0",
    "DELETE FROM accounts WHERE id = {}": "DELETE 0",
    "SELECT id FROM accounts WHERE id = {} FOR UPDATE": "SELECT 0",
    "INSERT INTO payments VALUES (1, {})": "23503",
}


@pytest.mark.parametrize(("statement", "expected"), BY_KEY_STATEMENTS.items())
def test_uncommitted_insert_is_not_waited_for(sessions: Sessions, statement: str, expected: str) -> None:
    first, second = sessions
    first.run_checked("BEGIN; INSERT INTO accounts VALUES (3)")
    assert second.run(statement.format(3)) == expected


@pytest.mark.parametrize(("statement", "expected"), BY_KEY_STATEMENTS.items())
def test_row_that_was_deleted_and_inserted_again_is_skipped(sessions: Sessions, statement: str, expected: str) -> None:
    first, second = sessions
    first.run_checked("BEGIN; DELETE FROM accounts")
    waiter = second.start_blocked(statement.format(1))
    first.run_checked("INSERT INTO accounts VALUES (1); COMMIT")
    assert get_summary(waiter) == expected


def test_update_by_key_ignores_a_row_inserted_after_its_first_read(sessions: Sessions) -> None:
    first, second = sessions
    first.run_checked("""
        CREATE FUNCTION get_next_id(step int) RETURNS int STABLE LANGUAGE plpgsql AS $$
        DECLARE last_id int := (SELECT max(id) FROM accounts);
        BEGIN PERFORM pg_advisory_xact_lock(6); RETURN last_id + step; END $$;
        SELECT pg_advisory_lock(6)""")
    second.run_checked("SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off")
    second.run_checked("PREPARE clear AS UPDATE accounts SET balance = 0 WHERE id = get_next_id($1)")
    update = second.start_blocked("EXECUTE clear(1)")
    first.run_checked("INSERT INTO accounts VALUES (3)")
    first.run_checked("SELECT pg_advisory_unlock(6)")
    assert get_summary(update) == "UPDATE 0"


@pytest.mark.parametrize("evicts", [False, True])
def test_row_that_later_transactions_replaced_is_skipped(
    shared_cluster: Cluster, sessions: Sessions, evicts: bool
) -> None:
    first, second = sessions
    first.run_checked("INSERT INTO accounts VALUES (3, 'c', 100); SELECT pg_advisory_lock(5)")
    update = second.start_blocked(
        "UPDATE accounts SET balance = balance + 1 WHERE (SELECT pg_advisory_xact_lock(5) FROM accounts LIMIT 1) "
        "IS NOT NULL RETURNING id, balance"
    )
    first.run_checked("DELETE FROM accounts WHERE id = 2")
    first.run_checked("INSERT INTO accounts VALUES (2, 'b', 0)")
    for _ in range(3):
        first.run_checked("UPDATE accounts SET balance = balance + 10 WHERE id > 1")
    if evicts:
        shared_cluster.tier(evict=True)
    first.run_checked("SELECT pg_advisory_unlock(5)")
    assert get_summary(update) == "1,101 3,131"


@pytest.mark.parametrize(("ending", "expected"), [("COMMIT", "40001"), ("ROLLBACK", "UPDATE 1")])
def test_repeatable_read_fails_on_concurrent_update(sessions: Sessions, ending: str, expected: str) -> None:
    first, second = sessions
    first.run_checked("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1")
    second.run_checked("BEGIN ISOLATION LEVEL REPEATABLE READ")
    update = second.start_blocked("UPDATE accounts SET balance = 1 WHERE id = 1")
    first.run_checked(ending)
    assert get_summary(update) == expected


def test_snapshots_are_fixed_when_they_are_taken(sessions: Sessions) -> None:
    first, second = sessions
    first.run_checked("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    second.run_checked("UPDATE accounts SET balance = 0")
    assert first.run("SELECT sum(balance) FROM accounts") == "200"
    first.run_checked("COMMIT; BEGIN; DECLARE totals CURSOR FOR SELECT sum(balance) FROM accounts")
    second.run_checked("UPDATE accounts SET balance = 1")
    assert first.run("SELECT sum(balance) FROM accounts") == "2"
    assert first.run("FETCH totals") == "0"


@pytest.mark.parametrize(("level", "expected"), [("REPEATABLE READ", "COMMIT"), ("SERIALIZABLE", "40001")])
@pytest.mark.parametrize(
    "change", ["UPDATE accounts SET balance = -50 WHERE id = {}", "INSERT INTO accounts VALUES (1{})"]
)
def test_only_serializable_prevents_write_skew(sessions: Sessions, change: str, level: str, expected: str) -> None:
    for account_id, session in enumerate(sessions, start=1):
        session.run_checked(f"BEGIN ISOLATION LEVEL {level}; SELECT count(*), sum(balance) FROM accounts")
        session.run_checked(change.format(account_id))
    assert [session.run("COMMIT") for session in sessions] == ["COMMIT", expected]


def test_serializable_commit_ignores_writers_that_have_not_committed(sessions: Sessions) -> None:
    first, second = sessions
    second.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE accounts SET balance = 0 WHERE id = 2")
    first.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE accounts; INSERT INTO payments VALUES (1)")
    assert [session.run("COMMIT") for session in sessions] == ["COMMIT", "COMMIT"]


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ("UPDATE accounts SET balance = 0 WHERE id = 2", "COMMIT"),
        ("UPDATE accounts SET balance = 0 WHERE id = 1", "40001"),
        ("DELETE FROM accounts WHERE id = 1", "40001"),
        ("INSERT INTO accounts VALUES (0)", "40001"),
    ],
)
def test_serializable_reads_are_validated_after_eviction(
    shared_cluster: Cluster, sessions: Sessions, change: str, expected: str
) -> None:
    first, second = sessions
    first.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL enable_seqscan = off")
    first.run_checked("SELECT FROM accounts WHERE id < 2; INSERT INTO payments VALUES (1)")
    second.run_checked(change)
    shared_cluster.tier(evict=True)
    assert first.run("COMMIT") == expected


def test_row_lock_wait_names_its_blockers(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 0, 1) as (waiter, local_holder, remote_holder):
        waiter.run_checked("CREATE TABLE counters (id int PRIMARY KEY); INSERT INTO counters VALUES (1)")
        for holder in (local_holder, remote_holder):
            holder.run_checked("BEGIN; SELECT FROM counters FOR SHARE")
        delete = waiter.start_blocked("DELETE FROM counters")
        sql = f"SELECT wait_event, pg_blocking_pids(pid) FROM pg_stat_activity WHERE pid = {waiter.pid}"
        assert local_holder.run(sql) == "transactionid,{{{},{}}}".format(*sorted([local_holder.pid, remote_holder.pid]))
        for holder in (local_holder, remote_holder):
            holder.run_checked("COMMIT")
        assert get_summary(delete) == "DELETE 1"
        assert local_holder.run(f"SELECT pg_blocking_pids({waiter.pid})") == "{}"


def test_lock_modes_conflict_as_in_postgres(sessions: Sessions) -> None:
    first, second = sessions
    for held_strength, held_mode in enumerate(LOCK_MODES):
        first.run_checked(f"BEGIN; SELECT FROM accounts WHERE id = 1 FOR {held_mode}")
        for requested_strength, requested_mode in enumerate(LOCK_MODES):
            expected = "55P03" if held_strength + requested_strength >= 3 else "1"
            actual = second.run(f"SELECT id FROM accounts WHERE id = 1 FOR {requested_mode} NOWAIT")
            assert actual == expected, (held_mode, requested_mode)
        first.run_checked("COMMIT")


def test_skip_locked_and_savepoint_release(sessions: Sessions) -> None:
    first, second = sessions
    first.run_checked("BEGIN; SAVEPOINT point; UPDATE accounts SET balance = 0 WHERE id = 1")
    assert second.run("SELECT id FROM accounts FOR UPDATE SKIP LOCKED") == "2"
    first.run_checked("ROLLBACK TO point")
    assert second.run("SELECT id FROM accounts FOR UPDATE SKIP LOCKED") == "1 2"


def test_waits_end_on_timeout_and_cancellation(sessions: Sessions) -> None:
    first, second = sessions
    update = "UPDATE accounts SET balance = 0 WHERE id = 1"
    first.run_checked(f"BEGIN; {update}")
    assert second.run(f"SET LOCAL lock_timeout = 50; {update}") == "55P03"
    assert second.run(f"SET LOCAL statement_timeout = 50; {update}") == "57014"
    blocked_update = second.start_blocked(update)
    second.connection.cancel_safe()
    assert get_summary(blocked_update) == "57014"
    first.run_checked("COMMIT")
    assert second.run(update) == "UPDATE 1"


def test_deadlock_has_one_victim(sessions: Sessions) -> None:
    first, second = sessions
    first.run_checked("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1")
    second.run_checked("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2")
    updates = [session.start("UPDATE accounts SET balance = 1") for session in sessions]
    assert sorted(map(get_summary, updates)) == ["40P01", "UPDATE 2"]


@pytest.mark.parametrize(
    ("second_row", "ending", "expected"),
    [
        ("(3, 'x', 1)", "COMMIT", "23505"),
        ("(4, 'c', 1)", "COMMIT", "23505"),
        ("(3, 'c', 1)", "ROLLBACK", "1"),
        ("(4, 'c', 1) ON CONFLICT DO NOTHING", "COMMIT", "INSERT 0 0"),
        ("(3, 'x', 1) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1", "COMMIT", "11"),
        ("(4, 'c', 1) ON CONFLICT (name) DO UPDATE SET balance = accounts.balance + 1", "COMMIT", "11"),
    ],
)
def test_insert_waits_for_uncommitted_duplicate(
    sessions: Sessions, second_row: str, ending: str, expected: str
) -> None:
    first, second = sessions
    first.run_checked("BEGIN; INSERT INTO accounts VALUES (3, 'c', 10)")
    insert = second.start_blocked(f"INSERT INTO accounts VALUES {second_row} RETURNING balance")
    first.run_checked(ending)
    assert get_summary(insert) == expected


@pytest.mark.parametrize("row", ["(1, 'x')", "(3, 'a')"])
@pytest.mark.parametrize(("clause", "expected"), [("ON CONFLICT DO NOTHING", "INSERT 0 0"), ("", "23505")])
def test_duplicate_waits_for_deletes_but_not_for_locks(
    sessions: Sessions, row: str, clause: str, expected: str
) -> None:
    first, second = sessions
    statement = f"INSERT INTO accounts VALUES {row} {clause}"
    first.run_checked("BEGIN; SELECT FROM accounts FOR UPDATE")
    assert second.run(statement) == expected
    first.run_checked("DELETE FROM accounts")
    insert = second.start_blocked(statement)
    first.run_checked("COMMIT")
    assert get_summary(insert) == "INSERT 0 1"


def test_skipped_conflict_leaves_the_row_unlocked(sessions: Sessions) -> None:
    first, second = sessions
    first.run_checked("BEGIN; INSERT INTO accounts VALUES (3, 'c'), (1, 'x'), (4, 'b') ON CONFLICT DO NOTHING")
    assert second.run("SELECT id FROM accounts FOR UPDATE NOWAIT") == "1 2"
    insert = second.start_blocked("INSERT INTO accounts VALUES (3)")
    first.run_checked("COMMIT")
    assert get_summary(insert) == "23505"


def build_key_change(old_id: int, new_id: int) -> str:
    return f"UPDATE accounts SET id = {new_id} WHERE id = {old_id}"


@pytest.mark.parametrize(
    ("transactions", "expected"),
    [
        ([[build_key_change(2, 3), build_key_change(1, 2)]], "2,a 3,b"),
        ([[build_key_change(2, 3)], ["INSERT INTO accounts VALUES (2, 'c')"], [build_key_change(2, 4)]], "1,a 3,b"),
        ([["DELETE FROM accounts WHERE id = 2"], ["INSERT INTO accounts VALUES (2)"], [build_key_change(2, 4)]], "1,a"),
        ([[build_key_change(2, 3), build_key_change(3, 4)]], "1,a 4,b"),
    ],
)
def test_waiting_update_follows_each_row_through_reused_keys(
    sessions: Sessions, transactions: list[list[str]], expected: str
) -> None:
    first, second = sessions
    first.run_checked("INSERT INTO accounts VALUES (0); SELECT pg_advisory_lock(1)")
    update = second.start_blocked("""
        UPDATE accounts SET balance = 0
        WHERE id > (SELECT id FROM accounts WHERE id = 0 AND pg_advisory_xact_lock(id + 1) IS NOT NULL)
        RETURNING id, name""")
    for statements in transactions:
        first.run_checked("; ".join(statements))
    first.run_checked("SELECT pg_advisory_unlock(1)")
    assert get_summary(update) == expected


@pytest.mark.parametrize("key_clause", ["", "PRIMARY KEY"])
def test_row_that_moved_to_another_partition_is_not_skipped(sessions: Sessions, key_clause: str) -> None:
    first, second = sessions
    first.run_checked(f"""
        CREATE TABLE tasks (state int {key_clause}) PARTITION BY LIST (state);
        CREATE TABLE open_tasks PARTITION OF tasks FOR VALUES IN (1);
        CREATE TABLE closed_tasks PARTITION OF tasks DEFAULT;
        INSERT INTO tasks VALUES (1)""")
    first.run_checked("BEGIN; UPDATE tasks SET state = 2")
    delete = second.start_blocked("DELETE FROM tasks WHERE state = 1")
    first.run_checked("COMMIT")
    assert get_summary(delete) == "40001"


def test_serializable_insert_of_a_key_that_was_read_as_absent_can_be_retried(sessions: Sessions) -> None:
    first, second = sessions
    first.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM accounts WHERE id = 3")
    second.run_checked("INSERT INTO accounts VALUES (3)")
    assert first.run("INSERT INTO accounts VALUES (3)") == "40001"


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_foreign_key_protects_parent_from_concurrent_delete(sessions: Sessions, level: str) -> None:
    first, second = sessions
    first.run_checked("BEGIN; INSERT INTO payments VALUES (1, 1)")
    assert second.run("UPDATE accounts SET balance = 5 WHERE id = 1") == "UPDATE 1"
    delete = second.start_blocked(f"BEGIN ISOLATION LEVEL {level}; DELETE FROM accounts WHERE id = 1")
    first.run_checked("COMMIT")
    assert get_summary(delete) == "23503"


def test_foreign_key_rejects_child_of_concurrently_deleted_parent(sessions: Sessions) -> None:
    first, second = sessions
    first.run_checked("BEGIN; DELETE FROM accounts WHERE id = 1")
    insert = second.start_blocked("INSERT INTO payments VALUES (1, 1)")
    first.run_checked("COMMIT")
    assert get_summary(insert) == "23503"


def test_concurrent_increments_are_not_lost(sessions: Sessions) -> None:
    statements = [
        "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
        "UPDATE accounts SET balance = balance + 1 WHERE name = 'a'",
        "INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1",
    ]
    futures = [session.start(statement) for statement in statements * 100 for session in sessions]
    assert {get_summary(future) for future in futures} == {"UPDATE 1", "INSERT 0 1"}
    assert sessions[0].run("SELECT balance FROM accounts WHERE id = 1") == "700"


def test_read_lsn_reads_history_and_refuses_writes(sessions: Sessions) -> None:
    first, second = sessions
    lsn = first.run("SELECT waterline.current_lsn()")
    first.run_checked("UPDATE accounts SET balance = 7; CREATE INDEX ON accounts (balance)")
    second.run_checked(f"SET waterline.read_lsn = {lsn}; SET enable_seqscan = off")
    assert second.run("SELECT id FROM accounts WHERE balance = 100") == "1 2"
    assert second.run("DELETE FROM accounts WHERE id = 1") == "25006"
    second.run_checked("RESET waterline.read_lsn")
    assert second.run("SELECT id FROM accounts WHERE balance = 7") == "1 2"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT xmin FROM accounts",
        "SELECT * FROM accounts WHERE ctid = '(0,1)'",
        "SELECT * FROM accounts WHERE ctid < '(100,1)'",
        "DELETE FROM accounts a USING accounts b WHERE a.ctid < b.ctid",
        "SELECT min(ctid) FROM accounts",
        "SELECT row_number() OVER (ORDER BY ctid) FROM accounts",
        "SELECT * FROM accounts TABLESAMPLE SYSTEM (10)",
        "CREATE INDEX ON accounts USING spgist (name)",
        "ALTER TABLE accounts ADD EXCLUDE USING btree (id WITH =)",
    ],
)
def test_unsupported_sql_is_refused(sessions: Sessions, sql: str) -> None:
    assert sessions[0].run(sql) == "0A000"


@pytest.mark.parametrize("join_method", ["hashjoin", "mergejoin", "nestloop"])
def test_ctid_of_an_earlier_transaction_is_refused(sessions: Sessions, join_method: str) -> None:
    sessions[0].run_checked("CREATE TEMP TABLE saved AS SELECT ctid AS row_id FROM accounts")
    for method in "hashjoin", "mergejoin", "nestloop", "tidscan":
        sessions[0].run_checked(f"SET enable_{method} = {method == join_method}")
    assert sessions[0].run("DELETE FROM accounts USING saved WHERE accounts.ctid = row_id") == "0A000"


def test_cursor_does_not_lock_a_row_that_it_skips(sessions: Sessions) -> None:
    first, second = sessions
    first.run_checked("BEGIN; DECLARE account CURSOR FOR SELECT * FROM accounts WHERE id = 1 FOR UPDATE")
    first.run_checked("UPDATE accounts SET balance = 7 WHERE id = 1")
    assert first.run("FETCH account") == "FETCH 0"
    assert second.run("SELECT id FROM accounts WHERE id = 1 FOR KEY SHARE NOWAIT") == "1"


@pytest.mark.parametrize("statement", ["PREPARE constant AS SELECT 4", "DO 'BEGIN END'"])
def test_utility_statement_fixes_the_transaction_snapshot(sessions: Sessions, statement: str) -> None:
    first, second = sessions
    first.run_checked(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {statement}")
    second.run_checked("UPDATE accounts SET balance = 7")
    assert first.run("SELECT balance FROM accounts WHERE id = 1") == "100"


def test_rollback_of_a_failed_transaction_fixes_no_snapshot(sessions: Sessions) -> None:
    first, second = sessions
    first.run_checked(
        "CREATE TEMPORARY TABLE pins_the_backend (); SET default_transaction_isolation = 'repeatable read'"
    )
    first.run_checked("BEGIN")
    assert first.run("SELECT 1 / (balance - 100) FROM accounts WHERE id = 1") == "22012"
    first.run_checked("ROLLBACK")
    second.run_checked("UPDATE accounts SET balance = 7")
    assert first.run("SELECT balance FROM accounts WHERE id = 1") == "7"


def test_expressions_are_not_compiled(sessions: Sessions) -> None:
    """Compiled code would bypass the wrappers of `nextval` and of the advisory locks."""
    messages: list[str] = []
    sessions[0].connection.add_notice_handler(lambda notice: messages.append(str(notice.message_primary)))
    sessions[0].run_checked("SET jit = on; SET jit_above_cost = 0; SET client_min_messages = debug1")
    sessions[0].run_checked("SELECT pg_try_advisory_xact_lock(id) FROM accounts")
    assert not any("JIT provider" in message for message in messages)
    sessions[0].run_checked("SELECT pg_jit_available()")
    assert any("JIT provider" in message for message in messages)


def test_duplicate_key_report_respects_row_level_security(sessions: Sessions) -> None:
    role = f"role_{uuid.uuid4().hex}"
    sessions[0].run_checked(f"""
        INSERT INTO payments VALUES (1, 1);
        ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own_account ON payments USING (account_id = 2);
        CREATE ROLE {role};
        GRANT USAGE ON SCHEMA {sessions[0].run("SHOW search_path")} TO {role};
        GRANT INSERT ON payments TO {role};
        SET ROLE {role}""")
    # The foreign key check, which runs as the table's owner, is what finds the duplicate.
    outcome = sessions[0].start("INSERT INTO payments VALUES (1, 2)").result()
    assert (outcome.sqlstate, outcome.detail) == ("23505", None)


def test_foreign_key_is_validated_without_select_privilege(sessions: Sessions) -> None:
    role = f"role_{uuid.uuid4().hex}"
    sessions[0].run_checked(f"""
        CREATE ROLE {role};
        GRANT ALL ON SCHEMA {sessions[0].run("SHOW search_path")} TO {role};
        GRANT REFERENCES ON accounts TO {role};
        SET ROLE {role};
        CREATE TABLE notes AS SELECT generate_series(1, 3) AS account_id""")
    add_constraint = "ALTER TABLE notes ADD FOREIGN KEY (account_id) REFERENCES accounts"
    assert sessions[0].run(add_constraint) == "23503"
    sessions[0].run_checked(f"DELETE FROM notes WHERE account_id = 3; {add_constraint}")


def test_first_lock_in_a_new_table_sees_the_rows_that_were_created_with_it(cluster: Cluster) -> None:
    """Those rows were written without locks, so a lock owner that lags the log must not report them as absent."""
    followers = [name for name in cluster.get_node_names("log") if name != cluster.get_leader()]
    for index, follower in enumerate(followers * 4):
        with cluster.connect_postgres(0) as creator, cluster.connect_postgres(1) as writer:
            # The page servers that read from this follower lag until they notice.
            cluster.pause_node(follower)
            creator.execute(
                f"CREATE TABLE t{index} (id int PRIMARY KEY, n int); INSERT INTO t{index} VALUES ({index}, 0)"
            )
            assert writer.execute(f"UPDATE t{index} SET n = 1 WHERE id = {index}").statusmessage == "UPDATE 1"
            cluster.resume_node(follower)


@pytest.mark.parametrize("action", ["NOTHING", "UPDATE SET count = tags.count + 1"])
def test_upsert_finds_a_row_that_was_inserted_without_a_lock(sessions: Sessions, action: str) -> None:
    """The row and its index entry have different lock owners, and either may apply the insert first."""
    sessions[0].run_checked("CREATE TABLE tags (id int UNIQUE, count int)")
    for tag_id in range(200):
        sql = f"INSERT INTO tags VALUES ({tag_id}, 1) ON CONFLICT (id) DO {action}"
        assert {get_summary(future) for future in [session.start(sql) for session in sessions]} <= {
            "INSERT 0 0",
            "INSERT 0 1",
        }
    assert sessions[0].run("SELECT count(*), sum(count) FROM tags") == ("200,200" if action == "NOTHING" else "200,400")
