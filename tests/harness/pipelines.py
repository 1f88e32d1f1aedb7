"""Statements that drivers send in batches, their forms with arrays, and the ways in which a batch is sent."""

import re
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from harness.wire import SYNC, build_bind, build_execute, build_message, build_parse, build_query

# pgjdbc waits for the replies after about this many statements.
CALLS_PER_JDBC_SYNC = 256


def format_schema(row_count: int) -> str:
    return f"""
        CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners SELECT generate_series(1, {2 * row_count});
        CREATE TABLE items (id int PRIMARY KEY, amount int NOT NULL);
        INSERT INTO items SELECT n, n % 10 FROM generate_series(1, {row_count}) AS n;
        CREATE TABLE users (tenant text, id int, email text UNIQUE, PRIMARY KEY (tenant, id));
        INSERT INTO users SELECT 'a', id, 'user' || id FROM items;
        CREATE TABLE notes (id int PRIMARY KEY, owner_id int REFERENCES owners); CREATE INDEX ON notes (owner_id);
        CREATE TABLE events (id serial PRIMARY KEY, owner_id int); ANALYZE owners, items, users"""


TABLE_QUERIES = [f"TABLE {table} ORDER BY id" for table in ("owners", "items", "users", "notes")]
TABLE_QUERIES.append("SELECT owner_id FROM events ORDER BY id")


class Shape(NamedTuple):
    # $1 is a key, and $2 a number below 10.
    statement: str
    # The same for all rows of `source (key, value)`.
    plain_statement: str


SHAPES = {
    "update": Shape(
        "UPDATE items SET amount = amount + $2 WHERE id = $1",
        "UPDATE items SET amount = amount + value FROM source WHERE id = key",
    ),
    "update-with-filter": Shape(
        "UPDATE items SET amount = amount + $2 WHERE id = $1 AND amount <> 3",
        "UPDATE items SET amount = amount + value FROM source WHERE id = key AND amount <> 3",
    ),
    "insert-with-foreign-key": Shape(
        "INSERT INTO notes VALUES ($1, $1 + 0 * $2)", "INSERT INTO notes SELECT key, key FROM source"
    ),
    "insert-with-serial-key": Shape(
        "INSERT INTO events (owner_id) VALUES ($1::int + $2::int)",
        "INSERT INTO events (owner_id) SELECT key + value FROM source",
    ),
    "upsert": Shape(
        "INSERT INTO items VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount",
        "INSERT INTO items TABLE source ON CONFLICT (id) DO UPDATE SET amount = excluded.amount",
    ),
    "insert-or-skip": Shape(
        "INSERT INTO items VALUES ($1, $2) ON CONFLICT DO NOTHING",
        "INSERT INTO items TABLE source ON CONFLICT DO NOTHING",
    ),
    "delete": Shape(
        "DELETE FROM items WHERE id = $1 RETURNING $2::int", "DELETE FROM items USING source WHERE id = key"
    ),
    "delete-with-unique-index": Shape(
        "DELETE FROM users WHERE tenant = 'a' AND id = $1 RETURNING $2::int",
        "DELETE FROM users USING source WHERE tenant = 'a' AND id = key",
    ),
    "delete-referenced": Shape(
        "DELETE FROM owners WHERE id = $1 RETURNING $2::int", "DELETE FROM owners USING source WHERE id = key"
    ),
    "select": Shape(
        "SELECT amount + $2 FROM items WHERE id = $1", "SELECT amount + value FROM items JOIN source ON id = key"
    ),
    "select-for-update": Shape(
        "SELECT amount + $2 FROM items WHERE id = $1 FOR UPDATE",
        "SELECT amount + value FROM items JOIN source ON id = key FOR UPDATE OF items",
    ),
}
Calls = Sequence[tuple[object, ...]]


def encode_calls(statement_name: str, calls: Calls) -> bytes:
    return b"".join(build_bind(statement_name, *map(str, arguments)) + build_execute() for arguments in calls)


def encode_pipeline(statement: str, calls: Calls) -> Iterator[bytes]:
    yield build_parse("", statement) + encode_calls("", calls) + SYNC


def encode_stream(statement: str, calls: Calls) -> Iterator[bytes]:
    """PostgreSQL ignores the CopyData message, but the gateway leaves the rest of the batch to the backend's socket."""
    yield build_parse("", statement) + build_message(b"d") + encode_calls("", calls) + SYNC


def encode_jdbc_batch(statement: str, calls: Calls) -> Iterator[bytes]:
    for index in range(0, len(calls), CALLS_PER_JDBC_SYNC):
        yield from encode_pipeline(statement, calls[index : index + CALLS_PER_JDBC_SYNC])


def encode_script(statement: str, calls: Calls) -> Iterator[bytes]:
    """As psycopg2's `execute_batch`."""
    template = re.sub(r"\$(\d)", r"{\1!r}", statement)
    yield build_query(";\n".join(template.format(None, *arguments) for arguments in calls))


# Each yields requests, and the client waits for the reply to one before it sends the next.
ENCODERS: dict[str, Callable[[str, Calls], Iterator[bytes]]] = {
    "pipeline": encode_pipeline,
    "stream": encode_stream,
    "jdbc": encode_jdbc_batch,
    "script": encode_script,
}
