"""Table locks and schema changes bind a compute node that was paused, restarted or unreachable when they were made."""

import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from typing import NamedTuple

import pytest

from harness import Cluster
from harness.processes import suspend_processes
from harness.sessions import Session, get_summary, open_sessions

MIGRATED_TABLES = """
    CREATE DOMAIN quantity AS int;
    CREATE TABLE orders (id int PRIMARY KEY, amount quantity); INSERT INTO orders VALUES (1, 1);
    CREATE TABLE copies (id int PRIMARY KEY);
    CREATE FUNCTION copy_order() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO copies VALUES (NEW.id); RETURN NULL; END'"""
BACKFILL = "INSERT INTO copies SELECT id FROM orders"


class Migration(NamedTuple):
    statements: str
    query: str
    # The result of `query` if `write` runs after `statements`.
    expected: str
    write: str = "INSERT INTO orders VALUES (2, -1)"


MIGRATIONS = [
    Migration(
        f"CREATE TRIGGER copy AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION copy_order(); {BACKFILL}",
        "TABLE copies",
        "1 2",
    ),
    Migration("ALTER DOMAIN quantity ADD CHECK (VALUE > 0)", "TABLE orders", "1,1"),
    Migration(
        "ALTER TABLE orders ADD state int; UPDATE orders SET state = 1; ALTER TABLE orders ALTER state SET DEFAULT 1",
        "SELECT state FROM orders",
        "1 1",
    ),
    Migration(f"LOCK TABLE orders; {BACKFILL}; TRUNCATE orders", "SELECT * FROM copies, orders", "1,2,-1"),
    Migration(
        """ALTER TABLE orders RENAME TO old_orders; CREATE TABLE orders (LIKE old_orders INCLUDING ALL);
        INSERT INTO orders TABLE old_orders; DROP TABLE old_orders""",
        "TABLE orders",
        "1,1 2,-1",
    ),
    Migration("TRUNCATE orders", "TABLE orders", "2,-1"),
    Migration("DROP TABLE orders; CREATE TABLE orders (id int, amount int)", "TABLE orders", "2,-1"),
    Migration(
        "LOCK TABLE orders IN EXCLUSIVE MODE; INSERT INTO orders SELECT 2, max(amount) + 1 FROM orders",
        "TABLE orders",
        "1,1 2,2 3,3",
        "INSERT INTO orders SELECT 3, max(amount) + 1 FROM orders",
    ),
]


@pytest.mark.parametrize("fault", ["restart", "pause", "late start"])
@pytest.mark.parametrize("migrations", [MIGRATIONS[:-1], MIGRATIONS[-1:]], ids=["ddl", "lock only"])
def test_migration_excludes_the_writers_of_a_node_without_its_locks(cluster: Cluster, fault: str, migrations):
    with open_sessions(cluster, *[0] * len(migrations)) as migrators:
        for index, session in enumerate(migrators):
            session.run_checked(f"CREATE SCHEMA case_{index}; SET search_path = case_{index}; {MIGRATED_TABLES}")
        if fault == "pause":
            cluster.pause_node("compute-1")
        elif fault == "late start":
            cluster.kill_node("compute-1")
        starts = [
            session.start(f"BEGIN; {case.statements}") for session, case in zip(migrators, migrations, strict=True)
        ]
        assert [start.result().sqlstate for start in starts] == [None] * len(migrations)
        (cluster.resume_node if fault == "pause" else cluster.restart_node)("compute-1")
        with open_sessions(cluster, 1) as (writer,):
            for index, (migrator, case) in enumerate(zip(migrators, migrations, strict=True)):
                writer.schema = f"case_{index}"
                writer.run_checked(f"SET search_path = {writer.schema}")
                write = writer.start_blocked(case.write)
                migrator.run_checked("COMMIT")
                if get_summary(write) == "40001":
                    writer.run_with_retries(case.write)
                assert migrator.run(f"{case.query} ORDER BY 1") == case.expected, case


CATALOG_OBJECTS = """
    CREATE ROLE cashier; CREATE DOMAIN quantity AS int; CREATE TABLE lines (amount quantity);
    CREATE TABLE prices (price int); CREATE TABLE payouts AS SELECT 1 AS id; GRANT ALL ON payouts TO cashier;
    CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY (CACHE 1000));
    CREATE FUNCTION get_price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 10; END'"""
