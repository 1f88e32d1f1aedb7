"""`waterline log add` must add a node with a long round trip while clients commit."""

import asyncio
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from harness import Cluster
from harness.paths import POSTGRES_BIN_DIRECTORY
from harness.ports import reserve_ports

ONE_WAY_DELAY_SECONDS = 0.4


async def copy_with_delay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Delays each chunk by `ONE_WAY_DELAY_SECONDS`, without a limit on the throughput."""
    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def write_chunks() -> None:
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
        writer.close()

    task = asyncio.create_task(write_chunks())
    with suppress(OSError):
        while data := await reader.read(1 << 18):
            queue.put_nowait((time.monotonic() + ONE_WAY_DELAY_SECONDS, data))
    queue.put_nowait((0, b""))
    await task


@contextmanager
def run_delay_proxy(port: int, target_port: int) -> Iterator[None]:
    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
        except OSError:
            return writer.close()
        await asyncio.gather(copy_with_delay(reader, target_writer), copy_with_delay(target_reader, writer))

    async def serve_connections() -> None:
        server = await asyncio.start_server(forward_connection, "127.0.0.1", port)
        await asyncio.to_thread(stop_event.wait)
        server.close()

    stop_event = threading.Event()
    thread = threading.Thread(target=asyncio.run, args=[serve_connections()])
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def add_distant_node(cluster: Cluster, is_writing: bool) -> None:
    cluster.query("CREATE TABLE events (payload int)")
    script_path = cluster.directory / "insert.sql"
    script_path.write_text("INSERT INTO events VALUES (1)" if is_writing else "SELECT pg_sleep(1)")
    command = [POSTGRES_BIN_DIRECTORY / "pgbench", "-n", "-c16", "-T100", "-P5", "-f", script_path]
    with reserve_ports() as port, run_delay_proxy(port, port + 2):
        # Only the messages to log-3 are delayed, so the round trip is `ONE_WAY_DELAY_SECONDS` too.
        cluster.replace_config(
            cluster.config_path.read_text()
            + f'\n[[node]]\nname = "log-3"\nrole = "log"\ndata_directory = "log-3"\naddress = "127.0.0.1:{port}"\n'
            + f'admin_address = "127.0.0.1:{port + 1}"\nlisten_address = "127.0.0.1:{port + 2}"\n'
        )
        cluster.restart_node("log-3", is_waiting=False)
        with subprocess.Popen(command, env=cluster.get_postgres_environment()) as pgbench:
            try:
                time.sleep(5)
                cluster.run_command("log add", "log-3")
            finally:
                pgbench.terminate()
        cluster.stop()


def test_distant_node_is_added_under_load(start_cluster):
    add_distant_node(start_cluster(computes=1), is_writing=True)


def test_distant_node_is_added_without_load_control(start_cluster):
    add_distant_node(start_cluster(computes=1), is_writing=False)
