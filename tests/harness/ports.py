"""Blocks of loopback ports that are exclusive across processes."""

import random
import socket
from collections.abc import Iterator
from contextlib import contextmanager

PORT_BLOCK_SIZE = 100
# Below the ephemeral range, which can start at 16384, so that no outgoing connection takes the port of a stopped node.
BASE_PORTS = range(7000, 15400, PORT_BLOCK_SIZE)


def is_port_free(port: int) -> bool:
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            listener.bind(("127.0.0.1", port))
        except OSError:
            return False
        return True


@contextmanager
def reserve_ports() -> Iterator[int]:
    """Yields the first of `PORT_BLOCK_SIZE` free ports. An abstract Unix socket is the lock on the block."""
    for base_port in random.SystemRandom().sample(BASE_PORTS, len(BASE_PORTS)):
        with socket.socket(socket.AF_UNIX) as lock:
            try:
                lock.bind(f"\0waterline-ports-{base_port}")
            except OSError:
                continue
            if all(is_port_free(base_port + offset) for offset in range(PORT_BLOCK_SIZE)):
                yield base_port
                return
    raise RuntimeError(f"no block of {PORT_BLOCK_SIZE} ports is free in {BASE_PORTS}")
