"""VALIDATE CONSTRAINT must check the current rows or fail, also while `waterline.read_lsn` is set."""

import contextlib

import psycopg
import pytest

from harness import Cluster

CONSTRAINTS = {"check": "CHECK (parent_id > 0)", "foreign_key": "FOREIGN KEY (parent_id) REFERENCES {table}"}


def is_violated_constraint_validated(cluster: Cluster, kind: str, is_reading_past: bool) -> bool:
    table = f"refunds_{kind}_{is_reading_past}"
    with cluster.connect_postgres() as connection:
        connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, parent_id int)")
        connection.execute(f"INSERT INTO {table} VALUES (1, 1)")
        old_lsn = cluster.get_current_lsn()
        connection.execute(f"INSERT INTO {table} VALUES (2, -1)")
        connection.execute(f"ALTER TABLE {table} ADD CONSTRAINT rule {CONSTRAINTS[kind].format(table=table)} NOT VALID")
        if is_reading_past:
            connection.execute(f"SET waterline.read_lsn = {old_lsn}")
        with contextlib.suppress(psycopg.IntegrityError, psycopg.errors.ReadOnlySqlTransaction):
            connection.execute(f"ALTER TABLE {table} VALIDATE CONSTRAINT rule")
    sql = f"SELECT convalidated FROM pg_constraint WHERE conrelid = '{table}'::regclass AND conname = 'rule'"
    return bool(cluster.query(sql)[0][0])


@pytest.mark.parametrize("kind", CONSTRAINTS)
def test_validation_under_read_lsn(shared_cluster: Cluster, kind: str) -> None:
    assert not is_violated_constraint_validated(shared_cluster, kind, is_reading_past=True)


def test_current_position_control(shared_cluster: Cluster) -> None:
    for kind in CONSTRAINTS:
        assert not is_violated_constraint_validated(shared_cluster, kind, is_reading_past=False)
