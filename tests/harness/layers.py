"""Reads the layer files of running page servers."""

from pathlib import Path

from .cluster import Cluster
from .live_files import read_live_files


def list_layers_with_value(cluster: Cluster, value: str) -> list[Path]:
    """LZ4 stores a random value as it is."""
    contents = read_live_files(cluster.directory, Path.read_bytes, "pageserver-*/layers/*.layer")
    return [path for path, content in contents.items() if value.encode() in content]
