"""A TCP proxy that can hold either direction. Usage: proxy.py LISTEN_HOST OWN_PORT HOSTS_BY_NODE PORT...

It forwards LISTEN_HOST:PORT to 127.0.0.1:PORT. Each line on standard input is a JSON list of the impaired flows, as
[port, "request" or "reply", delay_seconds], and is acknowledged with one line. A null delay holds the flow. Held bytes
and a held close arrive when the hold ends, as TCP's retransmissions do after a partition.

Compute nodes reach each other at one registered address, LISTEN_HOST:OWN_PORT. Such a connection is passed to the
proxy of its sender, whose host is in the JSON object HOSTS_BY_NODE.
"""

import asyncio
import json
import os
import re
import sys
from contextlib import suppress
from functools import partial

CHUNK_BYTES = 1 << 18


class Gate(asyncio.Event):
    """Set while the flow is open."""

    delay_seconds: float | None = None


Gates = dict[tuple[int, str], Gate]


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, gate: Gate) -> None:
    with suppress(OSError):
        while data := await reader.read(CHUNK_BYTES):
            if gate.delay_seconds:
                await asyncio.sleep(gate.delay_seconds)
            await gate.wait()
            writer.write(data)
            await writer.drain()
    await gate.wait()
    writer.close()


async def forward_connection(
    gates: Gates, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    request_gate, reply_gate = gates[port, "request"], gates[port, "reply"]
    # A TCP handshake needs both directions.
    await request_gate.wait()
    await reply_gate.wait()
    await relay_connection(reader, writer, ("127.0.0.1", port), request_gate, reply_gate)


async def route_peer_connection(
    hosts: dict[str, str], port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    """The sender's name is the `application_name` of PostgreSQL's startup message."""
    try:
        length_bytes = await reader.readexactly(4)
        message = length_bytes + await reader.readexactly(int.from_bytes(length_bytes) - 4)
    except (asyncio.IncompleteReadError, OSError):
        writer.close()
        return
    # A cancel request and a request for TLS name no sender, and are never held.
    match = re.search(rb"\0application_name\0([^\0]+)", message)
    host = hosts[match[1].decode()] if match else "127.0.0.1"
    open_gate = Gate()
    open_gate.set()
    await relay_connection(reader, writer, (host, port), open_gate, open_gate, message)


async def relay_connection(
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
    target_address: tuple[str, int],
    request_gate: Gate,
    reply_gate: Gate,
    received_bytes: bytes = b"",
) -> None:
    try:
        target_reader, target_writer = await asyncio.open_connection(*target_address, limit=CHUNK_BYTES)
    except OSError:
        writer.transport.abort()
        return
    target_writer.write(received_bytes)
    await asyncio.gather(
        copy_stream(reader, target_writer, request_gate), copy_stream(target_reader, writer, reply_gate)
    )


async def run_proxy(host: str, own_port: int, hosts: dict[str, str], ports: list[int]) -> None:
    await asyncio.start_server(partial(route_peer_connection, hosts, own_port), host, own_port, limit=CHUNK_BYTES)
    gates = {(port, direction): Gate() for port in ports for direction in ("request", "reply")}
    for port in ports:
        await asyncio.start_server(
            partial(forward_connection, gates, port), host, port, limit=CHUNK_BYTES, backlog=4096
        )
    while line := await asyncio.to_thread(sys.stdin.readline):
        delays = {(port, direction): delay_seconds for port, direction, delay_seconds in json.loads(line)}
        for flow, gate in gates.items():
            gate.delay_seconds = delays.get(flow, 0)
            gate.clear() if gate.delay_seconds is None else gate.set()
        print(flush=True)


if __name__ == "__main__":
    # The proxy stands for the network, so a wait for the CPU would be a partition that no test asked for.
    with suppress(PermissionError):
        os.nice(-10)
    proxy = run_proxy(sys.argv[1], int(sys.argv[2]), json.loads(sys.argv[3]), [int(port) for port in sys.argv[4:]])
    asyncio.new_event_loop().run_until_complete(proxy)
