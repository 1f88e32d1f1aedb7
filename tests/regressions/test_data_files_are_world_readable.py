"""Other users of a node's machine cannot read rows or password verifiers from the cluster's directories."""

import os
import stat
from pathlib import Path

import pytest

from harness import Cluster, reserve_ports

PATTERNS = (b"4111-1111-card", b"SCRAM-SHA-256$")


def list_exposed_files(parent_directory: Path, umask: int) -> list[str]:
    """Returns the files with one of `PATTERNS` whose modes, and whose directories' modes, admit every user."""
    cluster = Cluster(parent_directory / "cluster")
    previous_umask = os.umask(umask)
    with reserve_ports() as base_port:
        try:
            cluster.start(base_port=base_port, computes=1)
            cluster.query("CREATE ROLE clerk LOGIN PASSWORD 'clerk-password'")
            cluster.query("CREATE TABLE cards AS SELECT '4111-1111-card' AS number")
            cluster.tier()
        finally:
            os.umask(previous_umask)
            cluster.stop()

    def is_exposed(path: Path) -> bool:
        directories = [directory for directory in path.parents if parent_directory in directory.parents]
        is_reachable = all(directory.stat().st_mode & stat.S_IXOTH for directory in directories)
        return is_reachable and path.is_file() and bool(path.stat().st_mode & stat.S_IROTH)

    paths = filter(is_exposed, sorted(cluster.directory.rglob("*")))
    return [str(path.relative_to(cluster.directory)) for path in paths if any(p in path.read_bytes() for p in PATTERNS)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_data_is_private_with_the_default_umask(tmp_path):
    assert list_exposed_files(tmp_path, 0o022) == []


def test_data_is_private_with_a_private_umask_control(tmp_path):
    assert list_exposed_files(tmp_path, 0o077) == []
