"""Writes an archive that `test_upgrade.py` opens.

WATERLINE_BINARY=RELEASE/bin/waterline PYTHONPATH=tests .tools/python/bin/python -m upgrade FORMAT_VERSION
"""

import random
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, wait_until
from harness.ports import reserve_ports
from upgrade.history import (
    AFTER_PIN,
    BACKUP_DIRECTORY,
    BEFORE_PIN,
    PIN_NAME,
    SECOND_DATABASE,
    UNFOLDED,
    get_archive_path,
)


def force_log_checkpoint(cluster: Cluster) -> None:
    """Makes the log truncate, with commits that compress only against each other, for a small archive."""
    value = random.Random(1).randbytes(8000)
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE filler AS SELECT ''::bytea AS value")
        for _ in range(1800):
            connection.execute("UPDATE filler SET value = %s", [value])
        connection.execute("DROP TABLE filler")
    cluster.tier()
    paths = list(cluster.directory.glob("log-*/checkpoint.*"))
    wait_until(lambda: sum(path.stat().st_size > 0 for path in paths) >= 3, "checkpoints of the log")


def write_history(cluster: Cluster) -> None:
    cluster.query("CREATE DATABASE second")
    cluster.run_psql("-c", SECOND_DATABASE, database="second")
    for script in BEFORE_PIN:
        cluster.query(script)
        cluster.tier()
    force_log_checkpoint(cluster)
    # Enough folds for compactions of both kinds and a checkpoint of the manifest.
    for order_id in range(105, 170):
        cluster.query(f"UPDATE orders SET total = total WHERE id = {order_id}")
        cluster.tier()
    cluster.run_command("tier", "--compact")
    cluster.run_command("pin create", PIN_NAME)
    for script in AFTER_PIN:
        cluster.query(script)
    cluster.tier()
    cluster.kill_node("transcoder-0")
    for script in UNFOLDED:
        cluster.query(script)


def write_backup(source: Cluster) -> Cluster:
    backup = Cluster(source.directory / BACKUP_DIRECTORY)
    with reserve_ports() as base_port:
        backup.run_local("create", f"--base-port={base_port}")
        try:
            backup.run_command("restore", "--from", source.config_path, "--pin", PIN_NAME)
        finally:
            backup.stop()
    return backup


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with Cluster.create(directory, {"log.disk_budget": "64MiB"}) as cluster:
            write_history(cluster)
            backup = write_backup(cluster)
        with tarfile.open(get_archive_path(int(sys.argv[1])), "w:xz") as archive:
            for member, roles in [(cluster, ["log", "pageserver", "object-store"]), (backup, ["log", "object-store"])]:
                for entry in ["cluster.toml", *member.get_node_names(*roles)]:
                    path = member.directory / entry
                    archive.add(path, path.relative_to(directory))


if __name__ == "__main__":
    main()
