"""An INSERT must take no sequence value for the rows after a duplicate key."""

import pytest

from harness import Cluster
from harness.oracle import Oracle


def test_sequence_stops_at_the_duplicate(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE users (id serial, email text UNIQUE); INSERT INTO users (email) VALUES ('a')",
            "INSERT INTO users (email) VALUES ('a'), ('b'), ('c')",
            "SELECT nextval('users_id_seq')",
        )


@pytest.mark.parametrize(
    "sql",
    [
        "BEGIN; INSERT INTO users (email) VALUES ('b'), ('a'), ('c'); COMMIT",
        "INSERT INTO users (email) SELECT coalesce(nullif(n, 500)::text, 'a') FROM generate_series(1, 30000) n",
        "SELECT run_after_duplicate('INSERT INTO events DEFAULT VALUES')",
        "SELECT run_after_duplicate('SELECT FROM users WHERE id = 1; INSERT INTO users DEFAULT VALUES')",
        "SELECT run_after_duplicate($$SELECT setval('events_id_seq', 7)$$)",
        "SELECT run_after_duplicate($$SELECT nextval('local_ids')$$)",
        "SELECT run_after_duplicate('SELECT pg_advisory_lock(73)')",
    ],
)
def test_nothing_after_the_duplicate_has_an_effect(shared_cluster: Cluster, sql: str) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            """CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE); INSERT INTO users (email) VALUES ('a');
               CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY);
               CREATE FUNCTION run_after_duplicate(sql text) RETURNS void LANGUAGE plpgsql AS $$
                   BEGIN INSERT INTO users (email) VALUES ('a'); EXECUTE sql; END $$""",
            f"CREATE {'TEMPORARY' if 'local_ids' in sql else ''} SEQUENCE local_ids",
            sql,
            "ROLLBACK",
            "SELECT last_value, is_called FROM users_id_seq UNION ALL SELECT last_value, is_called FROM events_id_seq",
            "SELECT nextval('users_id_seq'), nextval('events_id_seq'), nextval('local_ids'), pg_advisory_unlock(73)",
        )


@pytest.mark.parametrize("prefix", ["", "BEGIN;"])
def test_built_in_function_sends_no_notice_after_the_duplicate(shared_cluster: Cluster, prefix: str) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE searches (id int PRIMARY KEY, query text); INSERT INTO searches VALUES (2)"
        )
        notices = []
        oracle.stored.add_notice_handler(notices.append)
        query = "plainto_tsquery('english', repeat('a ', id))"
        oracle.check_statements(f"{prefix} INSERT INTO searches SELECT id, {query} FROM generate_series(1, 5) id")
        assert len(notices) == 2
