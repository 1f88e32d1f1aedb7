"""Writes the archive of a cluster that was restored in place, with the former disk of log-2 as `old-disk`.

WATERLINE_BINARY=RELEASE/bin/waterline PYTHONPATH=tests .tools/python/bin/python -m upgrade.restored_cluster
"""

import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, wait_until
from upgrade.__main__ import force_log_checkpoint
from upgrade.history import get_archive_path


def restore_cluster(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    # The old disk gets a higher term than the restored log will have.
    for _ in range(8):
        cluster.run_command("hand-over", wait_until(cluster.get_leader, "a log leader"))
    force_log_checkpoint(cluster)
    cluster.stop()
    (cluster.directory / "log-2").rename(cluster.directory / "old-disk")
    for node_name in set(cluster.get_node_names()) - {"object-store", "log-2"}:
        cluster.delete_node_data(node_name)
    cluster.run_command("restore")
    cluster.start()


with tempfile.TemporaryDirectory() as name:
    with Cluster.create(Path(name), {"log.disk_budget": "64MiB"}) as cluster:
        restore_cluster(cluster)
    with tarfile.open(get_archive_path(2, "-restored"), "w:xz") as archive:
        for entry in ["cluster.toml", "old-disk", *cluster.get_node_names("log", "object-store")]:
            archive.add(cluster.directory / entry, entry)
