"""A release that reaches its page server late must not free a row that the transaction has locked again."""

import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import psycopg

from harness import Cluster


class PartitionProxy:
    """Forwards connections to `target_port`. A partition holds the bytes of open connections and refuses new ones."""

    def __init__(self, target_port: int) -> None:
        self.target_port = target_port
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.sockets = [self.listener]
        self.is_partitioned = False
        # One for each connection, and set while its bytes pass.
        self.gates: list[threading.Event] = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                source, _ = self.listener.accept()
                if self.is_partitioned:
                    source.close()
                    continue
                target, gate = socket.create_connection(("127.0.0.1", self.target_port)), threading.Event()
                gate.set()
                self.gates.append(gate)
                self.sockets += [source, target]
                for pair in ((source, target), (target, source)):
                    threading.Thread(target=self.copy_stream, args=(*pair, gate), daemon=True).start()

    def copy_stream(self, source: socket.socket, target: socket.socket, gate: threading.Event) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                gate.wait()
                target.sendall(data)

    def start_partition(self) -> None:
        self.is_partitioned = True
        for gate in self.gates:
            gate.clear()

    def end_partition(self) -> None:
        """New connections work at once. The old ones wait for a retransmission timer, which has backed off."""
        self.is_partitioned = False

    def deliver_held_bytes(self) -> None:
        for gate in self.gates:
            gate.set()


@contextmanager
def create_page_server_proxies(cluster: Cluster) -> Iterator[list[PartitionProxy]]:
    """Restarts compute-0 with a proxy between it and each page server."""
    text = cluster.config_path.read_text().replace('data_directory = "', 'data_directory = "../')
    proxies = []
    for node_name in cluster.get_node_names("pageserver"):
        address = cluster.get_node_config(node_name)["address"]
        proxies.append(PartitionProxy(int(address.rsplit(":", 1)[1])))
        text = text.replace(f'"{address}"', f'"127.0.0.1:{proxies[-1].listener.getsockname()[1]}"')
    (cluster.directory / "overrides").mkdir(mode=0o700)
    (cluster.directory / "overrides/compute-0.toml").write_text(text)
    cluster.restart_node("compute-0")
    try:
        yield proxies
    finally:
        for each in (each for proxy in proxies for each in proxy.sockets):
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()


def run_retry_after_savepoint(cluster: Cluster, is_release_late: bool) -> None:
    cluster.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)")
    with (
        create_page_server_proxies(cluster) as proxies,
        cluster.connect_postgres(0) as first,
        cluster.connect_postgres(1) as second,
    ):
        first.execute("BEGIN; SAVEPOINT attempt")
        first.execute("UPDATE accounts SET balance = balance + 100 WHERE id = 1")
        for proxy in proxies:
            proxy.start_partition()
        # It reports success after settings.retry_timeout_ms, without a reply from the owner of the lock.
        first.execute("ROLLBACK TO attempt")
        for proxy in proxies:
            proxy.end_partition()
            if not is_release_late:
                proxy.deliver_held_bytes()
        time.sleep(1)

        expected_balance = 0
        with suppress(psycopg.errors.SerializationFailure, psycopg.errors.SystemError):
            first.execute("UPDATE accounts SET balance = balance + 100 WHERE id = 1")
        for proxy in proxies:
            proxy.deliver_held_bytes()
        time.sleep(1)
        second.execute("SET lock_timeout = '2s'")
        with suppress(psycopg.errors.LockNotAvailable):
            second.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
            expected_balance += 1
        with suppress(psycopg.errors.SerializationFailure):
            if not first.closed and first.execute("COMMIT").statusmessage == "COMMIT":
                expected_balance += 100
        [(balance,)] = second.execute("SELECT balance FROM accounts").fetchall()
        time.sleep(4)
        problems = [node["problem"] for node in cluster.get_status()["nodes"] if node["problem"]]
        assert balance == expected_balance, f"problems: {problems}"


def test_late_release_loses_no_update(start_cluster) -> None:
    run_retry_after_savepoint(start_cluster(computes=2), is_release_late=True)


def test_release_before_the_retry_loses_no_update_control(start_cluster) -> None:
    run_retry_after_savepoint(start_cluster(computes=2), is_release_late=False)
