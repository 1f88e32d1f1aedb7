"""`waterline verify` fails for a backup that cannot be restored."""

import subprocess
from pathlib import Path

from harness import Cluster, CommandError, reserve_ports, wait_until

HANG_MANIFESTS = {"rules": [{"action": "hang", "methods": ["PUT"], "key_contains": "manifest"}]}


def is_successful(cluster: Cluster, command: str, *arguments: object) -> bool:
    try:
        print(cluster.run_command(command, *arguments))
    except CommandError as error:
        print(error)
        return False
    return True


def check_verified_backup_restores(source: Cluster, directory: Path, is_interrupted: bool) -> None:
    source.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 1000)")
    source.tier()
    backup, restored = Cluster(directory / "backup"), Cluster(directory / "restored")
    with reserve_ports() as base_port:
        backup.run_local("create", f"--base-port={base_port}")
        restored.run_local("create", f"--base-port={base_port + 50}")
        try:
            backup.restart_node("object-store")
            backup.set_object_store_faults(HANG_MANIFESTS if is_interrupted else {})
            command = [backup.binary, "restore", "--dir", backup.directory, "--from", source.config_path]
            with subprocess.Popen(command) as process:
                if is_interrupted:
                    wait_until(lambda: backup.list_objects("*.parquet"), "a copied file")
                    process.kill()
            backup.set_object_store_faults({})
            is_verified = is_successful(backup, "verify", "--quick")
            assert is_verified == is_successful(restored, "restore", "--from", backup.config_path)
        finally:
            backup.stop()
            restored.stop()


def test_verify_fails_for_an_interrupted_backup(cluster, tmp_path):
    check_verified_backup_restores(cluster, tmp_path, is_interrupted=True)


def test_complete_backup_control(cluster, tmp_path):
    check_verified_backup_restores(cluster, tmp_path, is_interrupted=False)
