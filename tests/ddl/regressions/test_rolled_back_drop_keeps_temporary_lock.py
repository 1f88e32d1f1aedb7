"""ROLLBACK TO must release the locks that a statement took on the temporary tables of another compute node."""

import uuid

import pytest

from harness import Cluster
from harness.sessions import open_sessions

STATEMENTS = [
    "DROP OWNED BY {role}",
    "REASSIGN OWNED BY {role} TO postgres",
    "DROP TYPE status CASCADE",
    "ALTER TABLE orders RENAME id TO order_id",
]


def read_after_rollback(cluster: Cluster, compute_index: int, statement: str) -> None:
    role = f"clerk_{uuid.uuid4().hex}"
    with open_sessions(cluster, 0, compute_index) as (administrator, table_session):
        administrator.run_checked(f"CREATE ROLE {role}; CREATE TYPE status AS ENUM ('new')")
        administrator.run_checked("CREATE TABLE orders (id int)")
        table_session.run_checked(
            f"CREATE TEMP TABLE staging (state status) INHERITS (orders); ALTER TABLE staging OWNER TO {role}"
        )
        administrator.run_checked(f"BEGIN; SAVEPOINT attempt; {statement.format(role=role)}")
        administrator.run_checked("ROLLBACK TO attempt")
        table_session.run_checked("SET lock_timeout = '5s'")
        assert table_session.run("SELECT count(*) FROM staging") == "0"


@pytest.mark.parametrize("statement", STATEMENTS)
def test_table_on_other_node(shared_cluster: Cluster, statement: str):
    read_after_rollback(shared_cluster, 1, statement)


@pytest.mark.parametrize("statement", STATEMENTS)
def test_table_on_same_node_control(shared_cluster: Cluster, statement: str):
    read_after_rollback(shared_cluster, 0, statement)


@pytest.mark.parametrize("compute_index", [0, 1])
def test_rollback_keeps_earlier_lock(shared_cluster: Cluster, compute_index: int):
    with open_sessions(shared_cluster, 0, compute_index) as (administrator, table_session):
        administrator.run_checked("CREATE TYPE status AS ENUM ('new'); CREATE TYPE priority AS ENUM ('low')")
        table_session.run_checked(
            "CREATE TEMP TABLE staging (state status, rank priority); CREATE TEMP TABLE totals (rank priority);"
            "CREATE FUNCTION pg_temp.get_rank(priority) RETURNS int RETURN 1; SET lock_timeout = '1s'"
        )
        administrator.run_checked("BEGIN; DROP TYPE status CASCADE; SAVEPOINT attempt; DROP TYPE priority CASCADE")
        administrator.run_checked("ROLLBACK TO attempt")
        table_session.run_checked("DROP FUNCTION pg_temp.get_rank")
        table_session.run_checked("BEGIN; TABLE totals")
        assert administrator.run("SET LOCAL lock_timeout = '1s'; DROP TYPE priority CASCADE") == "55P03"
        administrator.run_checked("ROLLBACK TO attempt")
        table_session.run_checked("COMMIT")
        assert table_session.run("SELECT count(*) FROM staging") == "55P03"
        administrator.run_checked("COMMIT")
        assert table_session.run("SELECT count(rank) FROM staging") == "0"
