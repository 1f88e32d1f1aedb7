"""Every listener survives bytes that are not its protocol, and refuses an oversized frame at its header."""

import random
import socket
from contextlib import suppress

CLUSTER_PROTOCOL_ROLES = ("log", "pageserver", "transcoder", "metadata")
PREFIXES = [b"", b"\x20\0\0\0WTRL\x01", b"GET /", b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", b"\0\0\0\x20\0\x03\0\0"]


def connect_socket(address):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=60)


def list_process_ids(cluster):
    return [node["pid"] for node in cluster.get_status()["nodes"]]


def test_random_bytes_stop_no_node(shared_cluster):
    generator, process_ids = random.Random(1), list_process_ids(shared_cluster)
    nodes = shared_cluster.get_config()["node"]
    addresses = [value for node in nodes for key, value in node.items() if key.endswith("address")]
    addresses.remove(shared_cluster.get_node_config("compactor-0")["address"])  # A compactor accepts no requests.
    for address in addresses:
        for prefix in PREFIXES * 4:
            with connect_socket(address) as connection, suppress(ConnectionError):
                connection.sendall(prefix + generator.randbytes(generator.choice([1, 40, 5000])))
    shared_cluster.query("CREATE TABLE survivors AS SELECT 1 AS id")
    assert shared_cluster.query("SELECT id FROM survivors", "query-server") == [(1,)]
    assert list_process_ids(shared_cluster) == process_ids


def test_oversized_frame_is_refused_without_its_body(shared_cluster):
    for name in shared_cluster.get_node_names(*CLUSTER_PROTOCOL_ROLES):
        with connect_socket(shared_cluster.get_node_config(name)["address"]) as connection:
            connection.sendall((1 << 20).to_bytes(4, "little"))
            assert connection.recv(1) == b""