# A change, a statement that depends on it, and that statement's result under the new catalog.
CATALOG_CHANGES = [
    ("CREATE TABLE refunds AS SELECT 7", "TABLE refunds", "7"),
    ("SELECT setval('orders_id_seq', 1000000)", "INSERT INTO orders DEFAULT VALUES RETURNING id > 1000000", "t"),
    ("REVOKE INSERT ON payouts FROM cashier", "SET ROLE cashier; INSERT INTO payouts VALUES (2)", "42501"),
    ("REVOKE SELECT ON payouts FROM cashier", "SET ROLE cashier; TABLE payouts", "42501"),
    ("ALTER DOMAIN quantity ADD CHECK (VALUE > 0)", "INSERT INTO lines VALUES (-1)", "23514"),
    (
        "CREATE OR REPLACE FUNCTION get_price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 20; END'",
        "INSERT INTO prices VALUES (get_price()) RETURNING price",
        "20",
    ),
]


def test_resumed_node_does_not_act_on_its_old_catalog(cluster: Cluster):
    cluster.query(CATALOG_OBJECTS)
    cluster.query("INSERT INTO orders DEFAULT VALUES", compute_index=1)
    changes, statements, expected_results = zip(*CATALOG_CHANGES, strict=True)
    with open_sessions(cluster, *[1] * len(changes)) as sessions:
        for session in sessions:
            session.run_checked("RESET search_path")
        cluster.pause_node("compute-1")
        cluster.query(";".join(changes))
        requests = [session.start(statement) for session, statement in zip(sessions, statements, strict=True)]
        cluster.resume_node("compute-1")
        for request, expected in zip(requests, expected_results, strict=True):
            assert get_summary(request) == expected


def find_pids(cluster: Cluster, condition: str) -> list[int]:
    return [pid for (pid,) in cluster.query(f"SELECT pid FROM pg_stat_activity WHERE {condition}", compute_index=1)]


def break_peer_logins(cluster: Cluster, node_name: str) -> None:
    """Makes the node skip the others, while all keep their sessions with the log."""
    [password_path] = (cluster.directory / node_name).rglob("waterline.peer_password")
    password_path.write_text("wrong")


def test_log_rejects_the_commit_of_a_live_node_that_missed_a_change(cluster: Cluster):
    """The node keeps its session with the log, and its catalog cannot catch up."""
    cluster.query(CATALOG_OBJECTS)
    [launcher_pid] = find_pids(cluster, "backend_type = 'waterline catalog launcher'")
    with open_sessions(cluster, 0, 1) as (first, second):
        break_peer_logins(cluster, "compute-0")
        for peer_pid in find_pids(cluster, "usename = 'pg_waterline_peer'"):
            cluster.query(f"SELECT pg_terminate_backend({peer_pid}, 10000)", compute_index=1)
        second.run_checked("BEGIN; INSERT INTO public.lines VALUES (-1)")
        suspend_processes(launcher_pid)
        try:
            first.run_checked("ALTER DOMAIN public.quantity ADD CHECK (VALUE > 0)")
            assert second.run("COMMIT") == "40001"
        finally:
            os.kill(launcher_pid, signal.SIGCONT)
    assert cluster.query("TABLE lines") == []


