"""REINDEX CONCURRENTLY must select its indexes and check its privilege after its wait for the table's lock."""

import uuid

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

# Maps a name to the holder's statement, the object of REINDEX and PostgreSQL's result.
CASES = {
    "drop_table": ("DROP TABLE orders", "SCHEMA CONCURRENTLY {schema}", "REINDEX"),
    "drop_index": ("DROP INDEX totals", "TABLE CONCURRENTLY orders", "REINDEX"),
    "change_owner": ("ALTER TABLE orders OWNER TO postgres", "TABLE CONCURRENTLY orders", "42501"),
    "rename_index": ("ALTER INDEX totals RENAME TO amounts", "TABLE CONCURRENTLY orders", "REINDEX"),
    "drop_named_table": ("DROP TABLE orders", "TABLE CONCURRENTLY orders", "42P01"),
}


def reindex_behind_change(cluster: Cluster, case: str, ending: str) -> str:
    change, target, _ = CASES[case]
    role = f"role_{uuid.uuid4().hex}"
    with open_sessions(cluster, 0, 0) as (holder, waiter):
        schema = holder.run("SELECT current_schema")
        holder.run_checked(f"CREATE ROLE {role}; ALTER SCHEMA {schema} OWNER TO {role}")
        waiter.run_checked(f"SET ROLE {role}")
        waiter.run_checked("CREATE TABLE orders (id int PRIMARY KEY, total int); CREATE INDEX totals ON orders (total)")
        holder.run_checked(f"BEGIN; {change}")
        future = waiter.start_blocked(f"REINDEX {target.format(schema=schema)}")
        holder.run_checked(ending)
        return get_summary(future)


@pytest.mark.parametrize("case", CASES)
def test_committed_change(shared_cluster: Cluster, case: str) -> None:
    assert reindex_behind_change(shared_cluster, case, "COMMIT") == CASES[case][2]


@pytest.mark.parametrize("case", CASES)
def test_rolled_back_change_control(shared_cluster: Cluster, case: str) -> None:
    assert reindex_behind_change(shared_cluster, case, "ROLLBACK") == "REINDEX"


@pytest.mark.parametrize("target", ["TABLE CONCURRENTLY orders", "INDEX CONCURRENTLY ids", "SCHEMA CONCURRENTLY {}"])
def test_index_becomes_the_primary_key(shared_cluster: Cluster, target: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (holder, waiter):
        holder.run_checked("CREATE TABLE orders AS SELECT 1 AS id; CREATE UNIQUE INDEX ids ON orders (id)")
        schema, index_oid = holder.run("SELECT current_schema, 'ids'::regclass::oid").split(",")
        holder.run_checked("BEGIN; ALTER TABLE orders ADD PRIMARY KEY USING INDEX ids")
        future = waiter.start_blocked(f"REINDEX {target.format(schema)}")
        holder.run_checked("COMMIT")
        assert (get_summary(future), waiter.run("SELECT 'ids'::regclass::oid")) == ("REINDEX", index_oid)
