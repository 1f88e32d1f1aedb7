"""`waterline verify` must complete if a database is dropped during the check."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from harness import Cluster, wait_until

WAITERS = "SELECT 1 FROM pg_locks WHERE NOT granted"


def verify_beside_statement(cluster: Cluster, statement: str) -> str:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE drafts (id int PRIMARY KEY)")
    cluster.query("CREATE DATABASE scratch")
    cluster.run_psql("-c", "CREATE TABLE notes (id int PRIMARY KEY)", database="scratch")
    cluster.tier()
    with ThreadPoolExecutor(1) as executor:
        with cluster.connect_postgres() as connection:
            # The lock delays the check as a large table would.
            connection.execute("BEGIN; LOCK orders")
            verification = executor.submit(cluster.run_command, "verify")
            wait_until(lambda: cluster.query(WAITERS), "the check of orders")
            cluster.query(statement)
        assert "recomputed the entries of" in verification.result()
        return verification.result()


def test_dropped_database(start_cluster) -> None:
    verify_beside_statement(start_cluster(computes=1), "DROP DATABASE scratch")


def test_renamed_database_is_verified(start_cluster) -> None:
    output = verify_beside_statement(start_cluster(computes=1), "ALTER DATABASE scratch RENAME TO archive")
    assert "recomputed the entries of 3 indexes" in output


def test_forced_drop_ends_running_check(start_cluster) -> None:
    cluster = start_cluster(computes=1)
    cluster.query("CREATE DATABASE scratch")
    cluster.run_psql("-c", "CREATE TABLE notes (id int PRIMARY KEY)", database="scratch")
    cluster.tier()
    with ThreadPoolExecutor(1) as executor, closing(cluster.connect_postgres(database="scratch")) as connection:
        connection.execute("BEGIN; LOCK notes")
        verification = executor.submit(cluster.run_command, "verify")
        wait_until(lambda: cluster.query(WAITERS), "the check of notes")
        cluster.query("DROP DATABASE scratch WITH (FORCE)")
        assert "recomputed the entries of" in verification.result()


def test_dropped_table_control(start_cluster) -> None:
    verify_beside_statement(start_cluster(computes=1), "DROP TABLE drafts")
