"""A command sends the peer password to no server that requests it in clear text, even with a trusted certificate."""

import socket
import ssl
import struct
import subprocess
from contextlib import ExitStack
from pathlib import Path

from harness import Cluster, reserve_ports, wait_until
from operations.test_deployment import HOSTS, create_config, move_ports, start_machine, stop_machines

SSL_REQUEST_BYTES = 8
CLEARTEXT_PASSWORD_REQUEST = struct.pack("!cii", b"R", 8, 3)


def test_server_with_a_trusted_certificate_gets_no_password(tmp_path: Path) -> None:
    cluster, input_path = Cluster(tmp_path, tmp_path / "cluster.toml"), tmp_path / "items.csv"
    create_config(cluster.config_path, "--object-store-host", HOSTS[0])
    input_path.write_text("id\n1\n")
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(tmp_path / "tls" / "node.pem", tmp_path / "tls" / "node.key")
    with ExitStack() as stack:
        move_ports(cluster.config_path, stack.enter_context(reserve_ports()))
        stack.callback(stop_machines, [start_machine(cluster, host) for host in HOSTS])
        wait_until(lambda: cluster.get_status()["problems"] == [], "the deployed cluster")
        cluster.query("CREATE TABLE items (id int PRIMARY KEY)")
        listener = stack.enter_context(socket.create_server((HOSTS[0], 0)))
        address, config_path = cluster.get_node_config("compute-0")["address"], tmp_path / "command.toml"
        config_path.touch(0o600)
        config_path.write_text(
            cluster.config_path.read_text().replace(f'"{address}"', f'"{HOSTS[0]}:{listener.getsockname()[1]}"')
        )
        command = stack.enter_context(
            subprocess.Popen([cluster.binary, "load", "--config", config_path, "items", input_path])
        )
        stack.callback(command.kill)
        listener.settimeout(60)
        connection, _ = listener.accept()
        connection.settimeout(60)
        connection.recv(SSL_REQUEST_BYTES)
        connection.sendall(b"S")
        stream = stack.enter_context(tls_context.wrap_socket(connection, server_side=True))
        assert b"pg_waterline_peer" in stream.recv(4096)
        stream.sendall(CLEARTEXT_PASSWORD_REQUEST)
        assert stream.recv(4096) == b""
