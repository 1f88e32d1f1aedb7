"""INSERT ... ON CONFLICT DO NOTHING does not lock the rows that it skips, also if its locks are escalated."""

from harness import Cluster
from harness.sessions import open_sessions


def import_orders(cluster: Cluster, new_row_count: int) -> None:
    with open_sessions(cluster, 0, 1) as (importer, worker):
        importer.run_checked("CREATE TABLE orders (id int PRIMARY KEY, status text)")
        importer.run_checked(f"INSERT INTO orders SELECT n, 'new' FROM generate_series(1, {new_row_count}, 100) n")
        importer.run_checked("BEGIN")
        importer.run_checked(
            f"INSERT INTO orders SELECT n, 'imported' FROM generate_series(1, {new_row_count}) n ON CONFLICT DO NOTHING"
        )
        worker.run_checked("SET lock_timeout = '3s'")
        unlocked_count = worker.run("SELECT count(*) FROM (SELECT FROM orders FOR UPDATE SKIP LOCKED) AS unlocked")
        outcome = worker.run("UPDATE orders SET status = 'shipped'")
        expected_count = new_row_count // 100
        assert (int(unlocked_count), outcome) == (expected_count, f"UPDATE {expected_count}")


def test_large_import_locks_no_skipped_row(shared_cluster: Cluster) -> None:
    import_orders(shared_cluster, 60_000)


def test_small_import_locks_no_skipped_row_control(shared_cluster: Cluster) -> None:
    import_orders(shared_cluster, 6_000)
