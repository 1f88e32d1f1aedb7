"""Another application's object under `iceberg/` must not keep the catalog from deleting its own expired objects."""

import time
from contextlib import ExitStack
from urllib.parse import parse_qs, urlsplit

import pytest

from harness import Cluster
from harness.store_proxy import start_store_proxy

SMALL_CLUSTER = {"computes": 1, "page_servers": 2, "log_nodes": 1}
MAX_SCAN_SECONDS = 4
# The documented 1.5 times `max_scan_seconds` and a minute, with a margin.
DELETION_TIMEOUT_SECONDS = 150
# By the cluster's prefix. S3 accepts both keys; the local store cannot hold the first.
FOREIGN_KEYS = {"double": "sales//metadata/v1.metadata.json", "single": "sales/metadata/v1.metadata.json"}


def add_foreign_key(path: str, body: bytes) -> tuple[int, bytes] | None:
    """Adds one of `FOREIGN_KEYS` to each listing of a cluster's `iceberg/`."""
    [prefix] = parse_qs(urlsplit(path).query).get("prefix", [""])
    foreign_key = FOREIGN_KEYS.get(prefix.removesuffix("/iceberg/"))
    head, separator, tail = body.rpartition(b"</Contents>")
    if not foreign_key or not separator:
        return None
    fields = f"<Key>{prefix}{foreign_key}</Key><LastModified>2020-01-01T00:00:00.000Z</LastModified><Size>1</Size>"
    return 200, head + separator + f"<Contents>{fields}</Contents>".encode() + tail


@pytest.fixture(scope="module")
def remaining_counts(start_shared_cluster, tmp_path_factory) -> dict[str, int]:
    """The number of Iceberg manifests that each cluster has after they have expired."""
    host: Cluster = start_shared_cluster({"object_store.prefix": "host"}, **SMALL_CLUSTER)
    store_address = host.get_node_config("object-store")["address"]

    def count_manifests() -> dict[str, int]:
        return {prefix: len(host.list_objects(f"{prefix}/iceberg/*/manifest-*.avro")) for prefix in FOREIGN_KEYS}

    with start_store_proxy(store_address, add_foreign_key) as proxy_address, ExitStack() as stack:
        options = [option.replace(store_address, proxy_address) for option in host.format_bucket_options()]
        for prefix in FOREIGN_KEYS:
            settings = [option.removeprefix("--set=") for option in options]
            settings += [f'object_store.prefix="{prefix}"', f"settings.max_scan_seconds={MAX_SCAN_SECONDS}"]
            cluster = stack.enter_context(Cluster.create(tmp_path_factory.mktemp(prefix), settings, **SMALL_CLUSTER))
            cluster.query("CREATE TABLE customers AS SELECT 'ada@example.com' AS email")
            cluster.tier()
            assert cluster.query("SELECT count(*) FROM customers", "duckdb") == [(1,)]
        assert all(count_manifests().values())
        deadline = time.monotonic() + DELETION_TIMEOUT_SECONDS
        while any(count_manifests().values()) and time.monotonic() < deadline:
            time.sleep(1)
        return count_manifests()


def test_metadata_is_deleted_beside_key_with_double_slash(remaining_counts: dict[str, int]) -> None:
    assert remaining_counts["double"] == 0


def test_metadata_is_deleted_beside_plain_key_control(remaining_counts: dict[str, int]) -> None:
    assert remaining_counts["single"] == 0
