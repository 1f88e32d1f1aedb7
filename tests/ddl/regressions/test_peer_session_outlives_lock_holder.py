"""A table lock must end on every node with its holder, also if the links between compute nodes fail meanwhile."""

import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import psycopg

from harness import Cluster

RECOVERY_TIMEOUT_SECONDS = 30


class PartitionProxy:
    """Forwards connections to `target_port`. A partition discards their bytes and their close.

    That is what the surviving end sees if the partition outlasts the sender's retransmissions, which take under two
    minutes for a closed socket on Linux.
    """

    def __init__(self, target_port: int) -> None:
        self.target_port = target_port
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.sockets = [self.listener]
        self.is_partitioned = False
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                source, _ = self.listener.accept()
                target = socket.create_connection(("127.0.0.1", self.target_port))
                self.sockets += [source, target]
                for pair in ((source, target), (target, source)):
                    threading.Thread(target=self.copy_stream, args=pair, daemon=True).start()

    def copy_stream(self, source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if not self.is_partitioned:
                    target.sendall(data)
            if not self.is_partitioned:
                target.shutdown(socket.SHUT_WR)


@contextmanager
def create_peer_proxy(cluster: Cluster, node_name: str) -> Iterator[PartitionProxy]:
    """Restarts `node_name` with the address of a proxy. Only the other compute nodes use that address."""
    address = cluster.get_node_config(node_name)["address"]
    proxy = PartitionProxy(int(address.rsplit(":", 1)[1]))
    addresses = f'"127.0.0.1:{proxy.listener.getsockname()[1]}"\nlisten_address = "{address}"'
    text = cluster.config_path.read_text().replace('data_directory = "', 'data_directory = "../')
    (cluster.directory / "overrides").mkdir(mode=0o700)
    (cluster.directory / "overrides" / f"{node_name}.toml").write_text(text.replace(f'"{address}"', addresses))
    cluster.restart_node(node_name)
    try:
        yield proxy
    finally:
        for each in proxy.sockets:
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()


def run_rolled_back_migration(cluster: Cluster, has_partition: bool) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    with create_peer_proxy(cluster, "compute-1") as proxy:
        with cluster.connect_postgres(0) as migration:
            migration.execute("BEGIN; ALTER TABLE orders ADD COLUMN note text")
            proxy.is_partitioned = has_partition
            migration.execute("ROLLBACK")
        # The backend of the migration closes its connection to compute-1 before the partition ends.
        assert cluster.query("SELECT pg_sleep(1), count(*) FROM orders")[0][1] == 1
        proxy.is_partitioned = False

        with cluster.connect_postgres(1) as reader:
            reader.execute(f"SET statement_timeout = '{RECOVERY_TIMEOUT_SECONDS}s'")
            try:
                assert reader.execute("SELECT count(*) FROM orders").fetchall() == [(1,)]
            except psycopg.errors.QueryCanceled:
                holders = reader.execute(
                    "SELECT usename, state, mode FROM pg_locks JOIN pg_stat_activity USING (pid) "
                    "WHERE relation = 'orders'::regclass"
                ).fetchall()
                raise AssertionError(f"orders is locked by {holders}; healthy: {cluster.is_healthy()}") from None


def test_lock_ends_with_its_holder_after_a_partition(start_cluster) -> None:
    run_rolled_back_migration(start_cluster(computes=2), has_partition=True)


def test_lock_ends_with_its_holder_control(start_cluster) -> None:
    run_rolled_back_migration(start_cluster(computes=2), has_partition=False)
