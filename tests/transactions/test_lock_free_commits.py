"""Commits that no page server locks behave as if they had locked their rows, beside transactions that do."""

import random
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.fast_paths import FastPathMeter
from harness import Cluster, wait_until
from harness.sessions import Session, get_summary, open_sessions

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, label text);
    INSERT INTO accounts SELECT generate_series(1, 3), 100, '';
    CREATE TABLE entries (account_id int REFERENCES accounts)"""
INCREMENT = "UPDATE accounts SET balance = balance + 1 WHERE id = {}"
REPLACEMENT = "UPDATE accounts SET balance = abs(balance) + 1 WHERE id = {}"
CHILD_INSERT = "INSERT INTO entries VALUES ({})"
BALANCE_QUERY = "SELECT balance FROM accounts WHERE id = {}"
each_update = pytest.mark.parametrize("update", [INCREMENT, REPLACEMENT], ids=["increment", "replacement"])


@pytest.fixture(scope="module")
def cluster(start_shared_cluster: Callable[..., Cluster]) -> Cluster:
    # A new leader fences a session that is silent for a fifth of the timeout, which a slow machine must not cause.
    return start_shared_cluster({"settings.injected_delay_ms": 2, "settings.session_timeout_ms": 60_000}, computes=2)


@pytest.fixture
def sessions(cluster: Cluster) -> Iterator[list[Session]]:
    """The first session is on compute-0, and the others alternate."""
    with open_sessions(cluster, 0, 1, 0, 1) as sessions:
        sessions[0].run_checked(SCHEMA)
        yield sessions


def count_lock_free_commits(session: Session) -> int:
    return FastPathMeter(session.cluster).read_counters(f"compute-{session.compute_index}")["lock_free_commit"]


def run_until_lock_free(session: Session, statement: str) -> None:
    """Leaves row 1 in the node's cache, without a recorded conflict that would make `statement` lock it."""

    def try_commit_lock_free() -> bool:
        session.run_checked("SELECT * FROM accounts WHERE id = 1")
        old_count = count_lock_free_commits(session)
        session.run_checked(statement.format(1))
        return count_lock_free_commits(session) > old_count

    wait_until(try_commit_lock_free, f"a lock-free commit of {statement!r}")
    session.run_checked("SELECT * FROM accounts WHERE id = 1")


def read_balance(session: Session) -> int:
    return int(session.run(BALANCE_QUERY.format(1)))


def test_no_update_is_lost_beside_blocks(sessions: list[Session]) -> None:
    def add_to_balances(session: Session) -> None:
        generator = random.Random(sessions.index(session))
        for _ in range(60):
            account_id, choice = generator.randint(1, 3), generator.random()
            if choice < 0.3:
                session.run_checked("BEGIN")
                balance = int(session.run(f"{BALANCE_QUERY.format(account_id)} FOR NO KEY UPDATE"))
                session.run_checked(f"UPDATE accounts SET balance = {balance + 1} WHERE id = {account_id}")
                session.run_checked("COMMIT")
            else:
                session.run_checked((REPLACEMENT if choice < 0.4 else INCREMENT).format(account_id))

    run_until_lock_free(sessions[0], INCREMENT)
    old_sum = int(sessions[0].run("SELECT sum(balance) FROM accounts"))
    with ThreadPoolExecutor(len(sessions)) as executor:
        list(executor.map(add_to_balances, sessions))
    assert int(sessions[0].run("SELECT sum(balance) FROM accounts")) == old_sum + 60 * len(sessions)


@each_update
@pytest.mark.parametrize(
    "lock",
    [
        "SELECT FROM accounts WHERE id = 1 FOR SHARE",
        "SELECT FROM accounts ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        "SELECT FROM accounts WHERE id = 1 FOR UPDATE NOWAIT",
        "LOCK accounts IN SHARE MODE",
    ],
    ids=["share", "skip_locked", "nowait", "table"],
)
def test_update_waits_for_a_lock(sessions: list[Session], update: str, lock: str) -> None:
    waiter, holder = sessions[:2]
    run_until_lock_free(waiter, update)
    holder.run_checked(f"BEGIN; {lock}")
    balance = read_balance(holder)
    future = waiter.start_blocked(update.format(1))
    holder.run_checked("UPDATE accounts SET balance = 2 * balance WHERE id = 1; COMMIT")
    assert get_summary(future) == "UPDATE 1"
    assert read_balance(holder) == 2 * balance + 1


def test_update_waits_for_a_statement_that_locked_many_rows(sessions: list[Session]) -> None:
    waiter, holder = sessions[:2]
    holder.run_checked("INSERT INTO accounts SELECT generate_series(-80000, 0), 0, ''")
    run_until_lock_free(waiter, REPLACEMENT)
    balance = read_balance(holder)
    holder.run_checked("BEGIN; UPDATE accounts SET balance = 2 * balance")
    future = waiter.start_blocked(REPLACEMENT.format(1))
    holder.run_checked("COMMIT")
    assert get_summary(future) == "UPDATE 1"
    assert read_balance(holder) == 2 * balance + 1


