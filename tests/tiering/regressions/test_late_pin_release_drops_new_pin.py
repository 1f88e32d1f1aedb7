"""A pin must stay until it is released, also if the release of an earlier pin with its name reaches the log late."""

import socket
import threading
import time
from contextlib import suppress

from harness import Cluster, wait_until

PIN_NAME = "nightly_backup"
RETENTION_SECONDS = 2


class DelayingProxy:
    """Forwards connections to `target_port`, and stalls the first one on which a request names the pin.

    That is a lost packet, whose retransmission timer has backed off during a short partition.
    """

    def __init__(self, target_port: int) -> None:
        self.target_port = target_port
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.sockets = [self.listener]
        self.has_stalled = False
        self.retransmission = threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                source, _ = self.listener.accept()
                target = socket.create_connection(("127.0.0.1", self.target_port))
                self.sockets += [source, target]
                for arguments in ((source, target, True), (target, source, False)):
                    threading.Thread(target=self.copy_stream, args=arguments, daemon=True).start()

    def copy_stream(self, source: socket.socket, target: socket.socket, is_request: bool) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if is_request and PIN_NAME.encode() in data and not self.has_stalled:
                    self.has_stalled = True
                    self.retransmission.wait()
                target.sendall(data)

    def close_sockets(self) -> None:
        for each in self.sockets:
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()


def run_pin_rotation(cluster: Cluster, is_release_late: bool) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 100)")
    cluster.run_command("pin create", PIN_NAME)
    address = cluster.get_node_config(str(cluster.get_leader()))["address"]
    proxy = DelayingProxy(int(address.rsplit(":", 1)[1]))
    try:
        config_path = cluster.directory / "operator.toml"
        proxy_address = f"127.0.0.1:{proxy.listener.getsockname()[1]}"
        config_path.write_text(cluster.config_path.read_text().replace(f'"{address}"', f'"{proxy_address}"'))
        config_path.chmod(0o600)
        # The command succeeds on a second connection.
        Cluster(cluster.directory, config_path).run_command("pin release", PIN_NAME)
        assert proxy.has_stalled
        if not is_release_late:
            proxy.retransmission.set()
            time.sleep(1)
        pinned_lsn = int(cluster.run_command("pin create", PIN_NAME).split()[1])
        proxy.retransmission.set()
        time.sleep(1)
    finally:
        proxy.close_sockets()

    cluster.query("DELETE FROM orders")
    cluster.tier()
    collection_count = cluster.read_log("metadata-0").count("collected garbage")
    time.sleep(3 * RETENTION_SECONDS)
    wait_until(lambda: cluster.read_log("metadata-0").count("collected garbage") > collection_count, "a collection")
    assert cluster.query("SELECT count(*) FROM orders", at_lsn=pinned_lsn) == [(100,)]
    assert PIN_NAME in cluster.run_command("pin list")


def test_late_release_keeps_the_new_pin(start_cluster) -> None:
    run_pin_rotation(start_cluster({"settings.retention_seconds": RETENTION_SECONDS}), is_release_late=True)


def test_release_before_the_new_pin_control(start_cluster) -> None:
    run_pin_rotation(start_cluster({"settings.retention_seconds": RETENTION_SECONDS}), is_release_late=False)
