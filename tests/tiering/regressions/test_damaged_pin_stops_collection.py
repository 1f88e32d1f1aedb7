"""A damaged checkpoint of a pin must not keep the files of a table that was created and dropped after that pin."""

from harness import Cluster, wait_until
from harness.bucket import list_current_files
from operations.regressions.test_damaged_pin_blocks_restore import list_checkpoints, wait_for_collection

SETTINGS = {"settings.retention_seconds": 1, "settings.max_scan_seconds": 1}


def check_collection(cluster: Cluster, is_pin_damaged: bool) -> None:
    cluster.query("CREATE TABLE orders (id serial PRIMARY KEY); INSERT INTO orders DEFAULT VALUES")
    pinned_lsn = int(cluster.run_command("pin create", "last_year").split()[1])
    cluster.query("CREATE TABLE customers AS SELECT md5(id::text) AS email FROM generate_series(1, 50000) AS id")
    cluster.tier()
    wait_for_collection(cluster, pinned_lsn)
    pin_path = list_checkpoints(cluster)[0]
    checkpoint = pin_path.read_bytes()
    if is_pin_damaged:
        pin_path.write_bytes(bytes(len(checkpoint)))
    cluster.restart_node(*cluster.get_node_names("metadata"), is_waiting=False)
    customers_path = max(list_current_files(cluster), key=lambda path: path.stat().st_size)
    cluster.query("DROP TABLE customers; TRUNCATE orders")

    def is_table_collected() -> bool:
        cluster.query("INSERT INTO orders DEFAULT VALUES")
        return not customers_path.exists()

    wait_until(is_table_collected, "the deletion of the file of customers", 30 if is_pin_damaged else 120)
    pin_path.write_bytes(checkpoint)
    cluster.run_command("verify", "--pin=last_year")
    assert cluster.query("SELECT id FROM orders", "query-server", at_lsn=pinned_lsn) == [(1,)]


def test_dropped_table_is_collected_with_a_damaged_pin(start_cluster):
    check_collection(start_cluster(SETTINGS, computes=1, compactors=0), is_pin_damaged=True)


def test_dropped_table_is_collected_with_an_intact_pin_control(start_cluster):
    check_collection(start_cluster(SETTINGS, computes=1, compactors=0), is_pin_damaged=False)
