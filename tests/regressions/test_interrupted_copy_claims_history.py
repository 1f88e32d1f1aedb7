"""A backup whose `restore --from` was interrupted and repeated refuses the positions that it did not copy."""

import subprocess
import time
from pathlib import Path

import pytest

from harness import Cluster, CommandError, reserve_ports, wait_until

# The third manifest of a copy is the fence that follows its fold.
HANG_FENCE = {"rules": [{"action": "hang", "methods": ["PUT"], "key_contains": f"deltas/{3:020}"}]}


def check_earlier_position(source: Cluster, directory: Path, is_interrupted: bool) -> None:
    source.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 1000)")
    source.tier()
    earlier_lsn = source.get_current_lsn()
    source.query("DELETE FROM orders WHERE id > 500")
    source.tier()
    backup, restored = Cluster(directory / "backup"), Cluster(directory / "restored")
    with reserve_ports() as base_port:
        backup.run_local("create", f"--base-port={base_port}", "--computes=1")
        restored.run_local("create", f"--base-port={base_port + 50}", "--computes=1")
        try:
            if is_interrupted:
                backup.restart_node("object-store")
                backup.set_object_store_faults(HANG_FENCE)
                command = [backup.binary, "restore", "--dir", backup.directory, "--from", source.config_path]
                with subprocess.Popen(command) as process:
                    wait_until(lambda: backup.list_objects(f"{2:020}"), "the fold of the copy")
                    time.sleep(1)
                    process.kill()
                backup.set_object_store_faults({})
            backup.run_command("restore", "--from", source.config_path)
            try:
                print(restored.run_command("restore", "--from", backup.config_path, "--at-lsn", earlier_lsn))
            except CommandError as error:
                assert "snapshot too old" in str(error)
                return
            restored.start()
            assert restored.query("SELECT count(*) FROM orders") == [(1000,)]
        finally:
            backup.stop()
            restored.stop()


@pytest.mark.xfail(reason="known issue", strict=True)
def test_repeated_copy_refuses_earlier_positions(start_cluster, tmp_path):
    check_earlier_position(start_cluster(computes=1), tmp_path, is_interrupted=True)


def test_uninterrupted_copy_control(start_cluster, tmp_path):
    check_earlier_position(start_cluster(computes=1), tmp_path, is_interrupted=False)
