"""A node whose configuration names a copy of the cluster's prefix must not get its files into the manifest."""

import time

import pyarrow.fs
import pytest

from harness import Cluster
from harness.bucket import list_bucket, open_bucket


def copy_prefix(cluster: Cluster, new_prefix: str) -> None:
    """Does what `aws s3 sync` does."""
    config = cluster.get_config()["object_store"]
    source = open_bucket(cluster, config["read_write"])
    target = pyarrow.fs.SubTreeFileSystem(f"{config['bucket']}/{new_prefix}", source.base_fs)
    for key in list_bucket(cluster):
        with target.open_output_stream(key, compression=None) as output:
            output.write(source.open_input_file(key).read())


def restart_with_prefix(cluster: Cluster, node_name: str, prefix: str) -> None:
    old_prefix = cluster.get_config()["object_store"]["prefix"]
    cluster.replace_config(cluster.config_path.read_text().replace(f'prefix = "{old_prefix}"', f'prefix = "{prefix}"'))
    cluster.restart_node(node_name, is_waiting=False)


def check_orders_survive(start_cluster, transcoder_prefix: str) -> None:
    cluster = start_cluster({"object_store.prefix": "old"})
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 100)")
    cluster.run_command("tier", "--compact")
    time.sleep(4)
    copy_prefix(cluster, "new")
    restart_with_prefix(cluster, "transcoder-0", transcoder_prefix)
    cluster.query("INSERT INTO orders SELECT generate_series(101, 200)")
    time.sleep(8)

    restart_with_prefix(cluster, "transcoder-0", "old")
    cluster.run_command("tier", "--evict", "--timeout=30")
    assert cluster.query("SELECT count(*) FROM orders") == [(200,)]
    cluster.run_command("verify")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_transcoder_with_a_copy_of_the_prefix_loses_no_order(start_cluster):
    check_orders_survive(start_cluster, "new")


def test_transcoder_with_an_empty_prefix_control(start_cluster):
    check_orders_survive(start_cluster, "empty")
