"""An uncommitted GRANT or REVOKE must not fail another node's DDL that PostgreSQL commits, or undo it."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions

SCHEMA = """
    CREATE TABLE invoices (id int, total int); INSERT INTO invoices VALUES (1, 10), (2, 20);
    GRANT INSERT ON invoices TO PUBLIC"""
PRIVILEGE_QUERY = """
    SELECT has_table_privilege('public', 'invoices', 'SELECT'), has_table_privilege('public', 'invoices', 'INSERT')"""
# Each change of privileges, with the result of PRIVILEGE_QUERY after it.
PRIVILEGE_CHANGES = {"GRANT SELECT ON invoices TO PUBLIC": "t,t", "REVOKE INSERT ON invoices FROM PUBLIC": "f,f"}
# Each statement, with a query that returns true once it has committed.
STATEMENTS = {
    "CREATE INDEX by_total ON invoices (total)": "SELECT to_regclass('by_total') IS NOT NULL",
    "REINDEX TABLE invoices": "SELECT pg_relation_filenode('by_id') <> 'by_id'::regclass",
    "ANALYZE invoices": "SELECT reltuples = 3 FROM pg_class WHERE oid = 'invoices'::regclass",
    "COMMENT ON TABLE invoices IS 'sent'": "SELECT obj_description('invoices'::regclass) = 'sent'",
    "CREATE STATISTICS ON id, total FROM invoices": (
        "SELECT true FROM pg_statistic_ext WHERE stxrelid = 'invoices'::regclass"
    ),
}


@pytest.mark.parametrize("privilege_change", PRIVILEGE_CHANGES)
@pytest.mark.parametrize("statement", STATEMENTS)
def test_both_commit(shared_cluster: Cluster, privilege_change: str, statement: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (grantor, migrator):
        grantor.run_checked(f"{SCHEMA}; CREATE INDEX by_id ON invoices (id); INSERT INTO invoices VALUES (3, 30)")
        grantor.run_checked(f"BEGIN; {privilege_change}")
        migrator.run_checked(statement)
        grantor.run_checked("COMMIT")
        for session in (grantor, migrator):
            assert session.run(PRIVILEGE_QUERY) == PRIVILEGE_CHANGES[privilege_change]
            assert session.run(STATEMENTS[statement]) == "t"


@pytest.mark.parametrize("last_statement", ["COMMIT", "ROLLBACK TO second_grant; COMMIT", "ROLLBACK"])
def test_first_index_stays_in_use(cluster: Cluster, last_statement: str) -> None:
    """Each GRANT has copied the table's row with `relhasindex` unset. A restarted node reads the stored row."""
    with open_sessions(cluster, 0, 1) as (grantor, migrator):
        grantor.run_checked(SCHEMA)
        insert = (
            f"INSERT INTO {grantor.run('SHOW search_path')}.invoices VALUES (1) ON CONFLICT DO NOTHING RETURNING id"
        )
        grantor.run_checked(
            "BEGIN; GRANT SELECT ON invoices TO PUBLIC; SAVEPOINT second_grant; GRANT UPDATE ON invoices TO PUBLIC"
        )
        migrator.run_checked("CREATE UNIQUE INDEX ON invoices (id)")
        assert grantor.run(insert) == "INSERT 0 0"
        grantor.run_checked(last_statement)
        assert [session.run(insert) for session in (grantor, migrator)] == ["INSERT 0 0"] * 2
    cluster.restart_node("compute-1")
    assert cluster.query(insert, compute_index=1) == []


def test_concurrent_grants_conflict(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked(SCHEMA)
        first.run_checked("BEGIN; GRANT SELECT ON invoices TO PUBLIC")
        assert second.run("REVOKE INSERT ON invoices FROM PUBLIC") == "40001"
        first.run_checked("COMMIT")
        assert [session.run(PRIVILEGE_QUERY) for session in (first, second)] == ["t,t"] * 2
