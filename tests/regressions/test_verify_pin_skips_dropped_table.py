"""`waterline verify --pin` reads the tables of the pin's position."""

import json

import pytest

from harness import Cluster, CommandError


def check_verify_names_damaged_file(cluster: Cluster, later_sql: str) -> None:
    cluster.query("CREATE TABLE orders AS SELECT i AS id, md5(i::text) AS note FROM generate_series(1, 5000) AS i")
    cluster.tier()
    # Puts the position and the later statement into one fold, as for any two commits within 3 s.
    cluster.kill_node("transcoder-0")
    cluster.query("INSERT INTO orders VALUES (0)")
    pinned_lsn = cluster.get_current_lsn()
    cluster.query(later_sql)
    cluster.restart_node("transcoder-0")
    cluster.run_command("pin create", "before_mistake", "--at-lsn", pinned_lsn)
    files = json.loads(cluster.run_command("files", "--json", "--table=orders", "--pin=before_mistake"))["files"]
    [path] = cluster.list_objects(max(files, key=lambda file: file["row_count"])["path"].rsplit("/", 1)[1])
    content = bytearray(path.read_bytes())
    content[100:5000] = bytes(4900)
    path.write_bytes(content)
    with pytest.raises(Exception, match=path.name):
        cluster.query("SELECT max(note), max(id) FROM orders", "query-server", at_lsn=pinned_lsn)
    with pytest.raises(CommandError, match=path.name):
        cluster.run_command("verify", "--pin=before_mistake")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_verify_reads_a_table_that_was_dropped_after_the_pin(start_cluster):
    check_verify_names_damaged_file(start_cluster(computes=1), "DROP TABLE orders")


def test_verify_reads_a_table_that_was_not_dropped_control(start_cluster):
    check_verify_names_damaged_file(start_cluster(computes=1), "INSERT INTO orders VALUES (-1)")
