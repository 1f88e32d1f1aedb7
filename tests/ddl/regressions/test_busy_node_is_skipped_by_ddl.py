"""DDL must wait for the table locks of a healthy node, also if that node uses all of its `max_backends`."""

from collections import Counter
from contextlib import ExitStack

import psycopg

# The default, 1,000, has the same 50 spare connections.
MAX_BACKEND_COUNT = 60
READER_COUNT = MAX_BACKEND_COUNT - 2
SCHEMA = "CREATE TABLE orders (id integer PRIMARY KEY); CREATE TABLE prices (id integer PRIMARY KEY)"


def run_statement(connection, statement):
    try:
        connection.execute(statement)
        return "ok"
    except psycopg.Error as error:
        return error.sqlstate


def alter_table_under_readers(start_cluster, lock_holder_count):
    """Returns the result of the ALTER TABLE, and the counts of the readers' results."""
    cluster = start_cluster({"settings.max_backends": MAX_BACKEND_COUNT})
    cluster.query(SCHEMA)
    with ExitStack() as stack:

        def begin_transaction(compute_index, statement):
            connection = cluster.connect_postgres(compute_index)
            stack.callback(connection.close)
            connection.execute("SET lock_timeout = '3s'")
            run_statement(connection, statement)
            return connection

        read_orders = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM orders"
        readers = [begin_transaction(1, read_orders) for _ in range(READER_COUNT)]
        for _ in range(lock_holder_count):
            if begin_transaction(0, "BEGIN; LOCK TABLE prices IN SHARE MODE").info.transaction_status.name != "INTRANS":
                break
        alter_result = run_statement(begin_transaction(0, "SELECT"), "ALTER TABLE orders ADD COLUMN note text")
        reader_results = Counter(run_statement(reader, "SELECT FROM orders; COMMIT") for reader in readers)
        return alter_result == "ok", dict(reader_results)


def test_readers_outlast_ddl_of_another_node(start_cluster):
    assert alter_table_under_readers(start_cluster, 55) == (False, {"ok": READER_COUNT})
