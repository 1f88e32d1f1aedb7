"""A database's `exit_on_error` must not make a refused table lock skip the node that holds the table."""

import uuid

import pytest

from harness import Cluster
from harness.oracle import run_statement

NOWAIT = "BEGIN; LOCK TABLE orders NOWAIT; COMMIT"
LOCK_TIMEOUT = "SET lock_timeout = 300; ALTER TABLE orders ADD note text"
EXIT_ON_ERROR = ["exit_on_error = on"]
# The other node undoes these inside a running transaction.
OTHER_SETTINGS = [
    "transaction_isolation = 'read committed'",
    "default_transaction_deferrable = on",
    "lc_messages = 'C'",
]


@pytest.mark.parametrize(
    ("settings", "statement"),
    [(EXIT_ON_ERROR, NOWAIT), (EXIT_ON_ERROR, LOCK_TIMEOUT), (OTHER_SETTINGS, NOWAIT), ([], NOWAIT)],
    ids=["nowait", "lock_timeout", "other_settings", "control"],
)
def test_lock_is_refused(shared_cluster: Cluster, settings: list[str], statement: str) -> None:
    database, options = f"shop_{uuid.uuid4().hex}", "-c exit_on_error=off"
    shared_cluster.query(f"CREATE DATABASE {database}")
    shared_cluster.query("CREATE TABLE IF NOT EXISTS events (id int)")
    for setting in settings:
        shared_cluster.query(f"ALTER DATABASE {database} SET {setting}")
    with (
        shared_cluster.connect_postgres(0, database, options=options) as writer,
        shared_cluster.connect_postgres(0) as other_writer,
        shared_cluster.connect_postgres(1, database, options=options) as locker,
    ):
        writer.execute("CREATE TABLE orders (id int)")
        writer.execute("BEGIN; INSERT INTO orders VALUES (1)")
        other_writer.execute("BEGIN; INSERT INTO events VALUES (1)")
        steps = [(locker, statement), (writer, "COMMIT"), (other_writer, "COMMIT")]
        assert [run_statement(connection, sql).sqlstate for connection, sql in steps] == ["55P03", None, None]
