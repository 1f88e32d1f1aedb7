"""DDL beside the DDL and the writes of other sessions."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until
from harness.engines import Row
from harness.oracle import run_statement
from harness.sessions import get_summary, open_sessions

ADDRESS = "CREATE TYPE address AS (street text, zip int)"
# The setup, an uncommitted definition, DDL that must wait for it, that DDL's result, and then the rows of `dependent`.
DEPENDENCY_CASES = [
    (
        ADDRESS,
        "CREATE TABLE dependent (destination address); INSERT INTO dependent VALUES (('Main', 1))",
        "ALTER TYPE address DROP ATTRIBUTE zip",
        "0A000",
        "(Main,1)",
    ),
    (
        f"{ADDRESS}; CREATE DOMAIN route AS address[]",
        "CREATE TABLE dependent AS SELECT ARRAY[('Main', 1)::address]::route",
        "ALTER TYPE address ADD ATTRIBUTE city text",
        "0A000",
        '{"(Main,1)"}',
    ),
    (
        "CREATE TYPE state AS ENUM ('new')",
        "CREATE TABLE dependent AS SELECT '{new}'::state[]",
        "ALTER TYPE state RENAME VALUE 'new' TO 'open'",
        "ALTER TYPE",
        "{open}",
    ),
    ("CREATE DOMAIN amount AS int", "CREATE TABLE dependent AS SELECT 1::amount", "DROP DOMAIN amount", "2BP01", "1"),
    ("CREATE TABLE base AS SELECT 1 AS id", "CREATE VIEW dependent AS TABLE base", "DROP TABLE base", "2BP01", "1"),
    (
        "CREATE FUNCTION get_one() RETURNS int RETURN 1",
        "CREATE VIEW dependent AS SELECT get_one()",
        "DROP FUNCTION get_one",
        "2BP01",
        "1",
    ),
]


@pytest.mark.parametrize("second_node", [0, 1])
@pytest.mark.parametrize("case", DEPENDENCY_CASES, ids=lambda case: case[2])
def test_ddl_waits_for_an_uncommitted_dependent_object(shared_cluster: Cluster, second_node: int, case):
    setup, definition, change, expected_result, expected_rows = case
    with open_sessions(shared_cluster, 0, second_node) as (first, second):
        first.run_checked(setup)
        first.run_checked(f"BEGIN; {definition}")
        request = second.start_blocked(change)
        first.run_checked("COMMIT")
        assert get_summary(request) == expected_result
        assert second.run("TABLE dependent") == expected_rows


def test_concurrent_refresh_keeps_the_transaction_snapshot(shared_cluster: Cluster):
    refresh = "REFRESH MATERIALIZED VIEW CONCURRENTLY free_seats"
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked("""CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1), (2);
            CREATE MATERIALIZED VIEW free_seats AS TABLE seats; CREATE UNIQUE INDEX ON free_seats (id)""")
        second.run_checked("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        first.run_checked(f"DELETE FROM seats WHERE id = 1; INSERT INTO seats VALUES (3); {refresh}")
        second.run_checked(f"{refresh}; COMMIT")
        assert first.run("TABLE free_seats ORDER BY id") == "2 3"


def test_duplicate_is_reported_while_its_constraint_is_replaced(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 0, 1, 0, 1, 0) as (admin, *writers), ThreadPoolExecutor() as pool:
        admin.run_checked("""CREATE TABLE totals (id int PRIMARY KEY, total int); INSERT INTO totals VALUES (1, 0);
            CREATE TABLE keyed (id serial PRIMARY KEY, key int CONSTRAINT unique_key UNIQUE);
            INSERT INTO keyed (key) VALUES (0);
            CREATE FUNCTION insert_key() RETURNS void LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO keyed (key) VALUES (0); UPDATE totals SET total = total + 1 WHERE id = 1; END'""")
        change = "ALTER TABLE keyed DROP CONSTRAINT unique_key, ADD CONSTRAINT unique_key UNIQUE (key)"
        changes = pool.submit(lambda: {admin.run(change) for _ in range(40)})

        def repeat_statement(session, statement: str) -> Counter[str | None]:
            return Counter(run_statement(session.connection, statement).sqlstate for _ in iter(changes.done, True))

        statements = ["SELECT insert_key()"] * 4 + ["UPDATE totals SET total = total + 1 WHERE id = 1"]
        *inserts, updates = pool.map(repeat_statement, writers, statements)
        assert changes.result() == {"ALTER TABLE"}
        assert set(sum(inserts, Counter())) == {"23505"}
        assert updates == {None: int(admin.run("SELECT total FROM totals"))}


