"""DROP ... CASCADE must also lock the indirect temporary dependents on another compute node."""

import uuid

from harness import Cluster
from harness.sessions import open_sessions


def check_detached_table(cluster: Cluster, compute_index: int, has_drop_owned: bool) -> None:
    role = f"guest_{uuid.uuid4().hex}"
    with open_sessions(cluster, 0, compute_index) as (administrator, table_session):
        administrator.run_checked(f"CREATE ROLE {role}; CREATE TABLE orders (id int)")
        table_session.run_checked(
            "CREATE TEMP TABLE imports () INHERITS (orders); CREATE TEMP TABLE batches () INHERITS (imports);"
            "CREATE TEMP TABLE staging () INHERITS (batches); INSERT INTO staging VALUES (7);"
            f"CREATE TEMP TABLE notes (id int); GRANT SELECT ON notes TO {role}; SET lock_timeout = '1s'"
        )
        administrator.run_checked("BEGIN; DROP TABLE orders CASCADE")
        result = table_session.run("ALTER TABLE staging NO INHERIT batches")
        if has_drop_owned:
            administrator.run_checked(f"DROP OWNED BY {role}")
        administrator.run_checked("COMMIT")
        # Either the drop has locked the table, or the table has committed its detach and remains.
        assert (result, table_session.run("TABLE staging")) in [("55P03", "42P01"), ("ALTER TABLE", "7")]


def test_detached_table_on_other_node(shared_cluster: Cluster):
    check_detached_table(shared_cluster, 1, has_drop_owned=True)


def test_detached_table_without_drop_owned_control(shared_cluster: Cluster):
    check_detached_table(shared_cluster, 1, has_drop_owned=False)


def test_detached_table_on_same_node_control(shared_cluster: Cluster):
    check_detached_table(shared_cluster, 0, has_drop_owned=True)


def check_reader_waits(cluster: Cluster, compute_index: int) -> None:
    with open_sessions(cluster, 0, compute_index) as (administrator, table_session):
        administrator.run_checked("CREATE TYPE status AS ENUM ('new')")
        table_session.run_checked(
            "CREATE DOMAIN pg_temp.known_status AS status; CREATE TEMP TABLE staging (state pg_temp.known_status);"
            "SET lock_timeout = '1s'"
        )
        administrator.run_checked("BEGIN; DROP TYPE status CASCADE")
        assert table_session.run("SELECT count(state) FROM staging") == "55P03"


def test_reader_on_other_node(shared_cluster: Cluster):
    check_reader_waits(shared_cluster, 1)


def test_reader_on_same_node_control(shared_cluster: Cluster):
    check_reader_waits(shared_cluster, 0)
