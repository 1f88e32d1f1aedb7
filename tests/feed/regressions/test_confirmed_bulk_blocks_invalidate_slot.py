"""A slot whose consumer confirms every position at once must survive a bulk statement on an unpublished table."""

import struct
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness.polling import wait_for_readable

# A slot may lag by a quarter of this. The statement logs about 160 MB in blocks of 256 KiB.
SETTINGS = {"log.disk_budget": "512MiB"}
BULK_STATEMENT = """
CREATE TABLE archive AS SELECT id, (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 32) WHERE id > 0)
FROM generate_series(1, 320000) AS id"""
START_COMMAND = b"START_REPLICATION SLOT feed LOGICAL 0/0 (proto_version '1', publication_names 'shop')"


def confirm_keepalives(consumer: psycopg.Connection) -> None:
    """Waits up to 0.1 s for messages, and confirms the position of each keepalive."""
    connection = consumer.pgconn
    wait_for_readable([connection.socket], 0.1)
    connection.consume_input()
    while (message := connection.get_copy_data(1))[0] > 0:
        if message[1][:1] == b"k":
            connection.put_copy_data(b"r" + bytes(message[1][1:9]) * 3 + struct.pack(">QB", 0, 0))
            connection.flush()


def check_slot(cluster) -> None:
    cluster.query("CREATE PUBLICATION shop")
    cluster.query("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    consumer = cluster.connect_postgres(replication="database")
    with ThreadPoolExecutor() as executor, cluster.connect_postgres() as writer:
        assert consumer.pgconn.exec_(START_COMMAND).status == psycopg.pq.ExecStatus.COPY_BOTH
        statement = executor.submit(lambda: (cluster.query(BULK_STATEMENT), cluster.tier()))
        try:
            while not statement.done():
                confirm_keepalives(consumer)
        except psycopg.OperationalError:
            pass
        statement.result()
        consumer.close()
        assert writer.execute("SELECT wal_status FROM pg_replication_slots").fetchall() == [("reserved",)]


def test_slot_of_current_consumer_stays_valid(start_cluster) -> None:
    check_slot(start_cluster(SETTINGS))
