"""The built-in store must not serve engines a damaged object of an earlier build after its checksum file is lost."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import Cluster, reserve_ports
from harness.bucket import list_current_files, open_bucket
from upgrade.archive import extract_archive


@contextmanager
def run_object_store(cluster: Cluster) -> Iterator[None]:
    try:
        with reserve_ports() as base_port:
            cluster.run_local("create", f"--base-port={base_port}")
            cluster.restart_node("object-store")
            yield
    finally:
        cluster.stop()


def get_prefix_directory(cluster: Cluster) -> Path:
    config = cluster.get_config()["object_store"]
    return cluster.directory / "object-store/objects" / config["bucket"] / config.get("prefix", "")


def read_object(cluster: Cluster, path: Path) -> bytes:
    config = cluster.get_config()["object_store"]
    key = path.relative_to(get_prefix_directory(cluster))
    return open_bucket(cluster, config["read_only"]).open_input_file(str(key)).read()


def check_object_is_refused(cluster: Cluster, path: Path) -> None:
    with pytest.raises(OSError):
        read_object(cluster, path)


def test_damaged_old_object_without_a_checksum_file_is_refused() -> None:
    with extract_archive(2) as directory, Cluster.create(directory, compactors=0) as cluster:
        path = min(list_current_files(cluster), key=lambda path: path.stat().st_mtime)
        cluster.kill_node("object-store")
        shutil.rmtree(directory / "object-store/checksums")
        with path.open("r+b") as file:
            file.write(b"XXXX")
        cluster.restart_node("object-store")
        check_object_is_refused(cluster, path)


def test_damage_and_loss_before_the_upgrade() -> None:
    with extract_archive(2) as directory:
        shutil.rmtree(directory / "object-store/checksums", ignore_errors=True)
        # The newest file is not garbage.
        path = max(directory.glob("object-store/objects/**/data/*.parquet"), key=lambda path: path.name)
        path.write_bytes(b"XXXX" + path.read_bytes()[4:])
        with Cluster.create(directory) as cluster:
            check_object_is_refused(cluster, path)


@pytest.mark.parametrize(("format_version", "suffix"), [(1, ""), (2, ""), (2, "-copied"), (2, "-pinned-detach")])
def test_intact_old_objects_without_checksum_files_are_served(format_version: int, suffix: str) -> None:
    with extract_archive(format_version, suffix) as directory:
        shutil.rmtree(directory / "object-store/checksums", ignore_errors=True)
        cluster = Cluster(directory)
        paths = list(get_prefix_directory(cluster).rglob("*.parquet"))
        assert paths
        with run_object_store(cluster):
            assert all(read_object(cluster, path) == path.read_bytes() for path in paths)


@pytest.mark.parametrize(("format_version", "suffix"), [(1, ""), (2, ""), (2, "-copied")])
def test_oldest_files_are_refused_until_their_repair(format_version: int, suffix: str) -> None:
    with extract_archive(format_version, suffix) as directory:
        shutil.rmtree(directory / "object-store/checksums", ignore_errors=True)
        cluster = Cluster(directory)
        paths = sorted(get_prefix_directory(cluster).glob("tables/**/*.parquet"), key=lambda path: path.name)
        oldest_paths_by_kind = {path.parent.name: path for path in reversed(paths)}
        assert "data" in oldest_paths_by_kind
        contents = {path: path.read_bytes() for path in oldest_paths_by_kind.values()}
        for path, content in contents.items():
            path.write_bytes(b"XXXX" + content[4:])
        for _ in range(2):
            with run_object_store(cluster):
                for path in contents:
                    check_object_is_refused(cluster, path)
        for path, content in contents.items():
            path.write_bytes(content)
        with run_object_store(cluster):
            assert all(read_object(cluster, path) == content for path, content in contents.items())