@pytest.mark.parametrize("end", ["ROLLBACK", "COMMIT"])
def test_ended_block_leaves_no_mark(sessions: list[Session], end: str) -> None:
    sessions[1].run_checked("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
    sessions[1].run_checked(end)
    run_until_lock_free(sessions[0], INCREMENT)


@pytest.mark.parametrize(
    "statement",
    [
        "SAVEPOINT attempt; SELECT FROM accounts WHERE id = 1 FOR UPDATE; ROLLBACK TO attempt",
        "SAVEPOINT attempt; LOCK accounts IN SHARE MODE; ROLLBACK TO attempt",
    ],
    ids=["row", "table"],
)
def test_increment_stops_waiting_for_a_mark_without_a_lock(
    cluster: Cluster, sessions: list[Session], statement: str
) -> None:
    updater, marker = sessions[:2]
    run_until_lock_free(updater, INCREMENT)
    marker.run_checked(f"BEGIN; {statement}")

    def count_mark_timeouts() -> float:
        metrics = map(cluster.get_metrics, cluster.get_node_names("log"))
        return sum(each.get("waterline_log_mark_timeouts_total", 0) for each in metrics)

    def try_increment() -> bool:
        """The first submission waits, and the second does not. A slow probe of the owner adds more."""
        old_balance, old_count = read_balance(updater), count_mark_timeouts()
        assert updater.run(INCREMENT.format(1)) == "UPDATE 1"
        assert read_balance(updater) == old_balance + 1
        return count_mark_timeouts() - old_count == 2

    wait_until(try_increment, "an increment with two refused submissions")


def test_increment_passes_a_key_share_lock(sessions: list[Session]) -> None:
    sessions[1].run_checked(f"BEGIN; {CHILD_INSERT.format(1)}")
    run_until_lock_free(sessions[0], INCREMENT)


def test_child_insert_waits_for_the_deletion_of_its_parent(sessions: list[Session]) -> None:
    inserter, deleter = sessions[:2]
    run_until_lock_free(inserter, CHILD_INSERT)
    deleter.run_checked("BEGIN; DELETE FROM entries; DELETE FROM accounts WHERE id = 1")
    future = inserter.start_blocked(CHILD_INSERT.format(1))
    deleter.run_checked("COMMIT")
    assert get_summary(future) == "23503"


def test_exactly_one_of_a_child_insert_and_a_parent_deletion_succeeds(sessions: list[Session]) -> None:
    inserter, deleter = sessions[:2]
    run_until_lock_free(inserter, CHILD_INSERT)
    deleter.run_checked("INSERT INTO accounts SELECT generate_series(10, 69), 0, ''")
    for account_id in range(10, 70):
        for session in (inserter, deleter):
            session.run_checked(f"SELECT * FROM accounts WHERE id = {account_id}")
        deletion = deleter.start(f"DELETE FROM accounts WHERE id = {account_id}")
        outcomes = (inserter.run(CHILD_INSERT.format(account_id)), get_summary(deletion))
        assert outcomes in [("INSERT 0 1", "23503"), ("23503", "DELETE 1")]


def test_key_is_free_once_its_deletion_is_acknowledged(sessions: list[Session]) -> None:
    deleter, inserter = sessions[:2]
    for _ in range(20):
        deleter.run_checked("SELECT * FROM accounts WHERE id = 1")
        assert deleter.run("DELETE FROM accounts WHERE id = 1") == "DELETE 1"
        assert inserter.run("INSERT INTO accounts VALUES (1, 0, '') ON CONFLICT DO NOTHING") == "INSERT 0 1"


@each_update
def test_updates_continue_across_ddl_on_another_node(sessions: list[Session], update: str) -> None:
    updater, administrator = sessions[:2]
    run_until_lock_free(updater, update)
    expected_balance = read_balance(updater)
    for statement in [
        "ALTER TABLE accounts ADD extra int DEFAULT 7",
        "CREATE INDEX ON accounts (label)",
        "ALTER TABLE accounts ALTER balance TYPE bigint",
        "CREATE INDEX CONCURRENTLY ON accounts (balance)",
    ]:
        future = administrator.start(statement)
        while not future.done():
            assert updater.run_with_retries(update.format(1)) == "UPDATE 1"
            expected_balance += 1
        assert future.result().sqlstate is None
    administrator.run_checked("SET enable_seqscan = off")
    assert administrator.run(f"SELECT id, extra FROM accounts WHERE balance = {expected_balance}") == "1,7"


def test_new_leader_keeps_the_lock_of_a_block(cluster: Cluster, sessions: list[Session]) -> None:
    waiter, holder = sessions[:2]
    run_until_lock_free(waiter, INCREMENT)
    holder.run_checked("BEGIN")
    balance = int(holder.run(f"{BALANCE_QUERY.format(1)} FOR UPDATE"))
    leader = wait_until(cluster.get_leader, "a leader")
    cluster.restart_node(leader)

    def try_commit_other_row() -> bool:
        old_count = count_lock_free_commits(waiter)
        waiter.run_checked(BALANCE_QUERY.format(2))
        waiter.run_checked(INCREMENT.format(2))
        return count_lock_free_commits(waiter) > old_count

    wait_until(try_commit_other_row, "a lock-free commit under the new leader")
    waiter.run_checked("SELECT * FROM accounts WHERE id = 1")
    future = waiter.start_blocked(INCREMENT.format(1))
    holder.run_checked(f"UPDATE accounts SET balance = {2 * balance} WHERE id = 1; COMMIT")
    assert get_summary(future) == "UPDATE 1"
    assert read_balance(holder) == 2 * balance + 1
