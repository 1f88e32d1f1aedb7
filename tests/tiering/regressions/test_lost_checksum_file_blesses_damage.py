"""The built-in store serves engines no damaged object, even if a power loss has removed its checksum file."""

import random
import shutil

import pytest

from harness import Cluster
from harness.bucket import open_bucket


def read_after_losing_checksums(cluster: Cluster, is_damaged: bool) -> None:
    keys = cluster.get_config()["object_store"]
    content = random.Random(0).randbytes(200_000)
    with open_bucket(cluster, keys["read_write"]).open_output_stream("sample") as output:
        output.write(content)
    [path] = cluster.list_objects("sample")
    cluster.kill_node("object-store")
    shutil.rmtree(cluster.directory / "object-store/checksums")
    with path.open("r+b") as file:
        file.write(bytes([content[0] ^ is_damaged]))
    cluster.restart_node("object-store")
    assert open_bucket(cluster, keys["read_only"]).open_input_file("sample").read() == content


@pytest.fixture(autouse=True)
def require_local_store(external_store) -> None:
    if external_store:
        pytest.skip("tests the local object store")


def test_damaged_object_without_a_checksum_file_is_refused(start_cluster) -> None:
    cluster = start_cluster(computes=1)
    with pytest.raises(OSError, match=r"fails its checksum|INTERNAL_FAILURE"):
        read_after_losing_checksums(cluster, is_damaged=True)


def test_intact_object_without_a_checksum_file_control(start_cluster) -> None:
    read_after_losing_checksums(start_cluster(computes=1), is_damaged=False)
