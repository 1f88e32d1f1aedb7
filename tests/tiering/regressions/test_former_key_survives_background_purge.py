"""After `upgrade finalize`, the periodic purge removes the replaced values of a key that an earlier release dropped."""

import pytest

from harness import Cluster, CommandError
from tiering.regressions.test_former_key_stays_after_purge import drop_key_without_rewrite
from tiering.regressions.test_purge_keeps_old_values import SETTINGS, wait_for_marked_files
from tiering.test_purge import MARKER


def test_dropped_primary_key(start_cluster) -> None:
    cluster: Cluster = start_cluster(SETTINGS, computes=1)
    cluster.query(
        f"""CREATE TABLE customers (email text PRIMARY KEY); INSERT INTO customers VALUES ('{MARKER.decode()}');
        CREATE TABLE visits AS SELECT 1 AS id"""
    )
    drop_key_without_rewrite(cluster, "customers", "customers_pkey")
    wait_for_marked_files(cluster, 1)
    storage_query = "SELECT pg_relation_filenode('visits')"
    storage_id = cluster.query(storage_query)

    cluster.kill_node("compute-0")
    with pytest.raises(CommandError, match=r"dropped primary key(?s:.*)postgres\.public\.customers"):
        cluster.run_command("upgrade finalize")
    cluster.restart_node("compute-0")
    cluster.run_command("upgrade finalize")

    cluster.query("UPDATE customers SET email = ''")
    wait_for_marked_files(cluster, 0)
    assert cluster.query("TABLE customers") == [("",)]
    assert cluster.query(storage_query) == storage_id
