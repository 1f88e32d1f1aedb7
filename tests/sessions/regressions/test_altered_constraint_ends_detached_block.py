"""ALTER CONSTRAINT does not wait for a block that has deleted a referenced row. That block's check stays deferred."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions

SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY);
    CREATE TABLE lines (item_id int CONSTRAINT item_key REFERENCES items INITIALLY DEFERRED);
    INSERT INTO items VALUES (1);
    INSERT INTO lines VALUES (1)"""


@pytest.mark.parametrize("timing", ["NOT DEFERRABLE", "DEFERRABLE INITIALLY IMMEDIATE"])
@pytest.mark.parametrize(("inserted_id", "expected"), [(1, "COMMIT"), (2, "23503")])
def test_check_runs_at_the_commit(shared_cluster: Cluster, timing: str, inserted_id: int, expected: str):
    with open_sessions(shared_cluster, 0, 0) as (block, migration):
        block.run_checked(SCHEMA)
        block.run_checked("BEGIN; DELETE FROM items WHERE id = 1")
        migration.run_checked(f"ALTER TABLE lines ALTER CONSTRAINT item_key {timing}")
        block.run_checked(f"INSERT INTO items VALUES ({inserted_id})")
        assert block.run("COMMIT") == expected
