"""DDL that has locked an object on its own node yields to another node's, so only real deadlocks fail."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster
from harness.sessions import Session, get_summary, open_sessions

NODE_COUNT = 3
ROUND_COUNT = 8
SCHEMA = """
    CREATE TABLE parent_0 (id int PRIMARY KEY); CREATE TABLE parent_1 (id int PRIMARY KEY);
    CREATE TABLE parent_2 (id int PRIMARY KEY);
    CREATE TABLE child (id int UNIQUE REFERENCES parent_0 REFERENCES parent_1 REFERENCES parent_2);
    CREATE TABLE events (id int) PARTITION BY LIST (id); CREATE TABLE all_events PARTITION OF events DEFAULT;
    CREATE INDEX events_id ON events (id); INSERT INTO events VALUES (1); CREATE DOMAIN amount AS int"""
# Each node runs the statements of a case with its own index.
CONCURRENT_CASES = [
    ["TRUNCATE parent_{node} CASCADE"],
    ["CREATE TABLE lines_{node} (id int REFERENCES parent_0)", "DROP TABLE lines_{node}"],
    ["VACUUM (FULL, ANALYZE) events, child"],
    ["REINDEX TABLE events"],
    ["CLUSTER events USING events_id"],
    ["COMMENT ON DOMAIN amount IS '{node}'"],
    ["DO 'BEGIN TRUNCATE parent_{node} CASCADE; EXCEPTION WHEN division_by_zero THEN END'"],
]


@pytest.mark.parametrize("statements", CONCURRENT_CASES, ids=lambda statements: statements[-1])
def test_concurrent_statements_succeed(start_cluster, statements: list[str]):
    def run_rounds(session: Session) -> None:
        for statement in statements * ROUND_COUNT:
            session.run_checked(statement.format(node=session.compute_index))

    cluster = start_cluster(computes=NODE_COUNT)
    with open_sessions(cluster, *range(NODE_COUNT)) as sessions, ThreadPoolExecutor() as executor:
        sessions[0].run_checked(SCHEMA)
        list(executor.map(run_rounds, sessions))
        assert [session.run("TABLE events") for session in sessions] == ["1"] * NODE_COUNT


def test_database_is_dropped_by_two_nodes(cluster: Cluster):
    with open_sessions(cluster, 0, 1) as sessions:
        for _ in range(ROUND_COUNT):
            sessions[0].run_checked("CREATE DATABASE archive")
            drops = [session.start("DROP DATABASE IF EXISTS archive") for session in sessions]
            assert list(map(get_summary, drops)) == ["DROP DATABASE"] * 2


def test_restart_keeps_earlier_work_and_has_one_effect(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1) as (holder, waiter):
        holder.run_checked(
            """CREATE TABLE orders (id int); CREATE TABLE audit (action text); CREATE TABLE settings ();
               CREATE FUNCTION log_action() RETURNS trigger LANGUAGE plpgsql
                   AS 'BEGIN INSERT INTO audit VALUES (tg_op); RETURN NULL; END';
               CREATE TRIGGER log BEFORE TRUNCATE ON orders EXECUTE FUNCTION log_action()"""
        )
        holder.run_checked("BEGIN; TABLE orders")
        waiter.run_checked("BEGIN; LOCK settings; INSERT INTO audit VALUES ('BEGIN')")
        truncation = waiter.start_blocked("TRUNCATE orders")
        holder.run_checked("ALTER TABLE orders ADD code int; INSERT INTO orders VALUES (1, 1); COMMIT")
        assert get_summary(truncation) == "TRUNCATE TABLE"
        assert holder.run("SET LOCAL lock_timeout = 100; TABLE settings") == "55P03"
        waiter.run_checked("INSERT INTO orders VALUES (2, 2); COMMIT")
        assert (holder.run("TABLE audit ORDER BY 1"), holder.run("TABLE orders")) == ("BEGIN TRUNCATE", "2,2")


def test_real_deadlock_fails_one_transaction(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 1) as sessions:
        sessions[0].run_checked("CREATE TABLE orders (id int)")
        for session in sessions:
            session.run_checked("BEGIN; TABLE orders")
        truncations = [session.start("TRUNCATE orders") for session in sessions]
        assert sorted(map(get_summary, truncations)) == ["40P01", "TRUNCATE TABLE"]


def test_schema_creation_yields_to_lock_holder(cluster: Cluster):
    with open_sessions(cluster, 0, 1) as (holder, waiter):
        holder.run_checked("CREATE TABLE orders (id int PRIMARY KEY)")
        holder.run_checked("BEGIN; INSERT INTO orders VALUES (1)")
        creation = waiter.start_blocked("CREATE SCHEMA sales CREATE TABLE refunds (id int REFERENCES orders)")
        holder.run_checked("ALTER TABLE orders ADD code int; COMMIT")
        assert get_summary(creation) == "CREATE SCHEMA"
