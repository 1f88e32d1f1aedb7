"""A cluster's bucket, through the S3 protocol."""

from collections.abc import Mapping

import pyarrow.fs
import pytest

from harness.cluster import Cluster


def open_bucket(cluster: Cluster, key: Mapping[str, str]) -> pyarrow.fs.FileSystem:
    """Returns a file system whose paths are relative to the cluster's prefix."""
    config = cluster.get_config()["object_store"]
    store = pyarrow.fs.S3FileSystem(
        access_key=key["access_key_id"],
        secret_key=key["secret_access_key"],
        endpoint_override=config["endpoint"],
        region=config["region"],
    )
    return pyarrow.fs.SubTreeFileSystem(f"{config['bucket']}/{config.get('prefix', '')}".rstrip("/"), store)


def list_bucket(cluster: Cluster) -> dict[str, int]:
    """Returns the size of each object."""
    store = open_bucket(cluster, cluster.get_config()["object_store"]["read_write"])
    entries = store.get_file_info(pyarrow.fs.FileSelector("", recursive=True))
    return {entry.path: entry.size for entry in entries if entry.is_file}


def check_engine_key(cluster: Cluster) -> None:
    """Checks that `analytics.engine_key` reads user tables and Iceberg metadata, and does nothing else."""
    store = open_bucket(cluster, cluster.get_config()["analytics"]["engine_key"])
    keys = list_bucket(cluster)
    private_keys = [key for key in keys if key.startswith(("manifest/", "tables/system/"))]
    public_keys = sorted(keys.keys() - private_keys)
    assert any(key.startswith("tables/") for key in private_keys)
    assert {key.split("/")[0] for key in public_keys} == {"iceberg", "tables"}
    for key in public_keys:
        assert store.open_input_file(key).read(1)
    for key in private_keys:
        with pytest.raises(OSError, match="ACCESS_DENIED"):
            store.open_input_file(key)
    with pytest.raises(OSError, match="ACCESS_DENIED"):
        store.get_file_info(pyarrow.fs.FileSelector("tables"))
    with pytest.raises(OSError, match="ACCESS_DENIED"), store.open_output_stream(public_keys[0]) as output:
        output.write(b"overwritten")
