"""`waterline verify` reports damage in the Parquet footer of a file, which only Iceberg engines read."""

import json
import tarfile
from pathlib import Path

import pytest

from harness import Cluster, CommandError
from upgrade.history import get_archive_path


def check_verify_names_damaged_footer(cluster: Cluster) -> None:
    cluster.kill_node("compactor-0")
    files = json.loads(cluster.run_command("files", "--json", "--table=orders"))["files"]
    name = next(file["path"] for file in files if file["path"].endswith(".parquet")).rsplit("/", 1)[1]
    [path] = cluster.list_objects(name)
    content = bytearray(path.read_bytes())
    content[-20] ^= 1
    path.write_bytes(content)
    with pytest.raises(CommandError, match=name):
        cluster.run_command("verify")


@pytest.mark.xfail(reason="known issue", strict=False)
def test_file_of_format_2(tmp_path: Path) -> None:
    with tarfile.open(get_archive_path(2)) as archive:
        archive.extractall(tmp_path, filter="data")
    with Cluster.create(tmp_path) as cluster:
        check_verify_names_damaged_footer(cluster)


def test_new_file_control(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.tier()
    check_verify_names_damaged_footer(cluster)
