"""Reads the change feed, and runs a stock PostgreSQL subscriber."""

import struct
from collections.abc import Sequence

import psycopg
from psycopg.conninfo import make_conninfo

from harness.cluster import Cluster
from harness.engines import Row, quote_literal
from harness.polling import wait_until

Connection = psycopg.Connection[Row]


def normalize_messages(messages: Sequence[bytes]) -> list[bytes]:
    """Removes positions, times and OIDs from pgoutput's `messages`, so that two servers' are comparable.

    PostgreSQL repeats Type and Relation messages at unspecified times, so each change has its relation's instead.
    """
    types: dict[bytes, bytes] = {}
    relations: dict[bytes, bytes] = {}
    normalized = []
    for message in messages:
        tag, oid, body = message[:1], message[1:5], message[5:]
        if tag == b"Y":
            types[oid] = body
        elif tag == b"R":
            for type_oid, name in types.items():
                body = body.replace(type_oid, name)
            relations[oid] = body
        elif tag in b"IUD":
            normalized.append(tag + body + b" in " + relations[oid])
        elif tag == b"T":
            tables = sorted(relations[each] for (each,) in struct.iter_unpack("4s", body[1:]))
            normalized.append(tag + body[:1] + b", ".join(tables))
        else:
            normalized.append(message[:2] + message[10:] if tag == b"M" else tag)
    return normalized


def read_changes(connection: Connection, slot: str, publications: str, **options: str) -> list[bytes]:
    """Consumes the changes of `slot`, and returns them normalized."""
    options = {"proto_version": "1", "publication_names": publications, "messages": "on"} | options
    query = "SELECT data FROM pg_logical_slot_get_binary_changes(%s, NULL, NULL, VARIADIC %s::text[])"
    rows = connection.execute(query, [slot, [text for pair in options.items() for text in pair]])
    return normalize_messages([data for (data,) in rows])


def format_failover_conninfo(cluster: Cluster) -> str:
    """Returns a connection string with every compute node."""
    nodes = [cluster.get_postgres_environment(index) for index in range(len(cluster.get_node_names("compute")))]
    host, port = (",".join(node[name] for node in nodes) for name in ("PGHOST", "PGPORT"))
    return make_conninfo(cluster.get_postgres_url(), host=host, port=port)


def create_subscription(cluster: Cluster, subscriber: Connection, name: str) -> None:
    """Subscribes to the publication `name`, and waits for the initial copy."""
    conninfo = quote_literal(format_failover_conninfo(cluster))
    subscriber.execute(f"CREATE SUBSCRIPTION {name} CONNECTION {conninfo} PUBLICATION {name}")
    query = "SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'"
    wait_until(lambda: subscriber.execute(query).rowcount == 0, "the initial copy")
