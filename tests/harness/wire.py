"""A client of PostgreSQL's protocol that sends exactly the bytes it is given."""

import base64
import hashlib
import hmac
import socket
import struct
from collections.abc import Callable
from functools import cache
from typing import Self

from psycopg.conninfo import conninfo_to_dict

PROTOCOL_3_0 = 3 << 16
SSL_REQUEST = struct.pack("!II", 8, 80877103)
GSS_REQUEST = struct.pack("!II", 8, 80877104)
CLIENT_FIRST = b"n,,n=,r=nonce"
Message = tuple[bytes, bytes]


def build_packet(body: bytes) -> bytes:
    return struct.pack("!I", len(body) + 4) + body


def build_message(tag: bytes, body: bytes = b"") -> bytes:
    return tag + build_packet(body)


SYNC = build_message(b"S")
FLUSH = build_message(b"H")


def build_startup(version: int = PROTOCOL_3_0, **parameters: str) -> bytes:
    pairs = "".join(f"{name}\0{value}\0" for name, value in parameters.items())
    return build_packet(struct.pack("!I", version) + pairs.encode() + b"\0")


def build_cancel_request(key_data: bytes) -> bytes:
    return build_packet(struct.pack("!I", 80877102) + key_data)


def build_sasl_start(client_first: bytes = CLIENT_FIRST, mechanism: bytes = b"SCRAM-SHA-256") -> bytes:
    return build_message(b"p", mechanism + b"\0" + struct.pack("!I", len(client_first)) + client_first)


def build_query(sql: str) -> bytes:
    return build_message(b"Q", sql.encode() + b"\0")


def build_parse(statement: str, sql: str) -> bytes:
    return build_message(b"P", f"{statement}\0{sql}\0\0\0".encode())


def build_bind(statement: str, *values: str, portal: str = "") -> bytes:
    parameters = b"".join(struct.pack("!I", len(value.encode())) + value.encode() for value in values)
    counts = struct.pack("!HH", 0, len(values))
    return build_message(b"B", f"{portal}\0{statement}\0".encode() + counts + parameters + b"\0\0")


def build_execute(portal: str = "", max_row_count: int = 0) -> bytes:
    return build_message(b"E", portal.encode() + b"\0" + struct.pack("!I", max_row_count))


def parse_error(body: bytes) -> dict[str, str]:
    return {chr(field[0]): field[1:].decode(errors="replace") for field in body.split(b"\0") if field}


@cache
def derive_client_key(password: str, salt: bytes, iteration_count: int) -> bytes:
    salted_password = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), iteration_count)
    return hmac.digest(salted_password, b"Client Key", "sha256")


def build_client_final(password: str, server_first: bytes, binding: bytes = b"n,,") -> bytes:
    """Answers the reply to `CLIENT_FIRST`."""
    nonce, salt, iteration_count = (field[2:] for field in server_first.split(b","))
    client_key = derive_client_key(password, salt, int(iteration_count))
    without_proof = b"c=" + base64.b64encode(binding) + b",r=" + nonce
    transcript = b",".join([CLIENT_FIRST[3:], server_first, without_proof])
    signature = hmac.digest(hashlib.sha256(client_key).digest(), transcript, "sha256")
    return without_proof + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(client_key, signature, strict=True)))


class WireClient:
    def __init__(self, url: str) -> None:
        self.parameters = {name: str(value) for name, value in conninfo_to_dict(url).items()}
        host = self.parameters["host"]
        port = int(self.parameters["port"])
        self.socket = socket.socket(socket.AF_UNIX if host.startswith("/") else socket.AF_INET)
        self.socket.settimeout(60)
        self.socket.connect(f"{host}/.s.PGSQL.{port}" if host.startswith("/") else (host, port))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.socket.close()

    def read_bytes(self, byte_count: int) -> bytes:
        """Returns fewer bytes if the connection has ended."""
        data = bytearray()
        try:
            while len(data) < byte_count and (chunk := self.socket.recv(byte_count - len(data))):
                data += chunk
        except ConnectionResetError:
            pass
        return bytes(data)

    def read_until(self, tags: bytes = b"Z") -> list[Message]:
        """Returns the messages up to one with any of `tags`, or up to the end of the connection."""
        messages: list[Message] = []
        while len(header := self.read_bytes(5)) == 5:
            messages.append((header[:1], self.read_bytes(int.from_bytes(header[1:]) - 4)))
            if header[0] in tags:
                break
        return messages

    def exchange_messages(self, data: bytes, tags: bytes = b"Z") -> list[Message]:
        self.socket.sendall(data)
        return self.read_until(tags)

    def send_startup(self, version: int = PROTOCOL_3_0, **parameters: str) -> list[Message]:
        names = {"user": self.parameters["user"], "database": self.parameters["dbname"]}
        return self.exchange_messages(build_startup(version, **names | parameters), b"R")

    def fetch_server_first(self, sasl_start: bytes = build_sasl_start()) -> bytes:
        [(tag, body)] = self.exchange_messages(sasl_start, b"R")
        assert tag == b"R", body
        return body[4:]

    def send_password(self, edit_message: Callable[[bytes], bytes] = bytes) -> list[Message]:
        client_final = build_client_final(self.parameters["password"], self.fetch_server_first())
        return self.exchange_messages(build_message(b"p", edit_message(client_final)))

    def log_in(self, version: int = PROTOCOL_3_0, **parameters: str) -> list[Message]:
        messages = self.send_startup(version, **parameters)
        return messages + (self.send_password() if messages and b"SCRAM" in messages[-1][1] else self.read_until())
