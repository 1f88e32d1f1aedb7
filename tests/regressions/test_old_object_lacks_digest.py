"""The built-in store must not serve engines a damaged object of an earlier build after its checksum file is lost."""

import shutil

import pytest

from harness import Cluster
from harness.bucket import list_current_files, open_bucket
from upgrade.archive import extract_archive


def test_damaged_old_object_without_a_checksum_file_is_refused() -> None:
    with extract_archive(2) as directory, Cluster.create(directory, compactors=0) as cluster:
        config = cluster.get_config()["object_store"]
        path = min(list_current_files(cluster), key=lambda path: path.stat().st_mtime)
        cluster.kill_node("object-store")
        shutil.rmtree(directory / "object-store/checksums")
        with path.open("r+b") as file:
            file.write(b"XXXX")
        cluster.restart_node("object-store")
        key = path.relative_to(directory / "object-store/objects" / config["bucket"])
        with pytest.raises(OSError):
            open_bucket(cluster, config["read_only"]).open_input_file(str(key)).read()
