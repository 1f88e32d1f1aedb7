"""A role without SET on `waterline.read_lsn` cannot read a past position through SET TRANSACTION SNAPSHOT."""

import psycopg
import pytest

from harness import Cluster


def read_with_imported_snapshot(cluster: Cluster, is_position_edited: bool) -> list[tuple[str]]:
    cluster.query("CREATE TABLE staff (id int PRIMARY KEY, note text); INSERT INTO staff VALUES (1, 'confidential')")
    past_lsn = cluster.get_current_lsn()
    cluster.query("UPDATE staff SET note = 'redacted'")
    cluster.query("CREATE ROLE clerk LOGIN PASSWORD 'clerk-password'; GRANT SELECT ON staff TO clerk")
    login = {"user": "clerk", "password": "clerk-password"}
    with cluster.connect_postgres(**login) as exporter, cluster.connect_postgres(**login) as importer:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            importer.execute(f"SET waterline.read_lsn = {past_lsn}")
        exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        ((identifier,),) = exporter.execute("SELECT pg_export_snapshot()")
        if is_position_edited:
            identifier = f"{identifier.partition('@')[0]}@{past_lsn}"
        importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        try:
            importer.execute(f"SET TRANSACTION SNAPSHOT '{identifier}'")
        except psycopg.Error:
            assert is_position_edited
            return []
        return importer.execute("SELECT note FROM staff").fetchall()


@pytest.mark.xfail(reason="known issue", strict=True)
def test_edited_snapshot_identifier_does_not_read_the_past(start_cluster):
    assert read_with_imported_snapshot(start_cluster(computes=1), is_position_edited=True) in ([], [("redacted",)])


def test_unchanged_snapshot_identifier_control(start_cluster):
    assert read_with_imported_snapshot(start_cluster(computes=1), is_position_edited=False) == [("redacted",)]
