"""`waterline verify` reports damage in the Parquet footer of a file, which only Iceberg engines read."""

import json
import tarfile
from pathlib import Path

import pytest

from harness import Cluster, CommandError
from upgrade.history import get_archive_path


def check_verify_names_damaged_footer(cluster: Cluster) -> None:
    cluster.run_command("verify")
    files = json.loads(cluster.run_command("files", "--json", "--table=orders"))["files"]
    name = next(file["path"] for file in files if file["path"].endswith(".parquet")).rsplit("/", 1)[1]
    [path] = cluster.list_objects(name)
    content = bytearray(path.read_bytes())
    content[-20] ^= 1
    path.write_bytes(content)
    with pytest.raises(CommandError, match=name):
        cluster.run_command("verify")


@pytest.mark.parametrize("format_version", [1, 2])
def test_file_of_earlier_format(tmp_path: Path, format_version: int) -> None:
    with tarfile.open(get_archive_path(format_version)) as archive:
        archive.extractall(tmp_path, filter="data")
    # A compactor could replace the old files before they are damaged.
    config_path = tmp_path / "cluster.toml"
    sections = config_path.read_text().split("\n[")
    config_path.write_text("\n[".join(section for section in sections if 'role = "compactor"' not in section))
    with Cluster.create(tmp_path) as cluster:
        check_verify_names_damaged_footer(cluster)


def test_new_file_control(cluster: Cluster) -> None:
    cluster.kill_node("compactor-0")
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.tier()
    check_verify_names_damaged_footer(cluster)
