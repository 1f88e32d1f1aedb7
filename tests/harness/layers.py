"""Reads the layer files of running page servers."""

from contextlib import suppress
from pathlib import Path

from .cluster import Cluster


def list_layers_with_value(cluster: Cluster, value: str) -> list[Path]:
    """LZ4 stores a random value as it is. Lists again if a merge replaces a listed file."""
    while True:
        with suppress(FileNotFoundError):
            paths = cluster.directory.glob("pageserver-*/layers/*.layer")
            return [path for path in paths if value.encode() in path.read_bytes()]
