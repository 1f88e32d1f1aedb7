"""A consumer that stops reading must not affect its compute node."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress

import psycopg
import pytest
from psycopg.conninfo import make_conninfo
from psycopg.pq import ExecStatus

from harness.polling import wait_until

START_COMMAND = b"START_REPLICATION SLOT feed LOGICAL 0/0 (proto_version '1', publication_names 'shop')"
# 30 MB exceed the buffers of all sockets between the sender and the consumer.
BACKLOG_ROW_COUNT = 30_000


@contextmanager
def start_stalled_consumer(url: str, row_count: int, command: bytes = START_COMMAND) -> Iterator[None]:
    """Starts a stream that is never read, as by a paused consumer, with a backlog of `row_count` rows of 1 kB."""
    with psycopg.connect(url, autocommit=True) as writer:
        writer.execute("CREATE TABLE orders (id int PRIMARY KEY, body text); CREATE PUBLICATION shop FOR ALL TABLES")
        writer.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        writer.execute(f"INSERT INTO orders SELECT id, repeat('x', 1000) FROM generate_series(1, {row_count}) id")
        consumer = psycopg.connect(url, autocommit=True, replication="database")
        try:
            assert consumer.pgconn.exec_(command).status in (ExecStatus.COPY_BOTH, ExecStatus.COPY_OUT)
            query = "SELECT FROM pg_stat_activity WHERE wait_event IN ('ClientWrite', 'WalSenderWriteData')"
            wait_until(lambda: writer.execute(query).rowcount, "the sender to wait for its client", 120)
            yield
        finally:
            consumer.close()


def check_drop_database(consumer_url: str, administrator_url: str, command: bytes) -> None:
    with (
        start_stalled_consumer(consumer_url, BACKLOG_ROW_COUNT, command),
        psycopg.connect(consumer_url, autocommit=True) as bystander,
        psycopg.connect(administrator_url, autocommit=True) as administrator,
    ):
        start_time = bystander.execute("SELECT pg_postmaster_start_time()").fetchone()
        administrator.execute("CREATE DATABASE scratch")
        administrator.execute("DROP DATABASE scratch")
        administrator.execute("CREATE DATABASE later")
        later_start_time = None
        with suppress(psycopg.OperationalError):
            later_start_time = bystander.execute("SELECT pg_postmaster_start_time()").fetchone()
        assert later_start_time == start_time, "PostgreSQL has restarted and closed an unrelated session"


@pytest.mark.parametrize("command", [START_COMMAND, b"COPY orders TO STDOUT"], ids=["stream", "first_copy"])
def test_drop_database_beside_stalled_consumer(start_cluster, command: bytes) -> None:
    cluster = start_cluster(computes=2)
    check_drop_database(cluster.get_postgres_url(1), cluster.get_postgres_url(0), command)


def test_stalled_consumer_times_out(cluster) -> None:
    cluster.query("CREATE ROLE consumer LOGIN SUPERUSER PASSWORD 'secret'")
    url = make_conninfo(cluster.get_postgres_url(), user="consumer", password="secret")
    cluster.query("ALTER ROLE consumer SET wal_sender_timeout = '10s'")
    with start_stalled_consumer(url, BACKLOG_ROW_COUNT):
        wait_until(lambda: cluster.query("SELECT active FROM pg_replication_slots") == [(False,)], "the timeout", 120)
