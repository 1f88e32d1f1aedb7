"""`waterline migrate` must recognize the SQLSTATEs of a source whose `lc_messages` is not English."""

import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict

from harness.migration import create_migration, fetch_rows
from harness.ports import reserve_ports
from harness.stock_postgres import run_stock_postgres
from harness.wire import build_message

COPY_TIMEOUT_SECONDS = 120


@contextmanager
def start_proxy(server_url: str, severity: bytes, before_first_lock: Callable[[], object]) -> Iterator[int]:
    """Yields a port. The bundled PostgreSQL has no translations, so this replaces the localized field of errors."""
    socket_path, first_lock = f"{conninfo_to_dict(server_url)['host']}/.s.PGSQL.5432", threading.Lock()

    def forward_requests(client: socket.socket, server: socket.socket) -> None:
        with suppress(OSError):
            while data := client.recv(1 << 16):
                if b"SET TRANSACTION SNAPSHOT" in data and first_lock.acquire(blocking=False):
                    before_first_lock()
                server.sendall(data)
        with suppress(OSError):
            server.shutdown(socket.SHUT_WR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.socket(socket.AF_UNIX) as server, server.makefile("rb") as replies:
                server.connect(socket_path)
                threading.Thread(target=forward_requests, args=(self.request, server), daemon=True).start()
                while len(header := replies.read(5)) == 5:
                    tag, body = header[:1], replies.read(int.from_bytes(header[1:]) - 4)
                    if tag == b"E" and body.startswith(b"SERROR\0"):
                        body = b"S" + severity + body.removeprefix(b"SERROR")
                    self.request.sendall(build_message(tag, body))

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    with reserve_ports() as port, Server(("127.0.0.1", port), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield port
        finally:
            proxy.shutdown()


def check_truncation_during_copy(cluster, state_directory: Path, database: str, severity: bytes) -> None:
    with run_stock_postgres("wal_level=logical") as server_url:
        direct_url = server_url.replace("/postgres?", f"/{database}?")
        with (
            start_proxy(server_url, severity, lambda: fetch_rows(direct_url, "TRUNCATE carts")) as port,
            create_migration(cluster, server_url, database, state_directory) as migration,
        ):
            migration.query_source("CREATE TABLE carts (id int PRIMARY KEY); INSERT INTO carts VALUES (1)")
            proxy_url = f"postgresql://postgres@127.0.0.1:{port}/{database}?sslmode=disable&gssencmode=disable"
            command = migration.spawn_command("start", "--source", proxy_url)
            deadline = time.monotonic() + COPY_TIMEOUT_SECONDS
            while command.poll() is None and time.monotonic() < deadline:
                time.sleep(0.2)
            command.kill()
            command.communicate()
            status = migration.get_status()
            assert migration.query_source("TABLE carts") == []
            assert status["phase"] == "following", status.get("error")


def test_truncated_table_is_copied_again_from_german_source(shared_cluster, tmp_path: Path) -> None:
    check_truncation_during_copy(shared_cluster, tmp_path, "shop_german", b"FEHLER")
