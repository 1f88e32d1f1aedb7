"""A cluster whose key has only the permissions that release 39505730 documents must keep tiering.

Those lack `s3:PutObjectTagging`, without which AWS S3 refuses an upload that has the header `x-amz-tagging`.
"""

import http.client
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import pytest

from harness import Cluster
from harness.ports import reserve_ports
from harness.store_proxy import ProxyServer

SMALL_CLUSTER = {"computes": 1, "page_servers": 2, "log_nodes": 1}
ACCESS_DENIED = b"<Error><Code>AccessDenied</Code><Message>not authorized: s3:PutObjectTagging</Message></Error>"
FOLD_TIMEOUT_SECONDS = 120


@contextmanager
def start_permission_proxy(store_address: str, denies_tagging: threading.Event) -> Iterator[str]:
    """Yields the address of a proxy that answers a tagged upload with 403 while `denies_tagging` is set."""

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if denies_tagging.is_set() and "x-amz-tagging" in self.headers:
                status, headers, body = 403, [("Content-Length", str(len(ACCESS_DENIED)))], ACCESS_DENIED
            else:
                connection = http.client.HTTPConnection(store_address, timeout=60)
                connection.request(self.command, self.path, request_body or None, dict(self.headers))
                response = connection.getresponse()
                status, headers, body = response.status, response.getheaders(), response.read()
                connection.close()
            self.send_response_only(status)
            for name, value in headers:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request

    with reserve_ports() as port, ProxyServer(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"127.0.0.1:{port}"
        finally:
            server.shutdown()


def check_tiering(host: Cluster, directory: Path, is_tagging_denied: bool) -> None:
    store_address, denies_tagging = host.get_node_config("object-store")["address"], threading.Event()
    with start_permission_proxy(store_address, denies_tagging) as address:
        settings = [
            option.replace(store_address, address).removeprefix("--set=") for option in host.format_bucket_options()
        ]
        with Cluster.create(
            directory, [*settings, f'object_store.prefix="{directory.name}"'], **SMALL_CLUSTER
        ) as cluster:
            cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
            cluster.tier()
            if is_tagging_denied:
                denies_tagging.set()
            cluster.query("INSERT INTO orders VALUES (2)")
            cluster.wait_for_fold(FOLD_TIMEOUT_SECONDS)
            assert cluster.query("SELECT count(*) FROM orders", "duckdb") == [(2,)]


@pytest.fixture(scope="module")
def host(start_shared_cluster) -> Cluster:
    """Provides the object store."""
    return start_shared_cluster({"object_store.prefix": "host"}, **SMALL_CLUSTER)


def test_tiering_without_tagging_permission(host: Cluster, tmp_path_factory) -> None:
    check_tiering(host, tmp_path_factory.mktemp("denied"), is_tagging_denied=True)


def test_tiering_with_tagging_permission_control(host: Cluster, tmp_path_factory) -> None:
    check_tiering(host, tmp_path_factory.mktemp("allowed"), is_tagging_denied=False)
