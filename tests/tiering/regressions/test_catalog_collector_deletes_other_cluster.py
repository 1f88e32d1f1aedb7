"""The collection of one cluster's Iceberg metadata must delete no file of another cluster in the same bucket."""

import time

import psycopg
import pytest

from harness import Cluster, wait_until

# The collector deletes objects that are older than 1.25 times `max_scan_seconds`, plus a minute.
SETTINGS = {"settings.max_scan_seconds": 4}
SMALL_CLUSTER = {"computes": 1, "page_servers": 2, "log_nodes": 1}
# The catalog keeps its copies of column files under `iceberg/TABLE_ID`.
PREFIXES = ["iceberg/staging", "iceberg/1000"]
ORDER_COUNT = 1000


@pytest.fixture(scope="module")
def clusters_by_prefix(start_shared_cluster) -> dict[str, Cluster]:
    """Clusters with cold rows, in the bucket of a cluster that has no prefix and has collected its metadata."""
    first: Cluster = start_shared_cluster(SETTINGS, **SMALL_CLUSTER)
    store_settings = [option.removeprefix("--set=") for option in first.format_bucket_options()]
    clusters: dict[str, Cluster] = {
        prefix: start_shared_cluster([*store_settings, f'object_store.prefix="{prefix}"'], **SMALL_CLUSTER)
        for prefix in PREFIXES
    }
    for cluster in clusters.values():
        cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
        cluster.query(f"INSERT INTO orders SELECT generate_series(1, {ORDER_COUNT})")
        cluster.tier(evict=True)

    # The deletion of this later metadata shows that a collection has reached the other clusters' files.
    first.query("CREATE TABLE reports AS SELECT 1 AS id")
    first.tier()
    first.query("SELECT * FROM reports", "duckdb")
    wait_until(lambda: not first.list_objects("iceberg/*/snap-*.avro"), "a collection", timeout_seconds=200)
    # A wrong deletion could still follow in the same collection.
    time.sleep(2)
    return clusters


def count_orders(cluster: Cluster) -> int | str:
    try:
        return int(cluster.query("SELECT count(id) FROM orders")[0][0])
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error}"


@pytest.mark.parametrize("prefix", PREFIXES)
def test_cluster_under_iceberg_directory_keeps_its_rows(clusters_by_prefix: dict[str, Cluster], prefix: str) -> None:
    assert count_orders(clusters_by_prefix[prefix]) == ORDER_COUNT
