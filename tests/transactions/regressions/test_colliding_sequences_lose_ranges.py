"""Calls of one cached sequence must not discard the values of another."""

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

# The size of a direct-mapped table of ranges. Each node takes its OIDs from a lease of 16,384.
OID_DISTANCE = 16381
# That of a compute node's table of ranges.
SLOT_COUNT = 1021
CALL_COUNT = 1000


def create_sequences(connections):
    for index in range(20):
        connections[index % 2].execute(f"CREATE SEQUENCE numbers_{index} AS smallint CACHE 100")


def take_values_alternately(connection, first_name, second_name):
    """Returns the last values of both sequences, or a description of the error."""
    for call_index in range(CALL_COUNT):
        try:
            values = connection.execute(f"SELECT nextval('{first_name}'), nextval('{second_name}')").fetchone()
        except psycopg.Error as error:
            return f"call {call_index + 1} failed with {error.sqlstate}"
    return values


def take_values_at_oid_distance(cluster, oid_distance):
    with cluster.connect_postgres(0) as first, cluster.connect_postgres(1) as second:
        create_sequences([first, second])
        names = first.execute(
            """SELECT a.seqrelid::regclass::text, b.seqrelid::regclass::text FROM pg_sequence AS a, pg_sequence AS b
               WHERE a.seqrelid < b.seqrelid AND (b.seqrelid::bigint - a.seqrelid::bigint) %% %s = 0""",
            (oid_distance,),
        ).fetchone()
        if names is None:
            pytest.skip(f"no two sequences have OIDs that differ by a multiple of {oid_distance}")
        return take_values_alternately(first, *names)


def test_two_sequences_keep_their_ranges(cluster):
    assert take_values_at_oid_distance(cluster, OID_DISTANCE) == (CALL_COUNT, CALL_COUNT)


def test_sequences_of_one_slot_keep_their_ranges(cluster):
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE SEQUENCE first_numbers AS smallint CACHE 100")
        # Each label takes two OIDs, so one of the later sequences follows the first by `SLOT_COUNT`.
        labels = ", ".join(f"'{number}'" for number in range(SLOT_COUNT // 2 - 5))
        connection.execute(f"CREATE TYPE padding AS ENUM ({labels})")
        create_sequences([connection, connection])
        [(name,)] = connection.execute(
            "SELECT relname FROM pg_class WHERE oid = 'first_numbers'::regclass::bigint + %s", (SLOT_COUNT,)
        ).fetchall()
        assert take_values_alternately(connection, "first_numbers", name) == (CALL_COUNT, CALL_COUNT)


def test_stock_postgres_control():
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        create_sequences([connection, connection])
        assert take_values_alternately(connection, "numbers_0", "numbers_1") == (CALL_COUNT, CALL_COUNT)
