"""A new manifest causes no requests for cold partitions that no statement uses."""

import pytest

from harness import Cluster, wait_until
from harness.history import GET_METRIC, READ_BYTES_METRIC, SMALL_TOPOLOGY, repeat_in_background, sum_role_metric

MANIFEST_COUNT = 10


def wait_for_manifests(cluster: Cluster) -> float:
    """Returns the number of manifests that were published during the wait."""

    def get_number() -> float:
        return sum_role_metric(cluster, "metadata", "waterline_manifest_number")

    first_number = get_number()
    wait_until(lambda: get_number() >= first_number + MANIFEST_COUNT, f"{MANIFEST_COUNT} manifests")
    return get_number() - first_number


@pytest.mark.parametrize(("partition_count", "rows_per_partition"), [(36, 50_000), (1000, 2000)])
def test_idle_key_pages_exceed_index_cache(start_cluster, partition_count: int, rows_per_partition: int) -> None:
    cluster = start_cluster({"pageserver.memory_budget": "512MiB", "settings.fold_interval_ms": 1000}, **SMALL_TOPOLOGY)
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE new_orders (id bigserial PRIMARY KEY)")
        connection.execute("CREATE TABLE orders (id bigint PRIMARY KEY, payment uuid) PARTITION BY RANGE (id)")
        connection.execute("CREATE INDEX ON orders (payment)")
        for index in range(partition_count):
            start, end = index * rows_per_partition, (index + 1) * rows_per_partition
            connection.execute(f"CREATE TABLE orders_{index} PARTITION OF orders FOR VALUES FROM ({start}) TO ({end})")
            connection.execute(f"INSERT INTO orders SELECT generate_series({start}, {end - 1}), gen_random_uuid()")
    cluster.run_command("tier", "--compact", "--evict")
    with repeat_in_background(lambda: cluster.query("INSERT INTO new_orders DEFAULT VALUES")):
        wait_for_manifests(cluster)
        old_get_count = sum_role_metric(cluster, "pageserver", GET_METRIC)
        old_read_bytes = sum_role_metric(cluster, "pageserver", READ_BYTES_METRIC)
        manifest_count = wait_for_manifests(cluster)
        get_count = sum_role_metric(cluster, "pageserver", GET_METRIC) - old_get_count
        read_bytes = sum_role_metric(cluster, "pageserver", READ_BYTES_METRIC) - old_read_bytes
    print(f"{partition_count=} {manifest_count=} {get_count=} {read_bytes=}")
    assert get_count < 20 * manifest_count
