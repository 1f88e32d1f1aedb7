"""A TCP proxy that can hold either direction. Usage: proxy.py LISTEN_HOST PORT...

It forwards LISTEN_HOST:PORT to 127.0.0.1:PORT. Each line on standard input is a JSON list of the held flows, as
[port, "request" or "reply"], and is acknowledged with one line. Held bytes and a held close arrive when the hold
ends, as TCP's retransmissions do after a partition.
"""

import asyncio
import json
import os
import sys
from contextlib import suppress
from functools import partial

CHUNK_BYTES = 1 << 18
# Set while the flow is open.
Gates = dict[tuple[int, str], asyncio.Event]


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, gate: asyncio.Event) -> None:
    with suppress(OSError):
        while data := await reader.read(CHUNK_BYTES):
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
    try:
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port, limit=CHUNK_BYTES)
    except OSError:
        writer.transport.abort()
        return
    await asyncio.gather(
        copy_stream(reader, target_writer, request_gate), copy_stream(target_reader, writer, reply_gate)
    )


async def run_proxy(host: str, ports: list[int]) -> None:
    gates = {(port, direction): asyncio.Event() for port in ports for direction in ("request", "reply")}
    for port in ports:
        await asyncio.start_server(
            partial(forward_connection, gates, port), host, port, limit=CHUNK_BYTES, backlog=4096
        )
    while line := await asyncio.to_thread(sys.stdin.readline):
        held_flows = {tuple(flow) for flow in json.loads(line)}
        for flow, gate in gates.items():
            gate.clear() if flow in held_flows else gate.set()
        print(flush=True)


if __name__ == "__main__":
    # The proxy stands for the network, so a wait for the CPU would be a partition that no test asked for.
    with suppress(PermissionError):
        os.nice(-10)
    asyncio.new_event_loop().run_until_complete(run_proxy(sys.argv[1], [int(port) for port in sys.argv[2:]]))
