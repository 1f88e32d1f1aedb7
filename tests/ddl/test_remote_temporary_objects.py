"""DDL has the same effect on another session's temporary objects whether that session is on its node or another."""

import uuid

import pytest

from harness import Cluster
from harness.sessions import open_sessions

SCHEMA = """
    CREATE TABLE orders (id int NOT NULL, total int CONSTRAINT positive CHECK (total > 0), note text);
    CREATE TABLE returns () INHERITS (orders); ALTER TABLE orders ADD CONSTRAINT small CHECK (id < 9) NOT VALID;
    CREATE DOMAIN amount AS int; CREATE TYPE pair AS (first int, second int); CREATE ROLE {role} SUPERUSER"""
TABLE_COMMANDS = [
    "ADD IF NOT EXISTS note text",
    "ADD CHECK (id > 0)",
    "ADD CHECK (id > 0) NO INHERIT",
    "ADD PRIMARY KEY (id)",
    "ADD PRIMARY KEY (total)",
    "ADD UNIQUE (total)",
    "ALTER id DROP NOT NULL",
    "ALTER id SET NOT NULL",
    "ALTER total SET DEFAULT 1",
    "ALTER total SET NOT NULL",
    "DROP CONSTRAINT positive",
    "DROP IF EXISTS missing",
    "DROP note",
    "OWNER TO {role}",
    "RENAME total TO price",
    "RENAME id TO old; ALTER TABLE orders RENAME total TO id; ALTER TABLE orders RENAME old TO total",
    "VALIDATE CONSTRAINT small",
]
# The temporary objects, the query that their session runs afterwards, and the changes.
GROUPS = [
    (
        "CREATE TEMPORARY TABLE drafts () INHERITS (returns); INSERT INTO drafts VALUES (1, 2)",
        "SELECT to_json(orders), to_json(drafts) FROM orders, drafts",
        [f"ALTER TABLE orders {command}" for command in TABLE_COMMANDS]
        + ["ALTER TABLE ONLY orders ALTER id SET DEFAULT 1"],
    ),
    (
        "CREATE TEMPORARY TABLE drafts OF pair; INSERT INTO drafts VALUES (1, 2)",
        "SELECT to_json(drafts) FROM drafts",
        [
            f"ALTER TYPE pair {command} {behavior}"
            for command in ("RENAME ATTRIBUTE first TO head", "ADD ATTRIBUTE third int")
            for behavior in ("", "CASCADE")
        ],
    ),
    (
        "CREATE TEMPORARY TABLE drafts AS SELECT 1::amount",
        "TABLE drafts",
        [
            f"ALTER DOMAIN amount {command}"
            for command in ("SET NOT NULL", "SET DEFAULT 1", "ADD CHECK (false) NOT VALID")
        ],
    ),
    (
        "CREATE TEMPORARY VIEW totals AS SELECT total, note FROM orders",
        "TABLE totals",
        [
            f"ALTER TABLE orders {commands}"
            for commands in (
                "DROP note CASCADE, DROP total",
                "DROP id, DROP total CASCADE",
                "DROP id CASCADE, DROP total",
            )
        ],
    ),
    (
        """CREATE TEMPORARY TABLE notes (); GRANT ALL ON notes TO {role}; CREATE POLICY own ON notes TO {role};
           SET ROLE {role}; CREATE TEMPORARY TABLE drafts (id serial PRIMARY KEY); CREATE DOMAIN pg_temp.code AS int;
           CREATE FUNCTION pg_temp.get_one() RETURNS int RETURN 1; RESET ROLE""",
        """SELECT relname, left(relowner::regrole::text, 4), cardinality(relacl) FROM pg_class
           WHERE relnamespace = pg_my_temp_schema() ORDER BY 1""",
        [
            "DROP OWNED BY {role}",
            "DROP OWNED BY {role}; DROP ROLE {role}",
            "DROP OWNED BY {role}; COMMIT; DROP ROLE {role}",
            "BEGIN; SAVEPOINT first; DROP OWNED BY {role}; ROLLBACK TO first; COMMIT; DROP ROLE {role}",
            "REASSIGN OWNED BY {role} TO postgres; DROP ROLE {role}",
            "REASSIGN OWNED BY {role} TO postgres; DROP OWNED BY {role}; DROP ROLE {role}",
            "CREATE ROLE new_{role}; REASSIGN OWNED BY {role} TO new_{role}; DROP OWNED BY {role}; DROP ROLE {role}",
            "BEGIN; SAVEPOINT first; DROP OWNED BY {role}; ROLLBACK TO first; CREATE TABLE carts (); COMMIT",
            "BEGIN; SAVEPOINT first; DROP OWNED BY {role}; ROLLBACK TO first; DROP TABLE returns; COMMIT",
            "REASSIGN OWNED BY {role} TO {role}; DROP ROLE {role}",
        ]
        + [
            "CREATE ROLE new_{role}; " + commit + "REASSIGN OWNED BY {role} TO new_{role}; " + change
            for commit in ("", "COMMIT; ")
            for change in (
                "DROP ROLE new_{role}",
                "DROP OWNED BY {role}, new_{role}; DROP ROLE {role}, new_{role}",
                """DROP OWNED BY {role}; DROP ROLE {role};
                   REASSIGN OWNED BY new_{role} TO postgres; DROP ROLE new_{role}""",
            )
        ],
    ),
    (
        """CREATE ROLE new_{role} SUPERUSER; SET ROLE {role}; CREATE TABLE carts (id serial);
           CREATE TEMPORARY TABLE drafts (LIKE carts INCLUDING ALL);
           SET ROLE new_{role}; CREATE TEMPORARY VIEW totals AS TABLE drafts; RESET ROLE""",
        "SELECT relname FROM pg_class WHERE relnamespace = pg_my_temp_schema() ORDER BY 1",
        [
            "DROP OWNED BY {role}",
            "DROP OWNED BY {role} CASCADE; DROP ROLE {role}, new_{role}",
            "DROP OWNED BY {role} CASCADE; REASSIGN OWNED BY new_{role} TO postgres",
            "DROP OWNED BY {role}, new_{role}",
            "DROP OWNED BY new_{role}, {role}",
        ],
    ),
]


def run_change(cluster: Cluster, reader_compute_index: int, creation: str, query: str, change: str) -> list[str]:
    role = f"role_{uuid.uuid4().hex}"
    with open_sessions(cluster, 0, reader_compute_index) as (owner, reader):
        owner.run_checked(SCHEMA.format(role=role))
        reader.run_checked(creation.format(role=role))
        return [owner.run(change.format(role=role)), reader.run(query), reader.run("DISCARD TEMPORARY")]


@pytest.mark.parametrize(
    "case",
    [(creation, query, change) for creation, query, changes in GROUPS for change in changes],
    ids=lambda case: case[2],
)
def test_result_is_that_of_one_node(shared_cluster: Cluster, case: tuple[str, str, str]) -> None:
    assert run_change(shared_cluster, 1, *case) == run_change(shared_cluster, 0, *case)
