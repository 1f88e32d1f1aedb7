"""CREATE TABLE AS under `waterline.read_lsn` must copy that position's rows, also from a locked table."""

from harness import Cluster
from harness.engines import Row

OLD_ROWS = [(1, 10), (2, 20)]


def copy_old_rows(cluster: Cluster, table: str, lock_mode: str) -> list[Row]:
    cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int); INSERT INTO {table} VALUES (1, 10), (2, 20)")
    old_lsn = cluster.get_current_lsn()
    cluster.query(f"DELETE FROM {table} WHERE id = 1; UPDATE {table} SET amount = 0")
    with cluster.connect_postgres(autocommit=False) as connection:
        connection.execute(f"LOCK TABLE {table} IN {lock_mode} MODE")
        connection.execute(f"SET LOCAL waterline.read_lsn = {old_lsn}")
        connection.execute(f"CREATE TEMPORARY TABLE old_rows AS SELECT * FROM {table}")
        return connection.execute("SELECT * FROM old_rows ORDER BY id").fetchall()


def test_copy_of_locked_table_has_old_rows(shared_cluster: Cluster) -> None:
    assert copy_old_rows(shared_cluster, "locked_refunds", "EXCLUSIVE") == OLD_ROWS


def test_weak_lock_control(shared_cluster: Cluster) -> None:
    assert copy_old_rows(shared_cluster, "refunds", "ROW EXCLUSIVE") == OLD_ROWS
