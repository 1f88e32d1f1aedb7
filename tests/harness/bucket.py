"""A cluster's bucket, through the S3 protocol."""

import json
from collections.abc import Callable, Mapping
from pathlib import Path

import pyarrow.fs
import pyarrow.parquet
import pytest

from harness.cluster import Cluster


def open_bucket(cluster: Cluster, key: Mapping[str, str]) -> pyarrow.fs.FileSystem:
    """Returns a file system whose paths are relative to the cluster's prefix."""
    config = cluster.get_config()["object_store"]
    store = pyarrow.fs.S3FileSystem(
        access_key=key["access_key_id"],
        secret_key=key["secret_access_key"],
        session_token=key.get("session_token"),
        endpoint_override=key.get("endpoint", config["endpoint"]),
        region=config["region"],
    )
    return pyarrow.fs.SubTreeFileSystem(f"{config['bucket']}/{config.get('prefix', '')}".rstrip("/"), store)


def parse_vended_key(table_config: Mapping[str, str]) -> dict[str, str]:
    """Returns the key and the endpoint in the `config` of a loaded table, for `open_bucket`."""
    names = ("access_key_id", "secret_access_key", "session_token", "endpoint")
    return {name: table_config["s3." + name.replace("_", "-")] for name in names}


def read_column(cluster: Cluster, key: Mapping[str, str], path: str, column: str) -> list[object]:
    """Returns no values if `key` is denied the Parquet file at `path`."""
    try:
        return list(pyarrow.parquet.read_table(open_bucket(cluster, key).open_input_file(path))[column].to_pylist())
    except OSError as error:
        assert "ACCESS_DENIED" in str(error)
        return []


def list_bucket(cluster: Cluster) -> dict[str, int]:
    """Returns the size of each object."""
    store = open_bucket(cluster, cluster.get_config()["object_store"]["read_write"])
    entries = store.get_file_info(pyarrow.fs.FileSelector("", recursive=True))
    return {entry.path: entry.size for entry in entries if entry.is_file}


def list_current_files(cluster: Cluster) -> list[Path]:
    """Returns the local store's copies of the column files that the newest manifest names."""
    names = {Path(file["path"]).name for file in json.loads(cluster.run_command("files", "--json"))["files"]}
    return [path for path in cluster.list_objects("*.parquet") if path.name in names]


def check_key_reads_only(cluster: Cluster, access_key: Mapping[str, str], is_readable: Callable[[str], bool]) -> None:
    """Checks that `access_key` reads the objects whose keys satisfy `is_readable`, and does nothing else."""
    store, sizes = open_bucket(cluster, access_key), list_bucket(cluster)
    readable_keys = set(filter(is_readable, sizes))
    assert {key.split("/")[0] for key in readable_keys} == {"iceberg", "tables"}
    for key in readable_keys:
        assert len(store.open_input_file(key).read()) == sizes[key]
    denied_keys = sizes.keys() - readable_keys
    assert any(key.startswith("tables/") for key in denied_keys)
    for key in denied_keys:
        with pytest.raises(OSError, match="ACCESS_DENIED"):
            store.open_input_file(key)
    with pytest.raises(OSError, match="ACCESS_DENIED"):
        store.get_file_info(pyarrow.fs.FileSelector("tables"))
    with pytest.raises(OSError, match="ACCESS_DENIED"), store.open_output_stream(min(readable_keys)) as output:
        output.write(b"overwritten")


def check_engine_key(cluster: Cluster) -> None:
    engine_key = cluster.get_config()["analytics"]["engine_key"]
    check_key_reads_only(cluster, engine_key, lambda key: not key.startswith(("manifest/", "tables/system/")))
