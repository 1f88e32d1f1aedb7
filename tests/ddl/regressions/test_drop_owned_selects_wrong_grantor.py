"""DROP OWNED must select PostgreSQL's grantor on another node's temporary table, despite an uncommitted membership."""

import uuid

import pytest

from harness import Cluster
from harness.sessions import open_sessions

ROLES = """CREATE ROLE {guest}; CREATE ROLE {clerk}; CREATE ROLE {grantor};
    CREATE ROLE {manager} IN ROLE {clerk}, {grantor}"""
SCHEMA = """CREATE TEMP TABLE staging AS SELECT 7 AS id; GRANT ALL ON staging TO {grantor} WITH GRANT OPTION;
    SET ROLE {grantor}; GRANT SELECT ON staging TO {guest}; RESET ROLE"""
# The privileges of `clerk`, and the expected results of the SELECT and INSERT of `guest` after DROP OWNED.
# PostgreSQL revokes as `grantor`, the inherited role with the most grant options.
CASES = {
    "second_grantee": ("GRANT SELECT ON staging TO {clerk}", ["42501", "42501"]),
    "second_grantor": (
        "GRANT INSERT ON staging TO {clerk} WITH GRANT OPTION; SET ROLE {clerk}; GRANT INSERT ON staging TO {guest}",
        ["42501", "INSERT 0 1"],
    ),
    # PostgreSQL selects a grantor for each column too.
    "column_grantor": (
        "GRANT ALL (id) ON staging TO {clerk} WITH GRANT OPTION; REVOKE INSERT ON staging FROM {grantor};"
        "SET ROLE {clerk}; GRANT INSERT (id) ON staging TO {guest}",
        ["42501", "42501"],
    ),
}


def create_role_names() -> dict[str, str]:
    return {name: f"{name}_{uuid.uuid4().hex}" for name in ("guest", "clerk", "grantor", "manager")}


def check_privileges(cluster: Cluster, case: str, compute_index: int, is_membership_committed: bool) -> None:
    roles = create_role_names()
    grant_sql, expected = CASES[case]
    with open_sessions(cluster, 0, compute_index) as (administrator, table_session):
        administrator.run_checked(ROLES.format(**roles))
        for sql in (SCHEMA, grant_sql, "SET ROLE {guest}; TABLE staging"):
            table_session.run_checked(sql.format(**roles))
        administrator.run_checked("BEGIN; GRANT {guest} TO {manager}".format(**roles))
        if is_membership_committed:
            administrator.run_checked("COMMIT AND CHAIN")
        administrator.run_checked("SET ROLE {manager}; DROP OWNED BY {guest}; COMMIT".format(**roles))
        assert [table_session.run(sql) for sql in ("TABLE staging", "INSERT INTO staging VALUES (8)")] == expected


@pytest.mark.parametrize("case", CASES)
def test_uncommitted_membership(shared_cluster: Cluster, case: str) -> None:
    check_privileges(shared_cluster, case, compute_index=1, is_membership_committed=False)


@pytest.mark.parametrize("case", CASES)
def test_committed_membership_control(shared_cluster: Cluster, case: str) -> None:
    check_privileges(shared_cluster, case, compute_index=1, is_membership_committed=True)


@pytest.mark.parametrize("case", CASES)
def test_same_node_control(shared_cluster: Cluster, case: str) -> None:
    check_privileges(shared_cluster, case, compute_index=0, is_membership_committed=False)


@pytest.mark.parametrize("compute_index", [0, 1])
def test_uncommitted_revocation_of_membership(shared_cluster: Cluster, compute_index: int) -> None:
    roles = create_role_names()
    with open_sessions(shared_cluster, 0, compute_index) as (administrator, table_session):
        administrator.run_checked((ROLES + "; GRANT {guest} TO {manager}").format(**roles))
        for sql in (SCHEMA, CASES["second_grantor"][0], "SET ROLE {guest}"):
            table_session.run_checked(sql.format(**roles))
        sql = "BEGIN; REVOKE {grantor} FROM {manager}; SET ROLE {manager}; DROP OWNED BY {guest}; COMMIT"
        administrator.run_checked(sql.format(**roles))
        assert [table_session.run(sql) for sql in ("TABLE staging", "INSERT INTO staging VALUES (8)")] == ["7", "42501"]
        sql = "SELECT count(*) FROM pg_auth_members WHERE member = '{manager}'::regrole"
        assert table_session.run(sql.format(**roles)) == "2"
