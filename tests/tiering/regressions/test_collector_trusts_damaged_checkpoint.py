"""The collector deletes no manifest until it has read the checkpoint that replaces it."""

import time

from harness import Cluster, wait_until

# Shortens the test. With the default, the collection happens after two hours.
RETENTION_SECONDS = 30
CHECKPOINT_INTERVAL = 64


def get_head_number(cluster: Cluster) -> int:
    return max(int(path.name) for path in cluster.list_objects() if path.parent.name == "deltas")


def check_collection(start_cluster, is_checkpoint_damaged: bool) -> None:
    settings = {"settings.fold_interval_ms": 600_000, "settings.retention_seconds": RETENTION_SECONDS}
    cluster = start_cluster(settings, computes=1, compactors=0)
    cluster.query("CREATE TABLE orders (id serial PRIMARY KEY)")
    row_count = 0
    while get_head_number(cluster) < CHECKPOINT_INTERVAL - 1:
        cluster.query("INSERT INTO orders DEFAULT VALUES")
        cluster.tier()
        row_count += 1
    cluster.query("INSERT INTO orders DEFAULT VALUES")
    cluster.tier()
    row_count += 1
    assert get_head_number(cluster) == CHECKPOINT_INTERVAL
    [checkpoint_path] = wait_until(lambda: cluster.list_objects(f"{CHECKPOINT_INTERVAL:020}-*[0-9]"), "the checkpoint")
    if is_checkpoint_damaged:
        content = bytearray(checkpoint_path.read_bytes())
        content[len(content) // 2] ^= 1
        checkpoint_path.write_bytes(content)
    # The deltas are intact, so nothing is lost yet.
    cluster.run_command("verify")

    deadline = time.monotonic() + 2 * RETENTION_SECONDS
    while time.monotonic() < deadline and cluster.list_objects(f"{CHECKPOINT_INTERVAL - 1:020}"):
        time.sleep(0.5)
    cluster.run_command("verify")
    cluster.stop()
    cluster.start(timeout=30)
    assert cluster.query("SELECT count(*) FROM orders") == [(row_count,)]


def test_collection_keeps_the_deltas_of_a_damaged_checkpoint(start_cluster):
    check_collection(start_cluster, is_checkpoint_damaged=True)


def test_collection_with_intact_checkpoint_control(start_cluster):
    check_collection(start_cluster, is_checkpoint_damaged=False)
