"""The built-in object store on several nodes. A missing node or disk gives errors, and never hides an object."""

import io
import random
import shutil
from collections.abc import Iterator
from contextlib import ExitStack

import minio
import pytest
import urllib3
from minio.deleteobjects import DeleteObject

from harness import Cluster, CommandError, reserve_ports, wait_until
from harness.bucket import list_bucket, open_bucket
from harness.history import SMALL_TOPOLOGY, ColdOrders, sum_role_metric
from operations.test_deployment import HOSTS, create_config, move_ports, start_machine, stop_machines

STORE_NAMES = ["object-store", "object-store-1", "object-store-2"]
BUCKET = "waterline"
KEYS = [f"other/{index:02} +%é" for index in range(30)]
FORWARDED_METRIC = "waterline_s3_forwarded_requests_total"


def connect_store(cluster: Cluster, node_name: str) -> minio.Minio:
    config, ca_path = cluster.get_config()["object_store"], cluster.get_ca_path()
    return minio.Minio(
        cluster.get_node_config(node_name)["address"],
        access_key=config["read_write"]["access_key_id"],
        secret_key=config["read_write"]["secret_access_key"],
        region=config["region"],
        secure=ca_path is not None,
        http_client=urllib3.PoolManager(retries=False, timeout=60, ca_certs=ca_path and str(ca_path)),
    )


def write_objects(client: minio.Minio) -> None:
    for key in KEYS:
        client.put_object(BUCKET, key, io.BytesIO(key.encode()), len(key.encode()))


def list_keys(client: minio.Minio) -> list[str | None]:
    return [entry.object_name for entry in client.list_objects(BUCKET, "other/")]


def check_objects(client: minio.Minio) -> None:
    assert list_keys(client) == KEYS
    assert [client.get_object(BUCKET, key).data.decode() for key in KEYS] == KEYS


def check_only_missing_share_fails(cluster: Cluster, missing_keys: set[str]) -> None:
    client = connect_store(cluster, "object-store")
    assert set() < missing_keys < set(KEYS)
    for key in KEYS:
        if key in missing_keys:
            with pytest.raises(minio.S3Error, match="ServiceUnavailable"):
                client.get_object(BUCKET, key)
        else:
            assert client.get_object(BUCKET, key).data.decode() == key
    with pytest.raises(minio.S3Error, match=r"ServiceUnavailable.*object-store-1"):
        list_keys(client)
    with pytest.raises(minio.S3Error, match=r"ServiceUnavailable.*object-store-1"):
        list(client.remove_objects(BUCKET, map(DeleteObject, missing_keys)))
    bucket = open_bucket(cluster, cluster.get_config()["object_store"]["read_write"])
    with pytest.raises(OSError, match=r"SERVICE_UNAVAILABLE.*object-store-1"):
        bucket.copy_file(min(missing_keys), min(set(KEYS) - missing_keys))


def list_stored_keys(cluster: Cluster, node_name: str) -> set[str]:
    return {f"other/{path.name}" for path in (cluster.directory / node_name / "objects" / BUCKET / "other").iterdir()}


@pytest.fixture
def store(tmp_path) -> Iterator[Cluster]:
    """Only the store's nodes run."""
    cluster = Cluster(tmp_path)
    with reserve_ports() as base_port:
        cluster.run_local("create", f"--base-port={base_port}", "--object-stores=3")
        try:
            cluster.restart_node(*STORE_NAMES)
            write_objects(connect_store(cluster, "object-store-2"))
            yield cluster
        finally:
            cluster.stop()


def test_cluster_outlasts_a_killed_node_and_roles_need_no_forwarding(start_cluster) -> None:
    settings = {"settings.target_file_size": "256KiB", "settings.max_resident_table_rows": 0}
    cluster: Cluster = start_cluster(settings, object_stores=3, **SMALL_TOPOLOGY)
    orders = ColdOrders(cluster, row_count=20_000, note_bytes=256)
    orders.refund_orders(100)
    cluster.tier(evict=True)
    assert sum_role_metric(cluster, "object-store", FORWARDED_METRIC) == 0
    assert all(any((cluster.directory / name).glob("objects/**/*.parquet")) for name in STORE_NAMES)

    cluster.kill_node("object-store-1")
    assert "Only 2 of 3 object-store nodes are running" in " ".join(cluster.get_status()["problems"])
    cluster.restart_node("object-store-1")
    orders.refund_orders(100)
    orders.check_refunds()
    cluster.run_command("verify")


