"""After an upgrade from a0916a8, analytics and `verify` agree with PostgreSQL on DDL that was interrupted before."""

import duckdb
import pytest

from harness import ENGINES, Cluster
from upgrade.archive import extract_archive
from upgrade.interrupted_ddl import write_history


def check_descriptors(cluster: Cluster) -> None:
    cluster.tier()
    results = {engine: cluster.query("SELECT id FROM orders ORDER BY id", engine) for engine in ENGINES}
    assert results == {engine: [(101,)] for engine in ENGINES}
    with pytest.raises(duckdb.CatalogException):
        cluster.query("SELECT * FROM codes", "duckdb")
    cluster.run_command("verify")


def test_interruptions_before_upgrade():
    with extract_archive(2, "-interrupted-ddl") as directory, Cluster.create(directory) as cluster:
        check_descriptors(cluster)


def test_interruptions_without_upgrade_control(cluster: Cluster):
    write_history(cluster)
    check_descriptors(cluster)
