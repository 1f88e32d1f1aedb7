"""An open snapshot needs the files of its own position, not those that were written and replaced after it."""

import subprocess

from harness import Cluster, wait_until
from harness.undo import SMALL_TOPOLOGY
from operations.test_branches import SETTINGS, replace_and_collect


def test_old_snapshot_keeps_only_its_own_files(start_cluster) -> None:
    cluster: Cluster = start_cluster(SETTINGS | {"settings.retention_seconds": 4}, **SMALL_TOPOLOGY)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 1), (2, 2)")
    with cluster.connect_postgres() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM orders")
        wait_until(lambda: {lease["holder"] for lease in cluster.get_status()["snapshots"]} == {"compute-0"}, "a lease")
        cluster.query("DELETE FROM orders WHERE id = 2")
        replace_and_collect(cluster, cluster)
        assert "held by compute-0" in cluster.run_command("status")
        cluster.tier(evict=True)
        assert reader.execute("SELECT sum(amount) FROM orders").fetchall() == [(3,)]
        assert reader.execute("SELECT amount FROM orders WHERE id = 2").fetchall() == [(2,)]
        # The retention floor has passed the snapshot, but its files still hold the deleted row.
        command = [cluster.binary, "purge", "--dir", cluster.directory, "orders", "--end-history-of-all-tables"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            assert process.stderr and any("a transaction or a scan" in line for line in process.stderr)
            reader.execute("COMMIT")
            process.communicate()
        assert process.returncode == 0
