"""Writes the archive of a restored cluster, with the former disk of log-2 as `old-disk`.

WATERLINE_BINARY=RELEASE/bin/waterline PYTHONPATH=tests .tools/python/bin/python -m upgrade.restored_cluster SUFFIX

SUFFIX is `restored` for a restore in place, or `copied` for `restore --from`.
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, wait_until
from upgrade.__main__ import force_log_checkpoint
from upgrade.history import PIN_NAME, get_archive_path


def remove_disks(cluster: Cluster) -> None:
    # The old disk gets a higher term than the restored log will have.
    for _ in range(8):
        cluster.run_command("hand-over", wait_until(cluster.get_leader, "a log leader"))
    force_log_checkpoint(cluster)
    cluster.stop()
    (cluster.directory / "log-2").rename(cluster.directory / "old-disk")
    for node_name in set(cluster.get_node_names()) - {"object-store", "log-2"}:
        cluster.delete_node_data(node_name)


def restore_in_place(cluster: Cluster) -> None:
    remove_disks(cluster)
    cluster.run_command("restore")
    cluster.start()


def restore_into_prefix(cluster: Cluster) -> None:
    """Restores a pin into another prefix, and commits order 2 above the watermark."""
    cluster.run_command("pin create", PIN_NAME)
    remove_disks(cluster)
    source_path = shutil.copy(cluster.config_path, cluster.directory / "source.toml")
    cluster.replace_config(
        cluster.config_path.read_text().replace("[object_store]\n", '[object_store]\nprefix = "restored"\n')
    )
    cluster.restart_node("object-store")
    cluster.run_command("restore", "--from", source_path, "--pin", PIN_NAME)
    cluster.start()
    cluster.tier()
    cluster.kill_node("transcoder-0")
    cluster.query("INSERT INTO orders VALUES (2)")


suffix = sys.argv[1]
restore_cluster = {"restored": restore_in_place, "copied": restore_into_prefix}[suffix]
with tempfile.TemporaryDirectory() as name:
    with Cluster.create(Path(name), {"log.disk_budget": "64MiB"}) as cluster:
        cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        restore_cluster(cluster)
    with tarfile.open(get_archive_path(2, f"-{suffix}"), "w:xz") as archive:
        for entry in ["cluster.toml", "old-disk", *cluster.get_node_names("log", "object-store")]:
            archive.add(cluster.directory / entry, entry)
