"""The load of a resident table resumes behind its last key, on a newer manifest, and has the changes in between."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import Cluster, wait_until
from harness.history import SMALL_TOPOLOGY, ColdOrders, list_files

HALF_ROW_COUNT = 5000
PAGE_SERVER = "pageserver-0"
INSERT_ROWS = "INSERT INTO customers SELECT id, 0 FROM generate_series({}, {}) id"
LOAD_PATTERN = r"loaded a resident table .*min_lsn=(\d+) lsn=(\d+)"


def find_interrupted_lsn(cluster: Cluster) -> int:
    """Returns the LSN of the last interrupted attempt, or 0."""
    return max(map(int, re.findall(r"was interrupted .*lsn=(\d+)", cluster.read_log(PAGE_SERVER))), default=0)


@contextmanager
def damage_file(cluster: Cluster, file_name: str) -> Iterator[None]:
    """Its reads fail at once. Status 503 would be retried, and delay each manifest by 18 s."""
    [path] = cluster.list_objects(f"*/tables/*/data/{file_name}")
    content = path.read_bytes()
    path.write_bytes(bytes(len(content)))
    yield
    path.write_bytes(content)


def erase_page_server(cluster: Cluster, node_name: str) -> None:
    cluster.kill_node(node_name)
    cluster.delete_node_data(node_name)
    (cluster.directory / "logs" / f"{node_name}.log").write_text("")


def prepare_load(start_cluster) -> tuple[Cluster, str]:
    """Returns a cluster whose page server is stopped and empty, and the name of the second file of `customers`."""
    settings = {"settings.max_resident_table_rows": 0}
    cluster: Cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY, balance int); CREATE TABLE notes (id int PRIMARY KEY)")
    file_names: list[str] = []
    for first_id in (0, HALF_ROW_COUNT):
        cluster.query(INSERT_ROWS.format(first_id, first_id + HALF_ROW_COUNT - 1))
        cluster.tier()
        file_names += {Path(file["path"]).name for file in list_files(cluster, "--table", "customers")} - {*file_names}
    _, second_file_name = file_names
    cluster.stop()
    cluster.start({"settings.resident_tables": ["customers"]})
    erase_page_server(cluster, PAGE_SERVER)
    return cluster, second_file_name


def test_load_resumes_on_newer_manifest(start_cluster) -> None:
    cluster, file_name = prepare_load(start_cluster)
    with damage_file(cluster, file_name):
        cluster.restart_node(PAGE_SERVER)
        wait_until(lambda: find_interrupted_lsn(cluster), "the interruption")
        cluster.query("UPDATE customers SET balance = 1 WHERE id = 1; DELETE FROM customers WHERE id = 2")
        previous_lsn = cluster.get_commit_lsn()
        cluster.query("INSERT INTO customers VALUES (-1, 3), (20000, 4)")
        cluster.tier()
        wait_until(lambda: find_interrupted_lsn(cluster) > previous_lsn, "an attempt on a newer manifest")
    min_lsn, lsn = wait_until(lambda: re.search(LOAD_PATTERN, cluster.read_log(PAGE_SERVER)), "the load").groups()
    assert int(min_lsn) < int(lsn)

    cluster.set_object_store_faults({"rules": [{"action": "fail"}]})
    expected_rows = dict.fromkeys(range(2 * HALF_ROW_COUNT), 0) | {-1: 3, 1: 1, 20000: 4}
    del expected_rows[2]
    assert cluster.query("SELECT id, balance FROM customers ORDER BY id") == sorted(expected_rows.items())
    cluster.set_object_store_faults({})


def test_purge_discards_interrupted_load(start_cluster) -> None:
    cluster, file_name = prepare_load(start_cluster)
    with damage_file(cluster, file_name):
        cluster.restart_node(PAGE_SERVER)
        interrupted_lsn = wait_until(lambda: find_interrupted_lsn(cluster), "the interruption")
        cluster.run_command("purge", "--timeout=120", "notes")
    min_lsn, _ = wait_until(lambda: re.search(LOAD_PATTERN, cluster.read_log(PAGE_SERVER)), "the load").groups()
    assert int(min_lsn) > interrupted_lsn


def test_failing_load_is_replaced_by_a_transfer(start_cluster) -> None:
    settings = {"settings.resident_tables": ["orders"], "settings.max_resident_table_rows": 0}
    cluster: Cluster = start_cluster(settings, **SMALL_TOPOLOGY)
    # A table of up to 4 MiB is never transferred.
    orders = ColdOrders(cluster, row_count=20_000, note_bytes=256)
    cluster.kill_node("compactor-0")
    [file_name] = [Path(file["path"]).name for file in orders.list_data_files()]
    _, source_name = node_names = cluster.get_node_names("pageserver")

    def get_resident_bytes() -> float:
        return cluster.get_metrics(source_name).get("waterline_pageserver_resident_bytes", 0)

    copy_bytes = wait_until(lambda: (byte_count := get_resident_bytes()) > 20_000 * 256 and byte_count, "a copy")
    for node_name in node_names:
        erase_page_server(cluster, node_name)
    with damage_file(cluster, file_name):
        cluster.restart_node(*node_names)
        wait_until(lambda: find_interrupted_lsn(cluster), "the interruption")
        cluster.pause_node(PAGE_SERVER)
    wait_until(lambda: get_resident_bytes() > 0.999 * copy_bytes, "a copy of all shards on the other server")
    with damage_file(cluster, file_name):
        cluster.resume_node(PAGE_SERVER)
        wait_until(lambda: "loaded a resident table from other" in cluster.read_log(PAGE_SERVER), "the transfer")
