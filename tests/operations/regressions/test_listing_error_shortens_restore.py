"""A listing whose 200 reply has an error document must not count as an empty listing."""

import shutil
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import unquote

import pytest

from harness import Cluster
from harness.ports import reserve_ports
from harness.store_proxy import start_store_proxy

ERROR_DOCUMENT = b'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>InternalError</Code></Error>'
LATE_ORDER_COUNT = 100


@contextmanager
def start_proxy(store_address: str, error_status: int) -> Iterator[str]:
    """Forwards reads to the store, but answers the first listing of deltas with `error_status` and an error."""
    has_failed = threading.Event()

    def fail_listing(path: str, _body: bytes) -> tuple[int, bytes] | None:
        if "list-type=2" not in path or "manifest/deltas" not in unquote(path) or has_failed.is_set():
            return None
        has_failed.set()
        return error_status, ERROR_DOCUMENT

    with start_store_proxy(store_address, fail_listing) as address:
        yield address
    assert has_failed.is_set()


@pytest.fixture(scope="module")
def source(start_shared_cluster) -> Cluster:
    """A cluster whose bucket has a checkpoint, and orders that were folded after it."""
    cluster: Cluster = start_shared_cluster(computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE ticks (id serial)")
    for _ in range(200):
        if cluster.list_objects("manifest/checkpoints/*"):
            break
        cluster.query("INSERT INTO ticks DEFAULT VALUES")
        cluster.tier()
    cluster.query(f"INSERT INTO orders SELECT generate_series(1, {LATE_ORDER_COUNT})")
    cluster.tier()
    return cluster


def count_restored_orders(source: Cluster, directory: Path, error_status: int) -> int:
    store_address = source.get_node_config("object-store")["address"]
    copy, source_path = Cluster(directory / "copy"), directory / "source.toml"
    with reserve_ports() as base_port:
        copy.run_local("create", f"--base-port={base_port}", "--computes=1")
        try:
            with start_proxy(store_address, error_status) as proxy_address:
                source_path.write_text(source.config_path.read_text().replace(store_address, proxy_address))
                copy.run_command("restore", "--from", source_path)
            copy.start()
            return int(copy.query("SELECT count(*) FROM orders")[0][0])
        finally:
            copy.stop()
            shutil.rmtree(copy.directory)


def test_restore_after_error_with_status_200(source: Cluster, tmp_path: Path) -> None:
    assert count_restored_orders(source, tmp_path, 200) == LATE_ORDER_COUNT


def test_restore_after_error_with_status_500_control(source: Cluster, tmp_path: Path) -> None:
    assert count_restored_orders(source, tmp_path, 500) == LATE_ORDER_COUNT
