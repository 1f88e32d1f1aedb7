"""An advisory lock that its session has released must become free, also if the page server was unreachable then."""

import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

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
        """New connections work at once. The old ones stay silent."""
        self.is_partitioned = False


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


def run_unlock(cluster: Cluster, has_partition: bool) -> None:
    with create_page_server_proxies(cluster) as proxies, cluster.connect_postgres(0) as worker:
        worker.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
        for proxy in proxies if has_partition else ():
            proxy.start_partition()
        # In a partition it returns after settings.retry_timeout_ms. The held bytes are never delivered.
        assert worker.execute("SELECT pg_advisory_unlock(2)").fetchall() == [(True,)]
        for proxy in proxies:
            proxy.end_partition()
        assert worker.execute("SELECT objid::int FROM pg_locks WHERE locktype = 'advisory'").fetchall() == [(1,)]

        with cluster.connect_postgres(1) as other:
            other.execute("SET lock_timeout = '20s'")
            other.execute("SELECT pg_advisory_lock(2)")


def test_unlock_during_a_partition_frees_the_lock(start_cluster) -> None:
    run_unlock(start_cluster(computes=2), has_partition=True)


def test_unlock_frees_the_lock_control(start_cluster) -> None:
    run_unlock(start_cluster(computes=2), has_partition=False)
