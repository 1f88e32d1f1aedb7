"""DROP OWNED must not wait for the reader of a temporary table on which it only revokes a privilege."""

import pytest

from harness import Cluster


def drop_privilege(cluster: Cluster, reader_index: int) -> None:
    with cluster.connect_postgres(0) as administrator, cluster.connect_postgres(reader_index) as reader:
        administrator.execute("CREATE ROLE clerk; SET lock_timeout = '5s'")
        reader.execute("CREATE TEMPORARY TABLE drafts (id int); GRANT SELECT ON drafts TO clerk")
        with reader.transaction():
            reader.execute("TABLE drafts")
            administrator.execute("DROP OWNED BY clerk")
        assert reader.execute("SELECT has_table_privilege('clerk', 'drafts', 'SELECT')").fetchall() == [(False,)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_reader_on_another_node(cluster: Cluster) -> None:
    drop_privilege(cluster, 1)


def test_reader_on_the_same_node_control(cluster: Cluster) -> None:
    drop_privilege(cluster, 0)
