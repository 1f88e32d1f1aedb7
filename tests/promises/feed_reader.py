"""A consumer of the change feed over the replication protocol, which continues on any compute node."""

import select
import struct
import time

import psycopg

from promises.clients import Client
from promises.model import CounterState, FeedTransaction

# A paused compute node does not close its connections.
SILENCE_TIMEOUT_SECONDS = 3


def parse_integer_tuple(data: bytes) -> tuple[int, ...]:
    """Parses pgoutput's TupleData, in which each value has a tag, a length and its text."""
    values, offset = [], 2
    while offset < len(data):
        length = int.from_bytes(data[offset + 1 : offset + 5])
        values.append(int(data[offset + 5 : offset + 5 + length]))
        offset += 5 + length
    return tuple(values)


class FeedReader(Client):
    # The end of the last transaction that has arrived whole.
    end_lsn = 0

    def run_operation(self) -> None:
        """Reads for up to 5 s from a new connection, so that restarts from a position are frequent."""
        compute_index = self.generator.randrange(len(self.cluster.get_node_names("compute")))
        self.connection = self.cluster.connect_postgres(compute_index, replication="database", connect_timeout=3)
        try:
            self.read_stream(self.connection.pgconn, time.monotonic() + 5)
        finally:
            self.close()

    def read_stream(self, stream: psycopg.pq.abc.PGconn, deadline: float) -> None:
        position = f"{self.end_lsn >> 32:X}/{self.end_lsn & 0xFFFFFFFF:X}"
        options = "(proto_version '1', publication_names 'feed')"
        result = stream.exec_(f"START_REPLICATION SLOT feed LOGICAL {position} {options}".encode())
        if result.status != psycopg.pq.ExecStatus.COPY_BOTH:
            raise psycopg.errors.error_from_result(result)
        transaction = FeedTransaction()
        while time.monotonic() < deadline:
            byte_count, data = stream.get_copy_data(1)
            if byte_count < 0:
                raise psycopg.errors.error_from_result(stream.get_result() or result)
            if byte_count == 0:
                stream.put_copy_data(b"r" + struct.pack("!QQQQ?", *[self.end_lsn] * 3, 0, False))
                stream.flush()
                if not select.select([stream.socket], [], [], SILENCE_TIMEOUT_SECONDS)[0]:
                    return
                time.sleep(0.02)
                stream.consume_input()
                continue
            message = bytes(data[25:]) if data[0] == ord("w") else b""
            match message[:1]:
                case b"I":
                    transaction.events.append(parse_integer_tuple(message[6:]))
                case b"U":
                    transaction.states.append(CounterState(*parse_integer_tuple(message[6:])))
                case b"C":
                    self.history.feed.append(transaction)
                    transaction, self.end_lsn = FeedTransaction(), int.from_bytes(message[10:18])
