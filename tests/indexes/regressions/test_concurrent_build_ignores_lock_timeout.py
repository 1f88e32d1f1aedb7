"""`lock_timeout` must end a concurrent index build's wait for a writer."""

from concurrent.futures import wait

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """CREATE TABLE products (id int PRIMARY KEY, price int);
    INSERT INTO products SELECT id, id FROM generate_series(1, 1500) AS id;
    CREATE FUNCTION wait_at_first_row(price int) RETURNS int IMMUTABLE LANGUAGE plpgsql SET lock_timeout = 0 AS
        'BEGIN IF price = 1 THEN PERFORM pg_advisory_xact_lock(1500); END IF; RETURN price; END';
    SELECT pg_advisory_lock(1500)"""


def build_index_beside_writer(cluster: Cluster, is_committed: bool) -> str:
    with open_sessions(cluster, 0, 0) as (migration, writer):
        writer.run_checked(SCHEMA)
        migration.run_checked("SET lock_timeout = '2s'")
        build = migration.start_blocked("CREATE INDEX CONCURRENTLY ON products (wait_at_first_row(price))")
        writer.run_checked("BEGIN; UPDATE products SET price = 9000 WHERE id = 1500")
        if is_committed:
            writer.run_checked("COMMIT")
        writer.run_checked("SELECT pg_advisory_unlock(1500)")
        wait([build], timeout=8)
        writer.run_checked("COMMIT")
        return get_summary(build)


def test_open_writer(shared_cluster: Cluster) -> None:
    assert build_index_beside_writer(shared_cluster, is_committed=False) == "55P03"


def test_committed_writer_control(shared_cluster: Cluster) -> None:
    assert build_index_beside_writer(shared_cluster, is_committed=True) == "CREATE INDEX"
