"""`waterline verify` on a copy of a bucket must not use a compute node that has not named its bucket."""

import socket
import subprocess

from harness import Cluster
from operations.regressions.test_restored_copy_verified_against_source import FUNCTION, SCHEMA, copy_prefix


def check_backup_with_wrong_index(start_cluster, is_status_delayed: bool) -> None:
    cluster: Cluster = start_cluster({"object_store.prefix": "live"}, computes=1)
    cluster.query(SCHEMA)
    cluster.query(FUNCTION.format(100))
    cluster.run_command("tier", "--compact")
    copy_prefix(cluster, "backup")
    cluster.query("REINDEX INDEX by_band")
    cluster.tier()
    # The log has the number of a manifest before it has that of the next.
    cluster.query("UPDATE orders SET total = 0 WHERE id = 1")
    cluster.tier()
    text = cluster.config_path.read_text().replace('prefix = "live"', 'prefix = "backup"')
    # This listener never answers, like an admin port behind a firewall, or a node that stalls for 1.5 s.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        if is_status_delayed:
            admin_address = cluster.get_node_config("compute-0")["admin_address"]
            text = text.replace(admin_address, f"127.0.0.1:{listener.getsockname()[1]}")
        path = cluster.directory / "backup.toml"
        path.write_text(text)
        path.chmod(0o600)
        result = subprocess.run([cluster.binary, "verify", "--config", path], capture_output=True, text=True)
    assert result.returncode == 3, result.stdout + result.stderr


def test_unanswered_status_request_does_not_pass(start_cluster) -> None:
    check_backup_with_wrong_index(start_cluster, is_status_delayed=True)


def test_answered_status_request_control(start_cluster) -> None:
    check_backup_with_wrong_index(start_cluster, is_status_delayed=False)
