"""A restore in place needs only the newest manifest, so a damaged checkpoint of an old pin does not prevent it."""

from pathlib import Path

from harness import Cluster, wait_until


def list_checkpoints(cluster: Cluster) -> list[Path]:
    return [path for path in cluster.list_objects() if path.parent.name == "checkpoints"]


def wait_for_collection(cluster: Cluster, pinned_lsn: int) -> None:
    """Waits until the only checkpoints are that of `pinned_lsn` and one that covers every commit."""
    commit_lsn = cluster.get_status()["commit_lsn"]

    def is_history_collected() -> bool:
        watermarks = [int(path.name.split("-")[1]) for path in list_checkpoints(cluster)]
        return len(watermarks) == 2 and watermarks[0] == pinned_lsn and watermarks[1] >= commit_lsn

    wait_until(is_history_collected, "garbage collection")


def check_restore(start_cluster, is_pin_damaged: bool) -> None:
    cluster = start_cluster({"settings.retention_seconds": 1, "settings.max_scan_seconds": 1}, computes=1)
    cluster.query("CREATE TABLE orders (id serial PRIMARY KEY); INSERT INTO orders DEFAULT VALUES")
    pinned_lsn = int(cluster.run_command("pin create", "last_year").split()[1])
    for _ in range(3):
        cluster.query("INSERT INTO orders DEFAULT VALUES")
        cluster.tier()
    wait_for_collection(cluster, pinned_lsn)
    cluster.kill_node(*set(cluster.get_node_names()) - {"object-store"})
    if is_pin_damaged:
        pin_path = list_checkpoints(cluster)[0]
        content = bytearray(pin_path.read_bytes())
        content[len(content) // 2] ^= 1
        pin_path.write_bytes(content)
    # The newest position is intact.
    cluster.run_command("verify", "--bucket-only")

    for node_name in set(cluster.get_node_names()) - {"object-store"}:
        cluster.delete_node_data(node_name)
    cluster.run_command("restore")
    cluster.start()
    assert cluster.query("SELECT count(*) FROM orders") == [(4,)]


def test_restore_in_place_with_a_damaged_pin(start_cluster):
    check_restore(start_cluster, is_pin_damaged=True)


def test_restore_in_place_with_an_intact_pin_control(start_cluster):
    check_restore(start_cluster, is_pin_damaged=False)
