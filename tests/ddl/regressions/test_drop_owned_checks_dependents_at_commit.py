"""DROP OWNED must check the dependents of another compute node's temporary objects as they are at the statement."""

import uuid

import pytest

from harness import Cluster
from harness.sessions import open_sessions

VIEW = "CREATE TEMP VIEW report AS SELECT FROM staging, orders"
POLICY = "ALTER TABLE orders OWNER TO {role}; CREATE POLICY own_rows ON staging TO {role} USING (id IN (TABLE orders))"
# The definition of the dependent object, and each statement of the transaction with its expected result.
CASES = {
    "existing_view": (VIEW, [("DROP OWNED BY {role}", "2BP01")]),
    "caught_error": (
        VIEW,
        [
            ("SAVEPOINT attempt; DROP OWNED BY {role}", "2BP01"),
            ("ROLLBACK TO attempt", "ROLLBACK"),
            ("DROP OWNED BY {role} CASCADE", "DROP OWNED"),
            ("DROP TABLE orders", "DROP TABLE"),
            ("DROP ROLE {role}", "DROP ROLE"),
            ("COMMIT", "COMMIT"),
        ],
    ),
    "dropped_view": (
        VIEW,
        [("DROP TABLE orders CASCADE", "DROP TABLE"), ("DROP OWNED BY {role}", "DROP OWNED"), ("COMMIT", "COMMIT")],
    ),
    "dropped_own_view": (
        VIEW + "; ALTER VIEW report OWNER TO {role}; CREATE TEMP VIEW summary AS TABLE report",
        [("DROP TABLE orders CASCADE", "DROP TABLE"), ("DROP OWNED BY {role}", "DROP OWNED"), ("COMMIT", "COMMIT")],
    ),
    "dropped_policy": (f"ALTER TABLE staging OWNER TO postgres; {POLICY}", [("DROP OWNED BY {role}", "DROP OWNED")]),
}


def check_results(cluster: Cluster, compute_index: int, case: str) -> None:
    role, (definition, steps) = f"clerk_{uuid.uuid4().hex}", CASES[case]
    with open_sessions(cluster, 0, compute_index) as (administrator, table_session):
        administrator.run_checked(f"CREATE ROLE {role}; CREATE TABLE orders (id int)")
        table_session.run_checked(f"CREATE TEMP TABLE staging (id int); ALTER TABLE staging OWNER TO {role}")
        table_session.run_checked(definition.format(role=role))
        administrator.run_checked("BEGIN")
        for statement, expected in steps:
            assert administrator.run(statement.format(role=role)) == expected, statement


@pytest.mark.parametrize("case", CASES)
def test_objects_on_other_node(shared_cluster: Cluster, case: str):
    check_results(shared_cluster, 1, case)


@pytest.mark.parametrize("case", CASES)
def test_objects_on_same_node_control(shared_cluster: Cluster, case: str):
    check_results(shared_cluster, 0, case)


@pytest.mark.parametrize("compute_index", [0, 1])
def test_rolled_back_cascade_keeps_view(shared_cluster: Cluster, compute_index: int):
    role = f"clerk_{uuid.uuid4().hex}"
    with open_sessions(shared_cluster, 0, compute_index) as (administrator, table_session):
        administrator.run_checked(f"CREATE ROLE {role}; CREATE TABLE orders (id int)")
        table_session.run_checked(f"CREATE TEMP TABLE staging (id int); ALTER TABLE staging OWNER TO {role}")
        table_session.run_checked("CREATE TEMP VIEW report AS TABLE orders")
        administrator.run_checked("BEGIN; SAVEPOINT attempt; DROP TABLE orders CASCADE; ROLLBACK TO attempt")
        administrator.run_checked(f"DROP OWNED BY {role}; COMMIT")
        assert table_session.run("SELECT count(*) FROM report") == "0"
        assert table_session.run("TABLE staging") == "42P01"


@pytest.mark.parametrize("compute_index", [0, 1])
def test_only_owner_revokes_grant(shared_cluster: Cluster, compute_index: int):
    guest, owner = f"guest_{uuid.uuid4().hex}", f"owner_{uuid.uuid4().hex}"
    privilege_query = f"SELECT has_table_privilege('{guest}', 'staging', 'SELECT')::int"
    with open_sessions(shared_cluster, 0, compute_index) as (administrator, table_session):
        administrator.run_checked(f"CREATE ROLE {guest}; CREATE ROLE {owner} IN ROLE {guest}")
        table_session.run_checked(
            f"SET ROLE {owner}; CREATE TEMP TABLE staging (id serial); CREATE TYPE pg_temp.status AS ENUM ();"
            f"CREATE FUNCTION pg_temp.get_rank() RETURNS int RETURN 1; GRANT SELECT, UPDATE (id) ON staging TO {guest};"
            f"GRANT ALL ON staging_id_seq TO {guest}; GRANT ALL ON TYPE status TO {guest};"
            f"GRANT ALL ON FUNCTION pg_temp.get_rank TO {guest}"
        )
        administrator.run_checked(f"SET ROLE {guest}; DROP OWNED BY {guest}; RESET ROLE")
        assert table_session.run(privilege_query) == "1"
        assert administrator.run(f"SET ROLE {guest}; DROP OWNED BY {guest}; RESET ROLE; DROP ROLE {guest}") == "2BP01"
        administrator.run_checked(f"SET ROLE {owner}; DROP OWNED BY {guest}; RESET ROLE")
        assert table_session.run(privilege_query) == "0"
        administrator.run_checked(f"DROP ROLE {guest}")
