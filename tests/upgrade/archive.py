"""Packs and extracts the stored cluster of an earlier format version."""

import tarfile
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import Cluster, reserve_ports
from upgrade.history import get_archive_path


def pack_cluster(cluster: Cluster, format_version: int, suffix: str) -> None:
    with tarfile.open(get_archive_path(format_version, suffix), "w:xz") as archive:
        for entry in ["cluster.toml", *cluster.get_node_names("log", "pageserver", "object-store")]:
            if (cluster.directory / entry).exists():
                archive.add(cluster.directory / entry, entry)


@contextmanager
def extract_archive(format_version: int, suffix: str = "") -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="waterline-") as directory:
        with tarfile.open(get_archive_path(format_version, suffix)) as archive:
            archive.extractall(directory, filter="data")
        # Under root, PostgreSQL runs as another user.
        Path(directory).chmod(0o711)
        yield Path(directory)


@contextmanager
def extract_stopped_cluster(format_version: int, suffix: str) -> Iterator[Cluster]:
    """Gives the cluster free ports, and stops its nodes on exit."""
    with extract_archive(format_version, suffix) as directory, reserve_ports() as base_port:
        cluster = Cluster(directory)
        cluster.run_local("create", f"--base-port={base_port}")
        try:
            yield cluster
        finally:
            cluster.stop()