def test_nodes_reach_each_other_over_tls(tmp_path) -> None:
    with ExitStack() as stack:
        cluster = Cluster(tmp_path, tmp_path / "cluster.toml")
        create_config(cluster.config_path, "--object-store-host", ",".join(HOSTS))
        move_ports(cluster.config_path, stack.enter_context(reserve_ports()))
        stack.callback(stop_machines, [start_machine(cluster, host) for host in HOSTS])
        wait_until(cluster.is_healthy, "the deployed cluster")
        cluster.query("CREATE TABLE numbers AS SELECT generate_series(1, 1000) AS value")
        cluster.tier(evict=True)
        assert cluster.query("SELECT sum(value) FROM numbers") == [(500500,)]
        assert sum_role_metric(cluster, "object-store", FORWARDED_METRIC) == 0
        write_objects(connect_store(cluster, "object-store"))
        check_objects(connect_store(cluster, "object-store-1"))


def test_aws_sdk_uploads_reads_and_deletes_through_one_node(store: Cluster) -> None:
    bucket = open_bucket(store, store.get_config()["object_store"]["read_write"])
    content = random.Random(1).randbytes(11 << 20)
    for key in KEYS[:6]:
        with bucket.open_output_stream(key) as output:
            output.write(content)
        assert bucket.open_input_file(key).read_at(2 << 20, 9 << 20) == content[9 << 20 :]
    assert sum_role_metric(store, "object-store", FORWARDED_METRIC) > 0
    client = connect_store(store, "object-store-1")
    assert list(client.remove_objects(BUCKET, map(DeleteObject, KEYS[1:]))) == []
    assert list(list_bucket(store)) == KEYS[:1]


def test_dead_node_fails_only_its_keys_and_listings(store: Cluster) -> None:
    store.kill_node("object-store-1")
    # A node that has joined before needs no other node to start.
    store.restart_node("object-store")
    check_only_missing_share_fails(store, list_stored_keys(store, "object-store-1"))
    store.restart_node("object-store-1")
    for node_name in STORE_NAMES:
        check_objects(connect_store(store, node_name))


@pytest.mark.parametrize("lost_path", ["", "objects", f"objects/{BUCKET}"])
def test_emptied_node_never_serves(store: Cluster, lost_path: str) -> None:
    directory, copy_directory = store.directory / "object-store-1", store.directory / "copy"
    missing_keys = list_stored_keys(store, "object-store-1")
    store.kill_node("object-store-1")
    shutil.copytree(directory, copy_directory)
    shutil.rmtree(directory / lost_path)
    for _ in range(2):
        with pytest.raises(CommandError, match="Restore it from a copy"):
            store.restart_node("object-store-1")
    check_only_missing_share_fails(store, missing_keys)
    shutil.rmtree(directory)
    copy_directory.rename(directory)
    store.restart_node("object-store-1")
    check_objects(connect_store(store, "object-store-1"))


def test_node_emptied_while_running_reports_no_object_as_absent(store: Cluster) -> None:
    client, key = connect_store(store, "object-store"), min(list_stored_keys(store, "object-store-1"))
    shutil.rmtree(store.directory / "object-store-1/objects" / BUCKET)
    with pytest.raises(minio.S3Error, match=r"ServiceUnavailable.*object-store-1"):
        client.get_object(BUCKET, key)
    with pytest.raises(minio.S3Error, match="was removed"):
        client.put_object(BUCKET, key, io.BytesIO(), 0)
    assert list_keys(client) == KEYS
    with pytest.raises(CommandError, match="Restore it from a copy"):
        store.restart_node("object-store-1")


def test_emptied_node_waits_while_no_other_answers(store: Cluster) -> None:
    store.kill_node(*STORE_NAMES)
    store.delete_node_data("object-store")
    store.restart_node("object-store", is_waiting=False)
    wait_until(lambda: "waits for all nodes" in str(store.get_node_status("object-store")["problem"]), "the problem")
    for key in KEYS:
        with pytest.raises(minio.S3Error, match="ServiceUnavailable"):
            connect_store(store, "object-store").get_object(BUCKET, key)


def test_changed_node_list_is_refused(store: Cluster) -> None:
    with pytest.raises(CommandError, match="applies only to a new cluster"):
        store.start(object_stores=2)
    store.kill_node(*STORE_NAMES)
    text = store.config_path.read_text()
    sections = text.split("[[node]]")
    for changed_text in [
        text.replace('name = "object-store-2"', 'name = "renamed"'),
        "[[node]]".join(section for section in sections if 'name = "object-store-2"' not in section),
        "[[node]]".join(section for section in sections if 'name = "object-store-' not in section),
    ]:
        store.replace_config(changed_text)
        with pytest.raises(CommandError, match="restore the previous object-store nodes"):
            store.restart_node("object-store")

    # Without its record, the directory is that of a store of one node.
    record_path = store.directory / f"object-store/objects/_{BUCKET}.json"
    record = record_path.read_bytes()
    record_path.unlink()
    store.replace_config(text)
    with pytest.raises(CommandError, match="holds the objects of a store of one node"):
        store.restart_node("object-store")
    record_path.write_bytes(record)
    store.restart_node(*STORE_NAMES)
    check_objects(connect_store(store, "object-store"))
