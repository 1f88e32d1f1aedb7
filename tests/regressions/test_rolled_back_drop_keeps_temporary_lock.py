"""ROLLBACK TO must release the locks that a statement took on the temporary tables of another compute node."""

import uuid

import pytest

from harness import Cluster
from harness.sessions import open_sessions

STATEMENTS = ["DROP OWNED BY {role}", "REASSIGN OWNED BY {role} TO postgres", "DROP TYPE status CASCADE"]


def read_after_rollback(cluster: Cluster, compute_index: int, statement: str) -> None:
    role = f"clerk_{uuid.uuid4().hex}"
    with open_sessions(cluster, 0, compute_index) as (administrator, table_session):
        administrator.run_checked(f"CREATE ROLE {role}; CREATE TYPE status AS ENUM ('new')")
        table_session.run_checked(f"CREATE TEMP TABLE staging (state status); ALTER TABLE staging OWNER TO {role}")
        administrator.run_checked(f"BEGIN; SAVEPOINT attempt; {statement.format(role=role)}")
        administrator.run_checked("ROLLBACK TO attempt")
        table_session.run_checked("SET lock_timeout = '5s'")
        assert table_session.run("SELECT count(*) FROM staging") == "0"


@pytest.mark.parametrize("statement", STATEMENTS)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_table_on_other_node(shared_cluster: Cluster, statement: str):
    read_after_rollback(shared_cluster, 1, statement)


@pytest.mark.parametrize("statement", STATEMENTS)
def test_table_on_same_node_control(shared_cluster: Cluster, statement: str):
    read_after_rollback(shared_cluster, 0, statement)
