"""The load of a resident table resumes behind its last key, on a newer manifest, and has the changes in between."""

import re
from pathlib import Path

from harness import Cluster, wait_until
from harness.history import list_files

HALF_ROW_COUNT = 5000
PAGE_SERVER = "pageserver-0"
INSERT_ROWS = "INSERT INTO customers SELECT id, 0 FROM generate_series({}, {}) id"


def list_interrupted_lsns(cluster: Cluster) -> set[str]:
    return set(re.findall(r"was interrupted .*lsn=(\d+)", cluster.read_log(PAGE_SERVER)))


def test_load_resumes_on_newer_manifest(start_cluster) -> None:
    settings = {"settings.max_resident_table_rows": 0}
    cluster: Cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY, balance int)")
    file_names: list[str] = []
    for first_id in (0, HALF_ROW_COUNT):
        cluster.query(INSERT_ROWS.format(first_id, first_id + HALF_ROW_COUNT - 1))
        cluster.tier()
        file_names += {Path(file["path"]).name for file in list_files(cluster, "--table", "customers")} - {*file_names}
    _, second_file_name = file_names
    cluster.stop()
    cluster.start({"settings.resident_tables": ["customers"]})
    cluster.kill_node(PAGE_SERVER)
    cluster.delete_node_data(PAGE_SERVER)
    (cluster.directory / "logs" / f"{PAGE_SERVER}.log").write_text("")
    cluster.set_object_store_faults({"rules": [{"action": "fail", "key_contains": second_file_name}]})
    cluster.restart_node(PAGE_SERVER)
    wait_until(lambda: list_interrupted_lsns(cluster), "the interruption")

    cluster.query("UPDATE customers SET balance = 1 WHERE id = 1; DELETE FROM customers WHERE id = 2")
    cluster.query("INSERT INTO customers VALUES (-1, 3), (20000, 4)")
    old_lsns = list_interrupted_lsns(cluster)
    cluster.tier()
    wait_until(lambda: list_interrupted_lsns(cluster) - old_lsns, "an attempt on a newer manifest")
    cluster.set_object_store_faults({})
    pattern = r"loaded a resident table .*min_lsn=(\d+) lsn=(\d+)"
    min_lsn, lsn = wait_until(lambda: re.search(pattern, cluster.read_log(PAGE_SERVER)), "the load").groups()
    assert int(min_lsn) < int(lsn)

    cluster.set_object_store_faults({"rules": [{"action": "fail"}]})
    expected_rows = dict.fromkeys(range(2 * HALF_ROW_COUNT), 0) | {-1: 3, 1: 1, 20000: 4}
    del expected_rows[2]
    assert cluster.query("SELECT id, balance FROM customers ORDER BY id") == sorted(expected_rows.items())
    cluster.set_object_store_faults({})
