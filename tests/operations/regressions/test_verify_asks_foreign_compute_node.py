"""`waterline verify` must not judge a backup by the indexes of another cluster that runs at its nodes' addresses."""

from pathlib import Path

import pytest

from harness import Cluster, CommandError
from operations.regressions.test_verify_skips_indexed_values import FUNCTION


def check_backup_with_outdated_index(start_cluster, directory: Path, is_source_running: bool) -> None:
    source = start_cluster({"object_store.prefix": "live"}, computes=1)
    source.query(FUNCTION.format("total"))
    source.query("CREATE TABLE orders AS SELECT 1 AS total; CREATE INDEX by_total ON orders (adjust(total))")
    source.query(FUNCTION.format("total + 1"))
    source.tier()
    source.stop()
    source.restart_node("object-store")
    backup = Cluster(directory, directory / "backup.toml")
    backup.config_path.write_text(source.config_path.read_text().replace('"live"', '"backup"'))
    backup.run_command("restore", "--from", source.config_path, "--log-node", "log-0")
    source.start()
    source.query("REINDEX INDEX by_total")
    if not is_source_running:
        source.kill_node("compute-0")
    with pytest.raises(CommandError, match=r"status [13]:"):
        backup.run_command("verify")


def test_running_source(start_cluster, tmp_path: Path) -> None:
    check_backup_with_outdated_index(start_cluster, tmp_path, is_source_running=True)


def test_stopped_source_control(start_cluster, tmp_path: Path) -> None:
    check_backup_with_outdated_index(start_cluster, tmp_path, is_source_running=False)
