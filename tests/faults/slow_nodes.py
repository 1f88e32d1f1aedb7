"""Faults that slow a node or its links."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

import psutil

from harness import Cluster
from harness.network import Link, Network

# Exceeds the time in which the health policy moves a role.
FAULT_SECONDS = 3
LINK_DELAY_SECONDS = 0.05


@contextmanager
def impair_links(network: Network, links: list[Link], delay_seconds: float | None) -> Iterator[None]:
    network.set_impaired_links(links, delay_seconds)
    try:
        yield
    finally:
        network.heal()


def throttle_node(cluster: Cluster, node_name: str) -> None:
    """Lets the node run for 50 ms of every 250 ms, for `FAULT_SECONDS`."""
    process = psutil.Process(cluster.get_node_status(node_name)["pid"])
    for _ in range(4 * FAULT_SECONDS):
        process.suspend()
        time.sleep(0.2)
        process.resume()
        time.sleep(0.05)