def test_unrelated_changes_abort_no_transaction(cluster: Cluster):
    cluster.query("CREATE TABLE orders (id bigserial PRIMARY KEY); CREATE TABLE other (id serial)")
    changes = [
        "CREATE OR REPLACE FUNCTION get_one() RETURNS int RETURN 1",
        "GRANT SELECT ON other TO PUBLIC",
        "BEGIN; LOCK TABLE other; INSERT INTO other DEFAULT VALUES; COMMIT",
        "SELECT setval('other_id_seq', 1)",
        "TRUNCATE other",
        "ANALYZE orders",
    ]

    def run_changes() -> None:
        for index, change in enumerate(changes * 5):
            cluster.query(change, compute_index=index // len(changes) % 2)

    def insert_orders(index: int) -> int:
        statement = ["INSERT INTO orders DEFAULT VALUES", "BEGIN; INSERT INTO orders DEFAULT VALUES; COMMIT"][
            index // 2
        ]
        commit_count = 0
        with cluster.connect_postgres(index % 2) as connection:
            while not change_run.done():
                connection.execute(statement)
                commit_count += 1
        return commit_count

    with ThreadPoolExecutor() as pool, cluster.connect_postgres(1) as long_writer:
        long_writer.execute("BEGIN; INSERT INTO orders DEFAULT VALUES")
        change_run = pool.submit(run_changes)
        commit_count = sum(pool.map(insert_orders, range(4)))
        change_run.result()
        long_writer.execute("COMMIT")
    assert cluster.query("SELECT count(*) FROM orders") == [(commit_count + 1,)]


def test_long_migration_aborts_no_unrelated_transaction_on_a_restarted_node(cluster: Cluster):
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE other (id int)")
    with cluster.connect_postgres(0) as migrator:
        migrator.execute("BEGIN; CREATE INDEX other_id ON other (id)")
        cluster.restart_node("compute-1")
        with cluster.connect_postgres(1) as writer:
            writer.execute("BEGIN; INSERT INTO orders VALUES (1)")
            migrator.execute("COMMIT")
            writer.execute("COMMIT")
    assert cluster.query("SELECT id, 'other_id'::regclass::text FROM orders", compute_index=1) == [(1, "other_id")]


FAULTS = ["restart", "pause", "late start", "lost session"]


def take_missed_locks(cluster: Cluster, holder: Session, fault: str, sql: str) -> None:
    """Begins a transaction on compute-0 whose locks compute-1 lacks."""
    if fault == "pause":
        cluster.pause_node("compute-1")
    elif fault == "late start":
        cluster.kill_node("compute-1")
    holder.run_checked(f"BEGIN; {sql}")
    if fault == "lost session":
        [peer_pid] = find_pids(cluster, "usename = 'pg_waterline_peer' AND state = 'idle in transaction'")
        cluster.query(f"SELECT pg_terminate_backend({peer_pid}, 10000)", compute_index=1)
    else:
        (cluster.resume_node if fault == "pause" else cluster.restart_node)("compute-1")


@pytest.mark.parametrize("fault", FAULTS)
def test_table_lock_blocks_the_readers_of_a_node_without_it(cluster: Cluster, fault: str):
    cluster.query(
        "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE other (id int); INSERT INTO orders VALUES (1)"
    )
    queries = ["SELECT max(id) FROM public.orders", "SELECT count(*) + 1 FROM public.orders WHERE id = 2"]
    queries.append("SELECT id + 1 FROM public.orders WHERE id = 1 FOR SHARE")
    queries.append("WITH skipped AS (INSERT INTO public.orders VALUES (1) ON CONFLICT DO NOTHING) SELECT 2")
    with open_sessions(cluster, 0) as (holder,):
        take_missed_locks(cluster, holder, fault, "LOCK TABLE public.orders")
        with open_sessions(cluster, 1, 1, 1, 1, 1) as (other_reader, *readers):
            reads = [reader.start_blocked(query) for reader, query in zip(readers, queries, strict=True)]
            assert other_reader.run("SELECT count(*) FROM public.other") == "0"
            holder.run_checked("INSERT INTO public.orders VALUES (2); COMMIT")
            assert set(map(get_summary, reads)) <= {"2", "40001"}
            assert other_reader.run_with_retries(queries[0]) == "2"
            for reader in readers:
                if reader.connection.closed:
                    reader.connect()
            assert [reader.run(query) for reader, query in zip(readers, queries, strict=True)] == ["2"] * 4


# For each mode, an X for the modes that conflict with it, as in PostgreSQL's manual.
LOCK_CONFLICTS = {
    "ACCESS SHARE": ".......X",
    "ROW SHARE": "......XX",
    "ROW EXCLUSIVE": "....XXXX",
    "SHARE UPDATE EXCLUSIVE": "...XXXXX",
    "SHARE": "..XX.XXX",
    "SHARE ROW EXCLUSIVE": "..XXXXXX",
    "EXCLUSIVE": ".XXXXXXX",
    "ACCESS EXCLUSIVE": "XXXXXXXX",
}
DML_LOCK_MODES = list(LOCK_CONFLICTS)[:3]


@pytest.mark.parametrize("fault", [*FAULTS, "no session in either direction"])
def test_lock_modes_conflict_as_in_postgres_on_a_node_without_the_lock(cluster: Cluster, fault: str):
    """A partitioned table has no storage, and each request reaches it through its parent."""
    is_cut_off = fault not in FAULTS
    held_modes = [mode for mode in LOCK_CONFLICTS if not (is_cut_off and mode in DML_LOCK_MODES)]
    for mode in held_modes:
        cluster.query(f'CREATE TABLE "parent {mode}" (id int) PARTITION BY LIST (id)')
        cluster.query(f'CREATE TABLE "{mode}" PARTITION OF "parent {mode}" DEFAULT PARTITION BY LIST (id)')
    with open_sessions(cluster, 0) as (holder,):
        locks = ";".join(f'LOCK TABLE public."{mode}" IN {mode} MODE' for mode in held_modes)
        take_missed_locks(cluster, holder, "restart" if is_cut_off else fault, locks)
        if is_cut_off:
            break_peer_logins(cluster, "compute-1")
        with open_sessions(cluster, 1) as (requester,):
            actual = dict.fromkeys(held_modes, "")
            for held_mode, mode in itertools.product(held_modes, LOCK_CONFLICTS):
                result = requester.run(f'BEGIN; LOCK TABLE public."parent {held_mode}" IN {mode} MODE NOWAIT')
                requester.run_checked("ROLLBACK")
                actual[held_mode] += {"BEGIN": ".", "55P03": "X"}.get(result, result)
    assert actual == {mode: LOCK_CONFLICTS[mode] for mode in held_modes}


@pytest.mark.parametrize("fault", FAULTS)
def test_statement_that_locks_no_row_waits_for_a_missed_lock(cluster: Cluster, fault: str):
    cluster.query(
        """CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE prices (id int PRIMARY KEY);
           CREATE TABLE events (id int) PARTITION BY LIST (id); CREATE TABLE other_events PARTITION OF events DEFAULT;
           CREATE VIEW constants AS SELECT 1"""
    )
    locks = """CREATE INDEX ON public.orders (id); LOCK TABLE public.other_events IN SHARE MODE;
               LOCK TABLE public.prices IN EXCLUSIVE MODE; LOCK TABLE public.constants"""
    waiting_statements = [
        "MERGE INTO orders USING (VALUES (1)) AS source (id) ON orders.id = source.id WHEN MATCHED THEN DELETE",
        "UPDATE orders SET id = 2 WHERE id > 0",
        "DELETE FROM orders WHERE false",
        "INSERT INTO orders SELECT 1 WHERE false",
        "COPY orders FROM '/dev/null'",
        "PREPARE deletion AS DELETE FROM orders",
        "INSERT INTO events VALUES (1)",
        "SELECT FROM prices FOR KEY SHARE",
        "TABLE constants",
    ]
    with open_sessions(cluster, 0) as (holder,):
        take_missed_locks(cluster, holder, fault, locks)
        with open_sessions(cluster, 1) as (session,):
            session.run_checked("SET search_path = public; SET lock_timeout = '100ms'")
            assert [statement for statement in waiting_statements if session.run(statement) != "55P03"] == []
            session.run_checked("RESET lock_timeout; SELECT FROM orders, events, prices; SELECT FROM orders FOR UPDATE")
            deletion = session.start_blocked("DELETE FROM orders")
            holder.run_checked("INSERT INTO public.orders VALUES (1); COMMIT")
            assert get_summary(deletion) in ("DELETE 1", "40001")


@pytest.mark.parametrize("mode", DML_LOCK_MODES)
def test_reader_cannot_commit_after_its_node_was_skipped(cluster: Cluster, mode: str):
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    with open_sessions(cluster, 1, 1) as (reader, lockless_session):
        reader.run_checked(f"BEGIN; LOCK TABLE public.orders IN {mode} MODE")
        lockless_session.run_checked("BEGIN; SELECT 1")
        cluster.pause_node("compute-1")
        cluster.query("BEGIN; LOCK TABLE orders; INSERT INTO orders VALUES (1); COMMIT")
        cluster.resume_node("compute-1")
        assert [reader.run("COMMIT"), lockless_session.run("COMMIT")] == ["40001", "COMMIT"]


def test_statement_does_not_use_a_table_that_a_missed_lock_has_truncated(cluster: Cluster):
    """The statement begins under the lock, and reaches the table between the commit and its node's applying it."""
    cluster.query("""CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
                     CREATE TABLE gate (id int PRIMARY KEY); INSERT INTO gate VALUES (1)""")
    with open_sessions(cluster, 0, 0) as (holder, gate_holder):
        break_peer_logins(cluster, "compute-0")
        take_missed_locks(cluster, holder, "late start", "TRUNCATE public.orders")
        gate_holder.run_checked("BEGIN; SELECT FROM public.gate FOR UPDATE")
        [launcher_pid] = find_pids(cluster, "backend_type = 'waterline catalog launcher'")
        with open_sessions(cluster, 1) as (writer,):
            body = "PERFORM FROM public.gate WHERE id = 1 FOR UPDATE; INSERT INTO public.orders VALUES (1)"
            insert = writer.start_blocked(f"DO $$ BEGIN {body}; END $$")
            suspend_processes(launcher_pid)
            try:
                holder.run_checked("COMMIT")
                gate_holder.run_checked("COMMIT")
                # The node runs no query that could show the wait for its catalog.
                wait([insert], timeout=2)
            finally:
                os.kill(launcher_pid, signal.SIGCONT)
            assert get_summary(insert) in ("40001", "DO")
