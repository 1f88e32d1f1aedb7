"""PostgreSQL's protocol after login. libpq can neither suspend a portal nor show every message of a reply."""

import re
import socket
import struct
from collections.abc import Iterator

import psycopg

from harness.wire import build_execute, build_message, build_query, parse_error
from programs.model import Request, Statement, render_sql

INT4_OID = 23
SOCKET_TIMEOUT_SECONDS = 120
PADDING = re.compile(rb"~{100,}")
# The text of other errors can name a process, a schema, or either of two violated constraints.
ERRORS_WITH_TEXT = ("P0", "XX", "0A")


def encode_extended(statement: Statement, is_replay: bool) -> Iterator[bytes]:
    name = statement.statement_name.encode() + b"\0"
    portal = statement.portal_name.encode() + b"\0"
    has_argument = bool(statement.statement_name) or inline_argument(statement) != statement.sql
    if statement.sql:
        sql = render_sql(statement.sql, is_replay).encode()
        yield build_message(b"P", name + sql + (struct.pack("!xhi", 1, INT4_OID) if has_argument else bytes(3)))
    if statement.sql or statement.statement_name:
        arguments = struct.pack("!hhhii", 1, 1, 1, 4, statement.argument) if has_argument else bytes(4)
        yield build_message(b"B", portal + name + arguments + bytes(2))
        yield build_message(b"D", b"P" + portal)
    if statement.is_executed:
        yield build_execute(statement.portal_name, statement.row_limit)


def encode_request(request: Request, is_replay: bool = False) -> bytes:
    if request.is_parse_only:
        return b"".join(next(encode_extended(item, is_replay)) for item in request.statements) + build_message(b"S")
    if request.is_extended:
        messages = (message for statement in request.statements for message in encode_extended(statement, is_replay))
        return b"".join(messages) + build_message(b"S")
    return build_query(render_sql("; ".join(map(inline_argument, request.statements)), is_replay))


def inline_argument(statement: Statement) -> str:
    is_definition = statement.sql.startswith(("PREPARE", "CREATE", "DO"))
    return statement.sql if is_definition else statement.sql.replace("$1", str(statement.argument))


def decode_row(body: bytes) -> Iterator[str]:
    offset = 2
    while offset < len(body):
        (length,) = struct.unpack_from("!i", body, offset)
        value = body[offset + 4 : offset + 4 + length]
        yield "NULL" if length < 0 else PADDING.sub(lambda match: b"~%d" % len(match[0]), value).decode()
        offset += 4 + max(length, 0)


def decode_message(kind: str, body: bytes) -> str:
    """Returns the message's type and the part of its content that is equal on all servers."""
    if kind == "D":
        return "D " + "|".join(decode_row(body))
    if kind == "T":
        columns = re.findall(rb"([^\0]*)\0.{6}(.{4}).{8}", body[2:], re.DOTALL)
        return "T " + "|".join(f"{name.decode()}:{int.from_bytes(type_oid)}" for name, type_oid in columns)
    if kind in "EN":
        fields = parse_error(body)
        has_text = kind == "N" or fields["C"].startswith(ERRORS_WITH_TEXT)
        return f"{kind} {fields['C']} {fields['M'] if has_text else ''}".rstrip()
    return f"{kind} {body.decode().replace(chr(0), ' ')}".rstrip()


class Connection:
    def __init__(self, url: str) -> None:
        self.login_connection = psycopg.connect(url, sslmode="disable", connect_timeout=SOCKET_TIMEOUT_SECONDS)
        self.pid = self.login_connection.info.backend_pid
        self.socket = socket.socket(fileno=socket.dup(self.login_connection.fileno()))
        self.socket.settimeout(SOCKET_TIMEOUT_SECONDS)
        self.buffer = bytearray()
        self.transaction_status = "I"
        self.last_error = ""
        # Those of the errors that `receive_messages` last returned.
        self.error_texts: list[str] = []

    def fileno(self) -> int:
        return self.socket.fileno()

    def close(self) -> None:
        self.socket.close()
        self.login_connection.close()

    def receive_messages(self) -> list[str]:
        """Reads the socket once, and returns the messages that are now complete."""
        if not (data := self.socket.recv(1 << 16)):
            raise ConnectionResetError(f"the server closed the connection; last error: {self.last_error}")
        self.buffer += data
        messages, self.error_texts = [], []
        while len(self.buffer) >= 5 and len(self.buffer) >= (end := 1 + int.from_bytes(self.buffer[1:5])):
            kind = chr(self.buffer[0])
            body = bytes(self.buffer[5:end])
            del self.buffer[:end]
            if kind == "Z":
                self.transaction_status = body.decode()
            elif kind == "E":
                self.last_error = parse_error(body)["M"]
                self.error_texts.append(self.last_error)
            messages.append(decode_message(kind, body))
        return messages

    def run_requests(self, *requests: bytes) -> list[str]:
        """Runs encoded requests that must succeed, and returns their rows."""
        self.socket.sendall(b"".join(requests))
        messages: list[str] = []
        while sum(message[0] == "Z" for message in messages) < len(requests):
            messages += self.receive_messages()
        if errors := [message for message in messages if message[0] == "E"]:
            raise RequestError(errors[0][2:7], f"{errors}: {self.last_error}, in {str(requests)[:2000]}")
        return [message[2:] for message in messages if message[0] == "D"]

    def run_query(self, sql: str) -> list[str]:
        return self.run_requests(build_query(sql))


class RequestError(Exception):
    """A request outside the history failed. The arguments are the SQLSTATE and a description."""
