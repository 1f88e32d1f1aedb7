"""`waterline restore --from` without a position restores the source's last watermark, or fails."""

from pathlib import Path

import pytest

from harness import Cluster, CommandError, reserve_ports


def check_second_backup(source: Cluster, directory: Path, has_first_backup: bool) -> None:
    source.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    source.tier()
    backup = Cluster(directory)
    with reserve_ports() as base_port:
        backup.run_local("create", f"--base-port={base_port}", "--computes=1")
        try:
            if has_first_backup:
                backup.run_command("restore", "--from", source.config_path)
                # The command refuses to run again until these directories are empty.
                for node_name in backup.get_node_names("log"):
                    backup.delete_node_data(node_name)
            source.query("INSERT INTO orders VALUES (2)")
            source.tier()
            try:
                backup.run_command("restore", "--from", source.config_path)
            except CommandError as error:
                assert has_first_backup and "already holds a database" in str(error)
                return
            backup.start()
            assert backup.query("SELECT count(*) FROM orders") == [(2,)]
        finally:
            backup.stop()


@pytest.mark.xfail(reason="known issue", strict=True)
def test_second_restore_into_one_bucket_is_current_or_refused(start_cluster, tmp_path):
    check_second_backup(start_cluster(computes=1), tmp_path, has_first_backup=True)


def test_first_restore_control(start_cluster, tmp_path):
    check_second_backup(start_cluster(computes=1), tmp_path, has_first_backup=False)