def test_parallel_ddl_restarts_no_node(cluster: Cluster, is_full_size: bool):
    table_count, session_count = 500 if is_full_size else 25, 8

    def create_tables(session_index: int) -> None:
        with cluster.connect_postgres(session_index % 2) as connection:
            for index in range(table_count):
                connection.execute(f"CREATE TABLE table_{session_index}_{index} (id int PRIMARY KEY)")

    with ThreadPoolExecutor(session_count) as pool:
        list(pool.map(create_tables, range(session_count)))
    for index in range(2):
        assert "rebuilding" not in cluster.read_log(f"compute-{index}")
        rows = cluster.query("SELECT count(*) FROM pg_tables WHERE schemaname = 'public'", compute_index=index)
        assert rows == [(table_count * session_count,)]


@pytest.mark.parametrize("statement", ["DROP TABLE raced", "GRANT SELECT ON raced TO PUBLIC"])
def test_analyze_beside_ddl_leaves_equal_catalogs(shared_cluster: Cluster, statement: str):
    state_query = """SELECT
        (SELECT has_table_privilege('public', oid, 'SELECT') FROM pg_class WHERE oid = to_regclass('raced')),
        (SELECT count(*) FROM pg_statistic WHERE starelid = to_regclass('raced')),
        (SELECT count(*) FROM pg_statistic WHERE starelid NOT IN (SELECT oid FROM pg_class))"""
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        for index in range(10):
            first.run_checked("DROP TABLE IF EXISTS raced; CREATE TABLE raced AS SELECT 1 AS id; ANALYZE raced")
            analysis = second.start("ANALYZE raced")
            time.sleep(index / 1000)
            result = first.run(statement)
            assert get_summary(analysis) in ("ANALYZE", "42P01", "40001", "40P01")
            if result in ("40001", "40P01"):
                result = first.run(statement)
            assert statement.startswith(result)
            expected = ",0,0" if result == "DROP TABLE" else "t,1,0"
            assert [first.run(state_query), second.run(state_query)] == [expected] * 2


def test_grant_beside_an_uncommitted_first_index_keeps_it_in_use(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked("CREATE TABLE codes AS SELECT 1 AS code")
        first.run_checked("BEGIN; CREATE UNIQUE INDEX ON codes (code)")
        second.run_checked("GRANT SELECT ON codes TO PUBLIC")
        first.run_checked("COMMIT")
        assert [session.run("INSERT INTO codes VALUES (1)") for session in (first, second)] == ["23505"] * 2


def test_concurrent_detach_waits_for_a_statement_on_another_node(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1, 1) as (admin, writer, blocker):
        admin.run_checked("""CREATE TABLE events (month int) PARTITION BY LIST (month);
            CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
            CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)""")
        blocker.run_checked("BEGIN; SELECT pg_advisory_xact_lock(2)")
        insert = writer.start_blocked("""INSERT INTO events
            SELECT month FROM generate_series(1, 2) AS month WHERE pg_advisory_xact_lock(month) IS NOT NULL""")
        detach = admin.start_blocked("ALTER TABLE events DETACH PARTITION events_2 CONCURRENTLY")
        blocker.run_checked("COMMIT")
        assert [get_summary(detach), admin.run("TABLE events_2"), get_summary(insert)] == [
            "ALTER TABLE",
            "2",
            "INSERT 0 2",
        ]


def test_row_type_in_a_temporary_table_of_another_node_keeps_its_types(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked(ADDRESS)
        second.run_checked("CREATE TEMPORARY TABLE destinations AS SELECT ('Main', 1000000)::address")
        assert first.run("ALTER TYPE address ALTER ATTRIBUTE zip TYPE text") == "55006"
        assert second.run("TABLE destinations") == "(Main,1000000)"
        second.run_checked("DROP TABLE destinations")
        first.run_checked("ALTER TYPE address ALTER ATTRIBUTE zip TYPE text")


def test_other_node_locks_a_table_before_its_index(cluster: Cluster) -> None:
    # Each node leases its OIDs when it starts, so this gives compute-1 the higher range.
    cluster.restart_node("compute-1")
    cluster.query("CREATE TABLE parcels (id int PRIMARY KEY, weight int)", compute_index=1)
    cluster.query("CREATE INDEX by_weight ON parcels (weight)")
    assert cluster.query("SELECT 'by_weight'::regclass < 'parcels'::regclass") == [(True,)]
    locks_sql = """
        SELECT relation::regclass::text, granted FROM pg_locks
        WHERE mode = 'AccessExclusiveLock' AND relation IN ('parcels'::regclass, 'by_weight'::regclass)"""
    with ThreadPoolExecutor() as executor, cluster.connect_postgres(1, autocommit=False) as reader:
        reader.execute("LOCK TABLE parcels IN ACCESS SHARE MODE")
        drop = executor.submit(cluster.query, "DROP INDEX by_weight")

        def list_locks_during_wait() -> list[Row]:
            locks = cluster.query(locks_sql, compute_index=1)
            return locks if ("parcels", False) in locks else []

        assert wait_until(list_locks_during_wait, "the wait for the table") == [("parcels", False)]
        reader.rollback()
        drop.result()
