"""A node whose configuration names a copy of the cluster's prefix must not get its files into the manifest."""

import time

import pyarrow.fs

from harness import Cluster, wait_until
from harness.bucket import list_bucket, open_bucket


def copy_prefix(cluster: Cluster, new_prefix: str) -> None:
    """Does what `aws s3 sync` does."""
    config = cluster.get_config()["object_store"]
    source = open_bucket(cluster, config["read_write"])
    target = pyarrow.fs.SubTreeFileSystem(f"{config['bucket']}/{new_prefix}", source.base_fs)
    # The collector can replace a listed delta with a checkpoint that the listing lacks.
    contents = wait_until(
        lambda: {key: source.open_input_file(key).read() for key in list_bucket(cluster)},
        "a read of all listed objects",
        ignored_errors=(OSError,),
    )
    for key, content in contents.items():
        with target.open_output_stream(key, compression=None) as output:
            output.write(content)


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


def test_transcoder_with_a_copy_of_the_prefix_loses_no_order(start_cluster):
    check_orders_survive(start_cluster, "new")


def test_transcoder_with_an_empty_prefix_control(start_cluster):
    check_orders_survive(start_cluster, "empty")


def test_standby_does_not_continue_the_original_after_the_copy_has_advanced(start_cluster):
    cluster = start_cluster({"object_store.prefix": "old"}, metadata_services=2, compactors=0)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.tier()
    active_name = wait_until(lambda: cluster.get_leader("metadata"), "an active metadata service")
    [standby_name] = set(cluster.get_node_names("metadata")) - {active_name}
    cluster.pause_node(standby_name)
    cluster.kill_node(active_name, "transcoder-0")
    copy_prefix(cluster, "new")
    for node_name in (active_name, "transcoder-0"):
        restart_with_prefix(cluster, node_name, "new")
    wait_until(lambda: cluster.get_leader("metadata") == active_name, "the activation on the copy")
    cluster.tier()

    def list_original_manifests() -> set[str]:
        return {path.name for path in cluster.list_objects() if "/old/manifest" in str(path)}

    old_manifests = list_original_manifests()
    assert old_manifests
    cluster.kill_node(active_name)
    cluster.resume_node(standby_name)
    wait_until(lambda: cluster.get_leader("metadata") == standby_name, "the activation of the standby")
    time.sleep(5)
    assert list_original_manifests() == old_manifests
