"""After random DDL, rolled-back DDL and ANALYZE, two nodes and a restarted one agree with stock PostgreSQL.

Each session runs the same probes after every step, so its caches are filled when the next change arrives.
"""

import random

import pytest

from harness import Cluster
from harness.oracle import Oracle, run_statement

STEP_COUNT = 70
SCHEMA = """CREATE TABLE users (id int PRIMARY KEY);
    CREATE TABLE posts (id int PRIMARY KEY, author int, editor int, slug int, code int);
    CREATE TABLE events (id int) PARTITION BY LIST (id); CREATE TABLE new_events (id int);
    CREATE TABLE notes (id int); CREATE TABLE old_notes (id int);
    INSERT INTO users VALUES (1); INSERT INTO posts VALUES (1, 1, 1, 1, 1);
    INSERT INTO new_events VALUES (1); INSERT INTO notes VALUES (1); INSERT INTO old_notes VALUES (2);
    CREATE FUNCTION negate_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id = -NEW.id; RETURN NEW; END'"""
# Each pair adds an object to a table, and removes it.
CHANGES = [
    *(
        ("posts", f"ALTER TABLE posts ADD CONSTRAINT {name} {definition}", f"ALTER TABLE posts DROP CONSTRAINT {name}")
        for name, definition in [
            ("has_author", "FOREIGN KEY (author) REFERENCES users ON DELETE CASCADE"),
            ("has_editor", "FOREIGN KEY (editor) REFERENCES users ON DELETE RESTRICT"),
            ("unique_slug", "UNIQUE (slug)"),
            ("unique_code", "UNIQUE (code)"),
        ]
    ),
    (
        "notes",
        "CREATE TRIGGER negate BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION negate_id()",
        "DROP TRIGGER negate ON notes",
    ),
    ("notes", "CREATE RULE keep AS ON DELETE TO notes DO INSTEAD NOTHING", "DROP RULE keep ON notes"),
    ("notes", "ALTER TABLE old_notes INHERIT notes", "ALTER TABLE old_notes NO INHERIT notes"),
    (
        "events",
        "ALTER TABLE events ATTACH PARTITION new_events DEFAULT",
        "ALTER TABLE events DETACH PARTITION new_events",
    ),
    ("users", "ALTER TABLE users ADD name text DEFAULT 'ada'", "ALTER TABLE users DROP name"),
    ("users", "CREATE MATERIALIZED VIEW user_ids AS SELECT id FROM users", "DROP MATERIALIZED VIEW user_ids"),
    ("users", "ALTER VIEW pg_rules SET (security_invoker)", "ALTER VIEW pg_rules RESET (security_invoker)"),
]
PROBES = [
    "INSERT INTO posts VALUES (2, 9, 9, 2, 2)",
    "INSERT INTO posts VALUES (2, 1, 1, 1, 1)",
    "DELETE FROM users RETURNING *",
    "INSERT INTO notes VALUES (3) RETURNING id",
    "DELETE FROM notes",
    "SELECT id FROM notes UNION ALL SELECT -id FROM events",
]
CATALOG_QUERIES = [
    """SELECT relname, relkind, relnatts, reloptions FROM pg_class
        WHERE relnamespace = current_schema::regnamespace OR relname = 'pg_rules'""",
    """SELECT tgrelid::regclass, tgfoid::regproc, conname, row_number() OVER (PARTITION BY tgrelid ORDER BY tgname)
        FROM pg_trigger LEFT JOIN pg_constraint ON pg_constraint.oid = tgconstraint
        WHERE tgrelid IN ('users'::regclass, 'posts'::regclass, 'notes'::regclass)""",
]
# PostgreSQL's own tables have transaction ids, and may have a flag that they no longer need.
INVALID_RELATIONS = """SELECT relname FROM pg_class WHERE oid >= 16384 AND (relfrozenxid <> '0'
    OR NOT relhastriggers AND oid IN (SELECT tgrelid FROM pg_trigger)
    OR NOT relhasrules AND oid IN (SELECT ev_class FROM pg_rewrite)
    OR NOT relhassubclass AND oid IN (SELECT inhparent FROM pg_inherits)
    OR NOT relhasindex AND oid IN (SELECT indrelid FROM pg_index))"""


def check_nodes(oracle: Oracle) -> None:
    for probe in PROBES:
        outcomes = []
        for connection in [oracle.heap, *oracle.nodes]:
            with connection.transaction(force_rollback=True):
                outcomes.append(run_statement(connection, probe))
        assert outcomes[1:] == outcomes[:1] * len(oracle.nodes), probe
    for query in CATALOG_QUERIES:
        oracle.check_on_all_nodes(query)
    for connection in oracle.nodes:
        assert connection.execute(INVALID_RELATIONS).fetchall() == []


@pytest.mark.parametrize("seed", [1, 2])
def test_nodes_agree_with_postgres(cluster: Cluster, seed: int) -> None:
    generator, applied_changes = random.Random(seed), set()
    with Oracle.connect(cluster) as oracle:
        oracle.check_statements(SCHEMA)
        for _ in range(STEP_COUNT):
            change = table, addition, removal = generator.choice(CHANGES)
            statement = removal if change in applied_changes else addition
            if generator.random() < 0.2:
                statement = f"BEGIN; {statement}; ROLLBACK"
            else:
                applied_changes ^= {change}
            for sql in [statement, f"ANALYZE {table}"][: generator.randint(1, 2)]:
                oracle.stored = generator.choice(oracle.nodes)
                print(f"node {oracle.nodes.index(oracle.stored)}: {sql}")
                oracle.check_statements(sql)
            check_nodes(oracle)
        cluster.restart_node("compute-1")
        with cluster.connect_postgres(1) as restarted_node:
            restarted_node.execute(f"SET search_path = {oracle.schema}".encode())
            oracle.nodes[1] = restarted_node
            check_nodes(oracle)
