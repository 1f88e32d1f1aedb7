"""Debezium 2.6 to 3.1 resumes only if the slot's `restart_lsn` is below the last commit that it has confirmed.

Otherwise, with `snapshot.mode=when_needed`, it takes a new snapshot and streams from `pg_current_wal_lsn()`. These
tests send the same commands.
"""

import struct

import psycopg

from harness.polling import wait_until
from harness.wire import WireClient, build_message, build_query

SLOT_QUERY = "SELECT (restart_lsn - '0/0')::bigint, (confirmed_flush_lsn - '0/0')::bigint FROM pg_replication_slots"
LAST_ORDER = b"last order"


def consume_changes(url: str, start_position: int, confirmed_commit_count: int = 0) -> tuple[bytes, int]:
    """Reads through the insert of `LAST_ORDER`. Returns the types of the changes, and the confirmed position."""
    start = f"{start_position >> 32:X}/{start_position & 0xFFFFFFFF:X}"
    command = f"START_REPLICATION SLOT feed LOGICAL {start} (proto_version '1', publication_names 'shop')"
    tags, commit_positions, payload = b"", [0], b""
    with WireClient(url) as client:
        client.log_in(replication="database")
        assert client.exchange_messages(build_query(command), b"WZ")[-1][0] == b"W"
        while LAST_ORDER not in payload:
            body = client.read_until(b"d")[-1][1]
            payload = body[25:] if body.startswith(b"w") else b""
            tags += payload[:1] if payload[:1] in (b"I", b"D") else b""
            commit_positions += [int.from_bytes(body[1:9])] if payload.startswith(b"C") else []
        position = commit_positions[confirmed_commit_count]
        update = b"r" + struct.pack("!QQQQB", position, position, position, 0, 0)
        client.exchange_messages(build_message(b"d", update) + build_message(b"c"))
    return tags, position


def check_delete_is_delivered_after_restart(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY, note text)")
        connection.execute("CREATE PUBLICATION shop FOR ALL TABLES")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        connection.execute("INSERT INTO orders VALUES (1, 'first order')")
        connection.execute("INSERT INTO orders VALUES (2, 'last order')")
        _, stored_position = consume_changes(url, 0, confirmed_commit_count=1)
        wait_until(lambda: connection.execute(SLOT_QUERY).fetchall()[0][1] >= stored_position, "the confirmation")

        # The connector is stopped during these two.
        connection.execute("UPDATE orders SET note = 'shipped' WHERE id = 2")
        connection.execute("DELETE FROM orders WHERE id = 1")

        [(restart_position, _)] = connection.execute(SLOT_QUERY)
        [(current_position,)] = connection.execute("SELECT (pg_current_wal_lsn() - '0/0')::bigint")
        if restart_position < stored_position:
            # The connector skips the insert that it has already processed.
            [(start_position,)] = connection.execute(
                "SELECT (min(lsn) - '0/0')::bigint FROM pg_logical_slot_peek_binary_changes('feed', NULL, NULL, "
                "'proto_version', '1', 'publication_names', 'shop') WHERE get_byte(data, 0) = ascii('C')"
            )
        else:
            start_position = current_position
        connection.execute("INSERT INTO orders VALUES (3, 'last order')")
        tags, _ = consume_changes(url, start_position)
        assert tags == b"DI", f"restart_lsn is {restart_position}, and the confirmed commit is at {stored_position}"


def test_delete_is_delivered_after_restart(cluster) -> None:
    check_delete_is_delivered_after_restart(cluster.get_postgres_url())


def test_confirmed_keepalive_leaves_restart_position_below_last_commit(cluster) -> None:
    """pgjdbc confirms the position of each keepalive, and the connector's offset stays at the last commit."""
    with cluster.connect_postgres() as connection, WireClient(cluster.get_postgres_url()) as client:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE PUBLICATION shop FOR ALL TABLES")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        connection.execute("INSERT INTO orders VALUES (1)")
        [(commit_position,)] = connection.execute("SELECT (pg_current_wal_lsn() - '0/0')::bigint")
        client.log_in(replication="database")
        command = "START_REPLICATION SLOT feed LOGICAL 0/0 (proto_version '1', publication_names 'shop')"
        client.exchange_messages(build_query(command), b"WZ")
        position = 0
        # The acquisition of the slot is a later record.
        while position <= commit_position:
            body = client.read_until(b"d")[-1][1]
            position = int.from_bytes(body[1:9]) if body.startswith(b"k") else 0
        update = b"r" + struct.pack("!QQQQB", position, position, position, 0, 0)
        client.exchange_messages(build_message(b"d", update) + build_message(b"c"))
        [(restart_position, confirmed_position)] = connection.execute(SLOT_QUERY)
        [(last_commit_position,)] = connection.execute("SELECT (pg_current_wal_lsn() - '0/0')::bigint")
        assert confirmed_position == position
        assert restart_position < last_commit_position
