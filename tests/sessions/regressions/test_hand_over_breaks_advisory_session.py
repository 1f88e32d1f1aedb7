"""A hand-over fails no statement of a session that has released its advisory locks in the moved shards."""

import time

import psycopg

from harness import Cluster

# The shard of this key is not owned by pageserver-0, so the hand-over does not move it.
HELD_KEY = 1000
KEY_COUNT = 12
MAX_HAND_OVER_SECONDS = 8


def list_lock_errors(cluster: Cluster, locks_per_transaction: int) -> list[str]:
    with cluster.connect_postgres() as connection:
        connection.execute(f"SELECT pg_advisory_lock({HELD_KEY})")
        for key in range(KEY_COUNT):
            calls = [f"pg_advisory_xact_lock({key + 50 * index})" for index in range(locks_per_transaction)]
            connection.execute(f"SELECT {', '.join(calls)}")
        start_time = time.monotonic()
        cluster.run_command("hand-over", "pageserver-0")
        # Only a shard that stays locked for 10 s may lose its locks.
        assert time.monotonic() - start_time < MAX_HAND_OVER_SECONDS
        # This fails with 40001 if the session has lost HELD_KEY.
        connection.execute("SELECT 1")
        errors = []
        for key in range(700, 705):
            try:
                connection.execute(f"SELECT pg_advisory_xact_lock({key})")
            except psycopg.errors.SerializationFailure as error:
                errors.append(str(error))
                time.sleep(1)
        return errors


def test_session_locks_after_releasing_two_locks_at_once(cluster: Cluster):
    assert list_lock_errors(cluster, locks_per_transaction=2) == []


def test_session_locks_after_releasing_single_locks_control(cluster: Cluster):
    assert list_lock_errors(cluster, locks_per_transaction=1) == []
