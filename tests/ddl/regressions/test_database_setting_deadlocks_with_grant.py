"""ALTER DATABASE SET does not change `pg_database`, so it must neither block a GRANT nor deadlock with one."""

from concurrent.futures import wait

from harness import Cluster
from harness.sessions import get_summary, open_sessions


def check_transactions_commit(cluster: Cluster, statement: str) -> None:
    with open_sessions(cluster, 0, 1) as (first, second):
        first.run_checked("CREATE TABLE versions (id int PRIMARY KEY, name text); INSERT INTO versions VALUES (1)")
        first.run_checked(f"BEGIN; {statement}")
        second.run_checked("BEGIN; UPDATE versions SET name = 'second'")
        grant = second.start("GRANT CONNECT ON DATABASE postgres TO PUBLIC; COMMIT")
        wait([grant], timeout=2)
        first.run_checked("UPDATE versions SET name = 'first'; COMMIT")
        assert get_summary(grant) != "40P01"


def test_database_setting(shared_cluster: Cluster):
    check_transactions_commit(shared_cluster, "ALTER DATABASE postgres SET work_mem = '5MB'")


def test_role_setting_control(shared_cluster: Cluster):
    check_transactions_commit(shared_cluster, "ALTER ROLE postgres IN DATABASE postgres SET work_mem = '5MB'")
