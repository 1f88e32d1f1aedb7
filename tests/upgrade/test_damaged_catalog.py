"""A cluster whose stored catalog format 4 has damaged opens repaired. `damaged_catalog.py` has its history."""

from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster
from upgrade.archive import extract_stopped_cluster
from upgrade.damaged_catalog import ARCHIVE_SUFFIX


@pytest.fixture(scope="module")
def upgraded_cluster() -> Iterator[Cluster]:
    with extract_stopped_cluster(4, ARCHIVE_SUFFIX) as cluster:
        cluster.start()
        yield cluster


def check_foreign_key(cluster: Cluster) -> None:
    for compute_index in range(2):
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            cluster.query("INSERT INTO orders VALUES (3, 98)", compute_index=compute_index)
    # The changelog's check finds the row that was admitted.
    with pytest.raises(psycopg.errors.ForeignKeyViolation, match="99"):
        cluster.query("ALTER TABLE orders ADD FOREIGN KEY (customer_id) REFERENCES customers")


def check_databases(cluster: Cluster) -> None:
    for database in ["shop", "localized"]:
        cluster.run_psql("-c", "INSERT INTO items VALUES (2); CREATE TABLE notes ()", database=database)
        assert cluster.run_psql("-c", "SELECT sum(id) FROM items", database=database, compute_index=1) == "3\n"
    names = [name for (name,) in cluster.query("SELECT datname FROM pg_database ORDER BY 1")]
    assert names == ["localized", "postgres", "shop", "template0", "template1"]


def check_builtin_views(cluster: Cluster) -> None:
    assert cluster.query("TABLE information_schema.applicable_roles") == [(1,)]
    assert ("postgres",) in cluster.query("TABLE information_schema.hidden_roles")


def check_extension_function(cluster: Cluster) -> None:
    """The repair restores the function's definition, and keeps its owner and privileges."""
    query = "SELECT procost, proowner::regrole::text FROM pg_proc WHERE oid = 'waterline.current_lsn'::regproc"
    for compute_index in range(2):
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="current_lsn"):
            cluster.query("SET ROLE app; SELECT waterline.current_lsn()", compute_index=compute_index)
        cluster.query("SET ROLE monitor; SELECT waterline.current_lsn()", compute_index=compute_index)
        assert cluster.query(query, compute_index=compute_index) == [(1, "maintainer")]


def test_catalog_is_repaired(upgraded_cluster: Cluster) -> None:
    check_foreign_key(upgraded_cluster)
    check_databases(upgraded_cluster)
    check_builtin_views(upgraded_cluster)
    check_extension_function(upgraded_cluster)
    assert upgraded_cluster.query("SELECT relfrozenxid::text FROM pg_class WHERE relname = 'order_count'") == [("0",)]
    assert upgraded_cluster.query("SELECT polname FROM pg_policy") == []
    upgraded_cluster.query("DROP ROLE successor")
