"""A prepared statement whose executor is reused behaves as one on a heap table whose executor is built each time."""

import random
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.cluster import Cluster
from harness.engines import Row
from harness.sessions import count_idle_executors

Connection = psycopg.Connection[Row]
EXECUTION_COUNT = 8

SCHEMA = """
    CREATE {kind} TABLE parents (id int PRIMARY KEY, label text NOT NULL, amount numeric(8,2) CHECK (amount < 900));
    CREATE {kind} TABLE children (
        parent_id bigint REFERENCES parents ON DELETE CASCADE, position smallint, weight int,
        doubled int GENERATED ALWAYS AS (2 * weight) STORED, PRIMARY KEY (parent_id, position));
    CREATE INDEX ON children (weight);
    CREATE {kind} TABLE changes (parent_id int, operation text);
    CREATE FUNCTION {schema}.record_change() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO changes VALUES (OLD.id, TG_OP); RETURN NULL; END $$;
    CREATE TRIGGER record_row AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION {schema}.record_change();
    CREATE TRIGGER record_statement BEFORE DELETE ON parents EXECUTE FUNCTION {schema}.record_change();
    CREATE FUNCTION {schema}.sum_amounts(last_id int) RETURNS numeric LANGUAGE plpgsql AS $$
        DECLARE total numeric;
        BEGIN
            SELECT amount + CASE WHEN last_id > 0 THEN {schema}.sum_amounts(last_id - 1) ELSE 0 END INTO total
            FROM parents WHERE id = last_id;
            RETURN coalesce(total, 0);
        END $$"""

STATEMENTS = [
    "INSERT INTO parents VALUES ($1, repeat('x', $2), 50 * $2) RETURNING *",
    "INSERT INTO parents VALUES ($1, 'a', $2) ON CONFLICT (id) DO UPDATE SET amount = parents.amount + $2 RETURNING *",
    "INSERT INTO parents VALUES ($1, 'b', $2), ($2 + 12, 'c', $1) ON CONFLICT DO NOTHING",
    "INSERT INTO children SELECT id, $2 + n, $2 FROM (VALUES (0), ($1)) AS v (n) JOIN parents ON id = $1 + n",
    "INSERT INTO children VALUES ($1, $2, $1 + $2) RETURNING doubled",
    "UPDATE parents SET amount = amount + 40 * $2 WHERE id = $1 RETURNING old.amount, new.amount",
    "UPDATE parents SET label = label || 'y' WHERE id = $1 AND amount > 30 * $2 RETURNING label",
    "UPDATE children SET weight = weight + 1, position = position + 1 WHERE parent_id = $1 AND position = $2",
    "DELETE FROM parents WHERE id = $1 AND $2 < 3 RETURNING label",
    "SELECT label, amount FROM parents WHERE id = nullif($1, $2)",
    "SELECT parents FROM parents WHERE id = $1::bigint + 4294967296 * ($2 / 9)",
    "SELECT amount FROM parents WHERE $2 <> 0 AND id = $1 / $2 FOR UPDATE",
    "SELECT sum(amount), count(DISTINCT label), array_agg(id ORDER BY id) FROM parents WHERE id IN ($1, $2)",
    "SELECT n, amount FROM (VALUES ($1), ($2), (3)) AS v (n) LEFT JOIN parents ON id = n ORDER BY 1 LIMIT $1",
    "SELECT position, label FROM children JOIN parents ON id = parent_id WHERE weight = $1 + $2 ORDER BY 1, 2",
    "SELECT position FROM children WHERE parent_id = $1 ORDER BY position DESC LIMIT 2 OFFSET $2 / 6",
    "SELECT pg_input_is_valid('1.5', $1::text), $2",
    "SELECT {schema}.sum_amounts($1), $2",
    "SELECT count(*) + $2 FROM changes WHERE parent_id IS NOT DISTINCT FROM nullif($1, 0)",
]


@pytest.fixture
def schema(shared_cluster: Cluster) -> str:
    name = f"schema_{uuid.uuid4().hex}"
    shared_cluster.run_psql(f"--command=CREATE SCHEMA {name}")
    return name


def connect(cluster: Cluster, schema: str, compute_index: int = 0) -> Connection:
    options = f"-c search_path={schema} -c plan_cache_mode=force_generic_plan"
    return cluster.connect_postgres(
        compute_index, options=options, prepare_threshold=0, cursor_factory=psycopg.RawCursor
    )


@pytest.fixture
def connection(shared_cluster: Cluster, schema: str) -> Iterator[Connection]:
    with connect(shared_cluster, schema) as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, value int)")
        connection.execute("INSERT INTO items VALUES (1, 0)")
        yield connection


def run_statement(connection: Connection, statement: str, parameters: list[object]) -> object:
    try:
        cursor = connection.execute(statement.encode(), parameters)
    except psycopg.Error as error:
        connection.execute("ROLLBACK", prepare=False)
        return error.sqlstate
    return cursor.statusmessage, cursor.fetchall() if cursor.description else None


