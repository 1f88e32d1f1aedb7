"""One damaged manifest, which no reader needs any more, does not end garbage collection."""

import time
from pathlib import Path

from harness import Cluster

# Shortens the test. With the default, collection stops two hours after the damaged manifest was written.
RETENTION_SECONDS = 15
CHECKPOINT_INTERVAL = 64


def list_deltas(cluster: Cluster) -> list[Path]:
    return [path for path in cluster.list_objects() if path.parent.name == "deltas"]


def check_collection(start_cluster, is_delta_damaged: bool) -> None:
    settings = {"settings.retention_seconds": RETENTION_SECONDS, "settings.max_scan_seconds": 1}
    cluster = start_cluster(settings, computes=1, compactors=0)
    cluster.query("CREATE TABLE orders (id serial PRIMARY KEY)")
    with cluster.connect_postgres() as connection:
        while int(list_deltas(cluster)[-1].name) < CHECKPOINT_INTERVAL + 2:
            connection.execute("INSERT INTO orders DEFAULT VALUES")
            cluster.tier()
    if is_delta_damaged:
        # A checkpoint follows this delta.
        [delta_path] = cluster.list_objects(f"{CHECKPOINT_INTERVAL - 1:020}")
        content = bytearray(delta_path.read_bytes())
        content[len(content) // 2] ^= 1
        delta_path.write_bytes(content)

    old_paths = set(cluster.list_objects("*.parquet"))
    cluster.query("CREATE TABLE customers AS SELECT md5(i::text) AS email FROM generate_series(1, 50000) AS i")
    cluster.tier()
    customers_path = max(set(cluster.list_objects("*.parquet")) - old_paths, key=lambda path: path.stat().st_size)
    cluster.query("DROP TABLE customers")
    deadline = time.monotonic() + 4 * RETENTION_SECONDS
    while customers_path.exists() and time.monotonic() < deadline:
        cluster.query("INSERT INTO orders DEFAULT VALUES")
        time.sleep(1)
    cluster.run_command("verify")
    assert not customers_path.exists()


def test_dropped_table_is_collected_after_a_damaged_delta(start_cluster):
    check_collection(start_cluster, is_delta_damaged=True)


def test_dropped_table_is_collected_control(start_cluster):
    check_collection(start_cluster, is_delta_damaged=False)
