"""A compute node does not delete a PostgreSQL data directory that it did not create."""

from contextlib import suppress
from pathlib import Path

import pytest

from harness import POSTGRES_BIN_DIRECTORY, CommandError
from harness.cluster import run_process
from harness.stock_postgres import INITDB_OPTIONS, get_command_prefix


def check_database_survives(start_cluster, volume_directory: Path, name: str) -> None:
    stock_directory = volume_directory / name
    stock_directory.mkdir()
    prefix = get_command_prefix(str(stock_directory))
    run_process(*prefix, POSTGRES_BIN_DIRECTORY / "initdb", *INITDB_OPTIONS, stock_directory)
    control_file = (stock_directory / "global/pg_control").read_bytes()
    with suppress(CommandError):
        start_cluster({"compute-0.data_directory": str(volume_directory)})
    is_unchanged = (stock_directory / "global/pg_control").read_bytes() == control_file
    assert is_unchanged, f"{stock_directory} was deleted and initialized again"


def test_database_in_a_directory_named_postgres(start_cluster, tmp_path):
    check_database_survives(start_cluster, tmp_path, "postgres")


@pytest.mark.parametrize(("role", "name"), [("query", "spill"), ("object-store", "staging")])
def test_other_roles_keep_foreign_files(cluster, role: str, name: str):
    [node_name] = cluster.get_node_names(role)
    path = cluster.config_path.parent / cluster.get_node_config(node_name)["data_directory"] / name / "orders.csv"
    path.write_text("1")
    cluster.restart_node(node_name)
    assert path.read_text() == "1"


def test_database_under_another_name_control(start_cluster, tmp_path):
    check_database_survives(start_cluster, tmp_path, "postgresql")
