"""`waterline load` stores rows that the policies of a table with FORCE ROW LEVEL SECURITY allow."""

from pathlib import Path

import pytest

from harness import Cluster, CommandError

SCHEMA = """
CREATE ROLE {name}; CREATE SCHEMA {name} AUTHORIZATION {name}; SET ROLE {name};
CREATE TABLE prices (id int PRIMARY KEY, is_current boolean);
ALTER TABLE prices ENABLE ROW LEVEL SECURITY, {mode} ROW LEVEL SECURITY;
CREATE POLICY current_prices ON prices USING (is_current)"""


def check_load(cluster: Cluster, directory: Path, name: str, mode: str) -> None:
    cluster.query(SCHEMA.format(name=name, mode=mode))
    (directory / "prices.csv").write_text("1,true\n2,true\n")
    cluster.run_command("load", f"{name}.prices", directory / "prices.csv")
    assert cluster.query(f"TABLE {name}.prices ORDER BY id") == [(1, True), (2, True)]


@pytest.mark.xfail(
    strict=False,
    raises=CommandError,
    reason="other: `waterline load` refuses every file for a table with FORCE ROW LEVEL SECURITY whose owner is "
    "subject to row security, even if the policies allow all of its rows.",
)
def test_allowed_rows_are_loaded(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_load(shared_cluster, tmp_path, "forced_owner", "FORCE")


def test_unforced_row_security_control(shared_cluster: Cluster, tmp_path: Path) -> None:
    check_load(shared_cluster, tmp_path, "exempt_owner", "NO FORCE")
