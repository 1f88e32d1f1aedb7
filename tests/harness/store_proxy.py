"""An HTTP proxy that changes the object store's replies."""

import http.client
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.ports import reserve_ports

# Maps a request's path and query, and the body of its reply, to another status and body, or to None.
ReplyEditor = Callable[[str, bytes], tuple[int, bytes] | None]


class ProxyServer(ThreadingHTTPServer):
    request_queue_size = 256


@contextmanager
def start_store_proxy(store_address: str, edit_reply: ReplyEditor) -> Iterator[str]:
    """Yields the address of a proxy for `store_address`."""

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            connection = http.client.HTTPConnection(store_address, timeout=60)
            connection.request(self.command, self.path, request_body or None, dict(self.headers))
            response = connection.getresponse()
            status, headers, body = response.status, response.getheaders(), response.read()
            connection.close()
            if edited_reply := edit_reply(self.path, body):
                status, body = edited_reply
                headers = [("Content-Length", str(len(body)))]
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
