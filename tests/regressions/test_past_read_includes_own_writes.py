"""A read under `waterline.read_lsn` must return the committed rows of that position, or fail."""

import psycopg
import pytest

from harness import Cluster


def check_past_read(cluster: Cluster, table: str, is_write_committed: bool) -> None:
    cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int); INSERT INTO {table} VALUES (1, 10), (2, 20)")
    old_lsn = cluster.get_current_lsn()
    cluster.query(f"UPDATE {table} SET id = 3 WHERE id = 1")
    with cluster.connect_postgres(autocommit=is_write_committed) as connection:
        connection.execute(f"UPDATE {table} SET amount = -amount")
        try:
            connection.execute(f"SET waterline.read_lsn = {old_lsn}")
            rows = connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall()
        except psycopg.Error as error:
            if error.sqlstate not in ("72000", "0A000", "25001", "25006"):
                raise
        else:
            assert rows == [(1, 10), (2, 20)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_past_read_after_uncommitted_write(shared_cluster: Cluster) -> None:
    check_past_read(shared_cluster, "uncommitted_refunds", is_write_committed=False)


def test_committed_write_control(shared_cluster: Cluster) -> None:
    check_past_read(shared_cluster, "committed_refunds", is_write_committed=True)
