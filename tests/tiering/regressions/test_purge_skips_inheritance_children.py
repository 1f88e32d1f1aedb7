"""`waterline purge` of a table covers the rows that a DELETE on it removed from its descendants."""

import pyarrow.parquet
import pytest

from harness import Cluster, CommandError
from harness.history import SMALL_TOPOLOGY, list_files

PARENT_NAME = "users' \\ list"


def read_stored_emails(cluster: Cluster, table: str) -> list[str]:
    """Returns the values in the current data files of `table`, those of deleted rows included."""
    values = []
    for file in list_files(cluster, "--table", table):
        if file["kind"] in ("data", "rewrites"):
            [path] = cluster.list_objects(file["path"])
            values += pyarrow.parquet.read_table(path)["email"].to_pylist()
    return values


def test_descendants_are_purged(start_cluster) -> None:
    cluster: Cluster = start_cluster(**SMALL_TOPOLOGY)
    cluster.query(f"""CREATE TABLE "{PARENT_NAME}" (id int, email text); CREATE SCHEMA archive;
        CREATE TABLE child () INHERITS ("{PARENT_NAME}"); CREATE TABLE archive.grandchild () INHERITS (child)""")
    for table in ("child", "archive.grandchild"):
        cluster.query(f"INSERT INTO {table} SELECT id, id || '@example.com' FROM generate_series(1, 1000) id")
    cluster.tier()
    assert cluster.query(f'DELETE FROM "{PARENT_NAME}" WHERE id = 7 RETURNING email') == [("7@example.com",)] * 2
    cluster.tier()
    cluster.run_command("purge", PARENT_NAME)
    for table in ("child", "archive.grandchild"):
        emails = read_stored_emails(cluster, table)
        assert (emails.count("7@example.com"), emails.count("8@example.com")) == (0, 1)

    cluster.kill_node(*cluster.get_node_names("compute"))
    with pytest.raises(CommandError, match="only a running compute node can list the table's inheritance children"):
        cluster.run_command("purge", PARENT_NAME)
    cluster.run_command("purge", "archive.grandchild")
