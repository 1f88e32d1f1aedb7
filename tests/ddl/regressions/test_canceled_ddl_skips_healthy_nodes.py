"""DDL that is retried from a savepoint after `statement_timeout` fails no unrelated transaction of another node."""

import contextlib

import psycopg

from harness import Cluster

TRIAL_COUNT = 12


def list_unrelated_errors(cluster: Cluster, timeouts_ms: list[int]) -> list[str]:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, amount int); CREATE TABLE payments (id int PRIMARY KEY)")
    errors = []
    with cluster.connect_postgres(1) as application:
        for trial in range(TRIAL_COUNT):
            application.execute(f"BEGIN; INSERT INTO payments VALUES ({trial})")
            statement = f"ALTER TABLE orders ALTER amount SET DEFAULT {trial}"
            # A new startup parameter gets a new backend, which has yet to connect to the other node.
            with cluster.connect_postgres(0, options=f"-c app.trial={trial}") as migration:
                migration.execute("BEGIN; SAVEPOINT attempt")
                with contextlib.suppress(psycopg.errors.QueryCanceled):
                    timeout_ms = timeouts_ms[trial % len(timeouts_ms)]
                    migration.execute(f"SET LOCAL statement_timeout = {timeout_ms}; {statement}; SELECT pg_sleep(0.05)")
                migration.execute("ROLLBACK TO attempt")
                migration.execute(f"{statement}; COMMIT")
            try:
                application.execute("COMMIT")
            except psycopg.errors.SerializationFailure as error:
                errors.append(str(error))
    return errors


def test_retry_after_timeout_fails_no_other_transaction(cluster: Cluster):
    assert list_unrelated_errors(cluster, [2, 4, 8, 16]) == []


def test_retry_without_timeout_fails_no_other_transaction_control(cluster: Cluster):
    assert list_unrelated_errors(cluster, [0]) == []


def count_conflicting_grants(cluster: Cluster, timeouts_ms: list[int]) -> int:
    """Counts the ACCESS EXCLUSIVE locks that are granted while another node's transaction has read the table."""
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    grant_count = 0
    for trial, timeout_ms in enumerate(3 * timeouts_ms):
        with contextlib.closing(cluster.connect_postgres(1)) as reader:
            reader.execute("BEGIN; SELECT FROM orders")
            with contextlib.closing(cluster.connect_postgres(0, options=f"-c app.trial={trial}")) as migration:
                migration.execute("BEGIN; SET LOCAL lock_timeout = 300; SAVEPOINT attempt")
                with contextlib.suppress(psycopg.errors.QueryCanceled, psycopg.errors.LockNotAvailable):
                    migration.execute(f"SET LOCAL statement_timeout = {timeout_ms}; LOCK TABLE orders")
                migration.execute("ROLLBACK TO attempt")
                with contextlib.suppress(psycopg.errors.LockNotAvailable):
                    migration.execute("LOCK TABLE orders")
                    grant_count += 1
                migration.execute("ROLLBACK")
    return grant_count


def test_retry_after_timeout_waits_for_remote_reader(cluster: Cluster):
    assert count_conflicting_grants(cluster, [2, 4, 8, 16]) == 0


def test_retry_without_timeout_waits_for_remote_reader_control(cluster: Cluster):
    assert count_conflicting_grants(cluster, [0, 0, 0, 0]) == 0