def warm_up(connection: Connection, statement: str) -> list[Row]:
    return [connection.execute(statement.encode(), [1]).fetchall() for _ in range(EXECUTION_COUNT)][-1]


def test_random_statements_match_heap_tables(shared_cluster: Cluster, schema: str) -> None:
    generator = random.Random(1)
    with connect(shared_cluster, schema) as stored, connect(shared_cluster, schema) as heap:
        stored.prepare_threshold = heap.prepare_threshold = None
        stored.execute(SCHEMA.format(kind="", schema=schema).encode())
        heap.execute(SCHEMA.format(kind="TEMP", schema="pg_temp").encode())
        heap.execute("SET waterline.enable_executor_reuse = off")
        for index, statement in enumerate(STATEMENTS):
            types = "text, int" if "pg_input_is_valid" in statement else "int, int"
            for connection, name in (stored, schema), (heap, "pg_temp"):
                connection.execute(f"PREPARE statement_{index} ({types}) AS {statement.format(schema=name)}".encode())
        for _ in range(1500):
            index, first, second = generator.randrange(len(STATEMENTS)), *generator.choices(range(12), k=2)
            argument = repr(["integer", "real"][first % 2]) if "pg_input_is_valid" in STATEMENTS[index] else first
            statement = f"EXECUTE statement_{index} ({argument}, {second})"
            statement = generator.choices([statement, "BEGIN", "COMMIT"], [20, 1, 1])[0]
            assert run_statement(stored, statement, []) == run_statement(heap, statement, []), statement
        assert count_idle_executors(stored) > 0


def test_idle_executors_are_bounded(connection: Connection) -> None:
    for number in range(80):
        connection.execute(f"SELECT value + {number} FROM items WHERE id = $1".encode(), [1])
    assert 1 < count_idle_executors(connection) <= 64


@pytest.mark.parametrize("compute_index", [0, 1])
def test_schema_changes_take_effect(
    shared_cluster: Cluster, schema: str, connection: Connection, compute_index: int
) -> None:
    statement = "UPDATE items SET value = value + 1 WHERE id = $1 RETURNING value"
    with connect(shared_cluster, schema, compute_index) as other:
        assert warm_up(connection, statement) == [(EXECUTION_COUNT,)]
        other.execute("CREATE INDEX ON items (value)")
        assert warm_up(connection, statement) == [(2 * EXECUTION_COUNT,)]
        assert other.execute("SELECT id FROM items WHERE value = $1", [2 * EXECUTION_COUNT]).fetchall() == [(1,)]
        other.execute(f"ALTER TABLE items ADD CHECK (value <= {2 * EXECUTION_COUNT})".encode())
        assert run_statement(connection, statement, [1]) == "23514"
        other.execute("TRUNCATE items")
        assert warm_up(connection, statement) == []
    connection.execute("DROP TABLE items")


def test_domain_constraint_takes_effect(connection: Connection) -> None:
    connection.execute("CREATE DOMAIN small AS int CHECK (VALUE < 10)")
    statement = "SELECT (value + $1)::small FROM items WHERE id = 1"
    warm_up(connection, statement)
    connection.execute("ALTER DOMAIN small ADD CHECK (VALUE < 1)")
    assert run_statement(connection, statement, [1]) == "23514"


def test_privileges_and_read_only_mode_take_effect(
    shared_cluster: Cluster, schema: str, connection: Connection
) -> None:
    statement = "UPDATE items SET value = 1 WHERE id = $1 RETURNING value"
    user, group = f"user_{schema}", f"group_{schema}"
    shared_cluster.run_psql(
        f"--command=CREATE ROLE {user}; CREATE ROLE {group}; GRANT USAGE ON SCHEMA {schema} TO PUBLIC;"
        f"GRANT ALL ON {schema}.items TO {group}"
    )
    warm_up(connection, statement)
    connection.execute("BEGIN READ ONLY")
    assert run_statement(connection, statement, [1]) == "25006"
    connection.execute(f"SET ROLE {user}".encode())
    assert run_statement(connection, statement, [1]) == "42501"
    for revocation in f"REVOKE {group} FROM {user}", f"REVOKE UPDATE ON {schema}.items FROM {group}":
        shared_cluster.run_psql(f"--command=GRANT {group} TO {user}")
        warm_up(connection, statement)
        shared_cluster.run_psql(f"--command={revocation}")
        assert run_statement(connection, statement, [1]) == "42501"


def test_concurrent_updates_are_rechecked(shared_cluster: Cluster, schema: str, connection: Connection) -> None:
    def increment(compute_index: int) -> int:
        with connect(shared_cluster, schema, compute_index) as writer:
            statement = "UPDATE items SET value = value + 1 WHERE id = $1 AND value < 150"
            return sum(writer.execute(statement.encode(), [1]).rowcount for _ in range(50))

    with ThreadPoolExecutor(4) as executor:
        assert sum(executor.map(increment, [0, 1, 0, 1])) == 150
    assert connection.execute("SELECT value FROM items").fetchall() == [(150,)]
