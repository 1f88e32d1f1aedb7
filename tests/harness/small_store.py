"""A built-in object store on a file system that a test can fill."""

import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness.cluster import Cluster


@contextmanager
def mount_small_store(cluster: Cluster) -> Iterator[Path]:
    """Restarts `cluster` without its data, and with its store on a tmpfs of 60 MiB. Yields the store's directory."""
    cluster.stop()
    for node_name in cluster.get_node_names():
        cluster.delete_node_data(node_name)
    directory = cluster.directory / "object-store"
    directory.mkdir()
    with ExitStack() as stack:
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", directory]).returncode != 0:
            pytest.skip("mounting a tmpfs is not permitted")
        stack.callback(lambda: subprocess.run(["umount", directory], check=True))
        stack.callback(cluster.stop)
        cluster.start()
        yield directory
