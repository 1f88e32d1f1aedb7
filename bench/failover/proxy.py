"""A TCP proxy whose delay another process controls."""

import asyncio
import contextlib
import ctypes
import time
from functools import partial


def run_proxy_process(target_ports: dict[int, int], delay_seconds: ctypes.c_double) -> None:
    """Forwards each port to its target. `delay_seconds` applies each way; a negative value holds the bytes."""

    async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(4096)

        async def read_chunks() -> None:
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    await chunks.put((time.monotonic() + delay_seconds.value, data))
            await chunks.put((0, b""))

        read_task = asyncio.create_task(read_chunks())
        with contextlib.suppress(OSError):
            while True:
                due_time, data = await chunks.get()
                while delay_seconds.value < 0:
                    await asyncio.sleep(0.02)
                if not data:
                    break
                if due_time > time.monotonic():
                    await asyncio.sleep(due_time - time.monotonic())
                writer.write(data)
                await writer.drain()
        read_task.cancel()
        writer.close()

    async def forward_connection(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return writer.transport.abort()
        await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

    async def serve_ports() -> None:
        for port, target_port in target_ports.items():
            await asyncio.start_server(partial(forward_connection, target_port), "127.0.0.1", port)
        await asyncio.Event().wait()

    asyncio.run(serve_ports())
