"""The built-in store must not serve engines a damaged object of an earlier build after its checksum file is lost."""

import shutil
from pathlib import Path

import pytest

from harness import Cluster
from harness.bucket import list_current_files, open_bucket
from upgrade.archive import extract_archive


def check_object_is_refused(cluster: Cluster, path: Path) -> None:
    config = cluster.get_config()["object_store"]
    key = path.relative_to(cluster.directory / "object-store/objects" / config["bucket"])
    with pytest.raises(OSError):
        open_bucket(cluster, config["read_only"]).open_input_file(str(key)).read()


def test_damaged_old_object_without_a_checksum_file_is_refused() -> None:
    with extract_archive(2) as directory, Cluster.create(directory, compactors=0) as cluster:
        path = min(list_current_files(cluster), key=lambda path: path.stat().st_mtime)
        cluster.kill_node("object-store")
        shutil.rmtree(directory / "object-store/checksums")
        with path.open("r+b") as file:
            file.write(b"XXXX")
        cluster.restart_node("object-store")
        check_object_is_refused(cluster, path)


@pytest.mark.xfail(reason="known issue", strict=True, raises=pytest.fail.Exception)
def test_damage_and_loss_before_the_upgrade() -> None:
    with extract_archive(2) as directory:
        shutil.rmtree(directory / "object-store/checksums", ignore_errors=True)
        # The newest file is not garbage.
        path = max(directory.glob("object-store/objects/**/data/*.parquet"), key=lambda path: path.name)
        path.write_bytes(b"XXXX" + path.read_bytes()[4:])
        with Cluster.create(directory) as cluster:
            check_object_is_refused(cluster, path)
