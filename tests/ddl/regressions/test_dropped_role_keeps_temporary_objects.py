"""No temporary object of another compute node may refer to a dropped role after DROP OWNED or REASSIGN OWNED."""

import uuid
from concurrent.futures import wait

import psycopg
import pytest

from harness import Cluster
from harness.sessions import open_sessions
from harness.skipped_node import pause_second_node, run_unless_terminated

COUNT_DANGLING_REFERENCES = """
    SELECT count(*) FROM pg_class
    WHERE relnamespace = pg_my_temp_schema() AND (
        relowner NOT IN (SELECT oid FROM pg_roles)
        OR EXISTS (SELECT FROM aclexplode(relacl) WHERE grantee NOT IN (SELECT oid FROM pg_roles)))"""
# The statements of the session that has the temporary table `staging` of `{clerk}`, and those of the administrator.
CASES = {
    "other_grantor": (
        "GRANT SELECT ON staging TO {manager} WITH GRANT OPTION; SET ROLE {manager};"
        "GRANT SELECT ON staging TO {guest}; RESET ROLE",
        "DROP OWNED BY {guest}; DROP ROLE {guest}",
    ),
    "dependent_view": (
        "GRANT CONNECT ON DATABASE postgres TO {clerk}; CREATE TEMP VIEW report AS TABLE staging;"
        "CREATE TEMP TABLE totals (); ALTER TABLE totals OWNER TO {manager}",
        "CREATE ROLE {successor}; REASSIGN OWNED BY {manager} TO {successor}; DROP OWNED BY {clerk}; DROP ROLE {clerk}",
    ),
    "intermediate_owner": (
        "CREATE TEMP TABLE totals (); ALTER TABLE totals OWNER TO {manager}",
        "CREATE ROLE {successor}; REASSIGN OWNED BY {clerk} TO {successor}; REASSIGN OWNED BY {manager} TO {clerk};"
        "REASSIGN OWNED BY {clerk} TO {successor}; DROP ROLE {manager}, {clerk}",
    ),
}


def create_roles(cluster: Cluster) -> dict[str, str]:
    """Also returns a name for `successor`, which is not created."""
    roles = {name: f"{name}_{uuid.uuid4().hex}" for name in ("clerk", "manager", "guest", "successor")}
    cluster.query("CREATE ROLE {clerk}; CREATE ROLE {manager}; CREATE ROLE {guest}".format(**roles))
    return roles


def check_role_drop(cluster: Cluster, compute_index: int, case: str) -> None:
    roles = create_roles(cluster)
    setup, statements = (sql.format(**roles) for sql in CASES[case])
    with open_sessions(cluster, 0, compute_index) as (administrator, table_session):
        table_session.run_checked(f"CREATE TEMP TABLE staging (id int); ALTER TABLE staging OWNER TO {roles['clerk']}")
        table_session.run_checked(setup)
        # PostgreSQL refuses some of the cases with 2BP01.
        administrator.run(statements)
        assert table_session.run(COUNT_DANGLING_REFERENCES) == "0"


def check_concurrent_role_drop(cluster: Cluster, compute_index: int) -> None:
    roles = create_roles(cluster)
    with open_sessions(cluster, 0, 0, compute_index) as (reassign_session, drop_session, table_session):
        table_session.run_checked(f"CREATE TEMP TABLE staging (id int); ALTER TABLE staging OWNER TO {roles['clerk']}")
        reassign_session.run_checked(f"BEGIN; REASSIGN OWNED BY {roles['clerk']} TO {roles['manager']}")
        drop = drop_session.start(f"DROP ROLE {roles['manager']}")
        wait([drop], 2)
        reassign_session.run(f"DROP ROLE {roles['clerk']}; COMMIT")
        drop.result()
        assert table_session.run(COUNT_DANGLING_REFERENCES) == "0"


@pytest.mark.parametrize("case", CASES)
def test_role_drop(shared_cluster: Cluster, case: str):
    check_role_drop(shared_cluster, 1, case)


@pytest.mark.parametrize("case", CASES)
def test_role_drop_control(shared_cluster: Cluster, case: str):
    check_role_drop(shared_cluster, 0, case)


def test_concurrent_role_drop(shared_cluster: Cluster):
    check_concurrent_role_drop(shared_cluster, 1)


def test_concurrent_role_drop_control(shared_cluster: Cluster):
    check_concurrent_role_drop(shared_cluster, 0)


@pytest.mark.parametrize(
    "statement", ["DROP ROLE {clerk}", "DROP OWNED BY {guest}", "REASSIGN OWNED BY {clerk} TO {manager}"]
)
def test_paused_node_terminates_session(shared_cluster: Cluster, statement: str):
    roles = create_roles(shared_cluster)
    with open_sessions(shared_cluster, 0, 1, 1) as (administrator, table_session, unrelated_session):
        table_session.run_checked(
            "SET ROLE {clerk}; CREATE TEMP TABLE staging (); GRANT SELECT ON staging TO {guest}; RESET ROLE".format(
                **roles
            )
        )
        unrelated_session.run_checked("CREATE TEMP TABLE staging AS SELECT 1")
        with pause_second_node(shared_cluster):
            administrator.run_checked(statement.format(**roles))
        assert run_unless_terminated(table_session, COUNT_DANGLING_REFERENCES) == "57P01"
        assert unrelated_session.run("TABLE staging") == "1"


def test_paused_node_terminates_session_of_other_database(cluster: Cluster):
    cluster.query("CREATE DATABASE reports")
    cluster.query("CREATE ROLE guest")
    with (
        cluster.connect_postgres(1, "reports") as table_session,
        cluster.connect_postgres(1, "reports") as other_session,
    ):
        table_session.execute("CREATE TEMP TABLE staging (); GRANT SELECT ON staging TO guest")
        with pause_second_node(cluster):
            cluster.query("DROP ROLE guest")
        with pytest.raises(psycopg.errors.AdminShutdown):
            table_session.execute(COUNT_DANGLING_REFERENCES)
        assert other_session.execute("SELECT 1").fetchall() == [(1,)]
