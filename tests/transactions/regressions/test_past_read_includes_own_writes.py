"""A read under `waterline.read_lsn` must return the committed rows of that position."""

from harness import Cluster


def check_past_read(cluster: Cluster, table: str, is_write_committed: bool) -> None:
    cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int); INSERT INTO {table} VALUES (1, 10), (2, 20)")
    old_lsn = cluster.get_current_lsn()
    cluster.query(f"UPDATE {table} SET id = 3 WHERE id = 1")
    with cluster.connect_postgres(autocommit=is_write_committed) as connection:
        connection.execute(f"UPDATE {table} SET amount = -amount")
        connection.execute(f"SET waterline.read_lsn = {old_lsn}")
        for condition in ("true", "id IN (1, 2, 3)"):
            rows = connection.execute(f"SELECT * FROM {table} WHERE {condition} ORDER BY id").fetchall()
            assert rows == [(1, 10), (2, 20)]
        assert connection.execute(f"SELECT amount FROM {table} WHERE id = 2").fetchall() == [(20,)]
        connection.execute("RESET waterline.read_lsn")
        assert connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() == [(2, -20), (3, -10)]


def test_past_read_after_uncommitted_write(shared_cluster: Cluster) -> None:
    check_past_read(shared_cluster, "uncommitted_refunds", is_write_committed=False)


def test_committed_write_control(shared_cluster: Cluster) -> None:
    check_past_read(shared_cluster, "committed_refunds", is_write_committed=True)
