"""DROP OWNED must not wait for the reader of a temporary table on which it only revokes a privilege."""

from harness import Cluster, wait_until
from harness.sessions import get_summary, open_sessions


def drop_privilege(cluster: Cluster, reader_index: int) -> None:
    with cluster.connect_postgres(0) as administrator, cluster.connect_postgres(reader_index) as reader:
        administrator.execute("CREATE ROLE clerk; SET lock_timeout = '5s'")
        reader.execute("CREATE TEMPORARY TABLE drafts (id int); GRANT SELECT ON drafts TO clerk")
        with reader.transaction():
            reader.execute("TABLE drafts")
            administrator.execute("DROP OWNED BY clerk")
        assert reader.execute("SELECT has_table_privilege('clerk', 'drafts', 'SELECT')").fetchall() == [(False,)]


def test_reader_on_another_node(cluster: Cluster) -> None:
    drop_privilege(cluster, 1)


def test_reader_on_the_same_node_control(cluster: Cluster) -> None:
    drop_privilege(cluster, 0)


def test_concurrent_grant_fails_the_commit(cluster: Cluster) -> None:
    with open_sessions(cluster, 0, 1) as (administrator, owner):
        administrator.run_checked("CREATE ROLE clerk")
        owner.run_checked("CREATE TEMPORARY TABLE drafts (id int); GRANT SELECT ON drafts TO clerk")
        owner.run_checked("BEGIN; GRANT INSERT ON drafts TO public")
        drop = administrator.start("DROP OWNED BY clerk")
        wait_until(lambda: drop.done() or administrator.is_blocked(), "the wait for the catalog row")
        owner.run_checked("COMMIT")
        assert get_summary(drop) == "40001"
        administrator.run_checked("DROP OWNED BY clerk")
        assert owner.run("SELECT has_table_privilege('clerk', 'drafts', 'SELECT')") == "f"
