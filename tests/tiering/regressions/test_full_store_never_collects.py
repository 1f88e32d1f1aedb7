"""A bucket without free space recovers once its garbage is older than the retention period."""

import contextlib

from harness.small_store import mount_small_store

# Shortens the test. With the default, the dropped table is due for collection after two hours.
RETENTION_SECONDS = 15
INSERT = """INSERT INTO {} (payload)
    SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 64000) AS i GROUP BY i % 2000"""


def check_recovery(start_cluster, is_disk_full: bool) -> None:
    settings = {"settings.retention_seconds": RETENTION_SECONDS, "settings.max_scan_seconds": 1}
    cluster = start_cluster(settings, computes=1)
    with mount_small_store(cluster) as directory:
        for table_name in ("orders", "imports"):
            cluster.query(f"CREATE TABLE {table_name} (id serial PRIMARY KEY, payload text)")
        for _ in range(10):
            cluster.query(INSERT.format("imports"))
        cluster.tier()
        # 10 MB of files become garbage, and the later fold needs 1 MB.
        cluster.query("DROP TABLE imports")
        cluster.tier()
        cluster.query("INSERT INTO orders DEFAULT VALUES")
        cluster.tier()
        if is_disk_full:
            with contextlib.suppress(OSError), (directory / "filler").open("wb", buffering=0) as filler:
                while filler.write(bytes(4096)):
                    pass
        cluster.query(INSERT.format("orders"))
        cluster.run_command("tier", f"--timeout={5 * RETENTION_SECONDS}")
        assert cluster.query("SELECT count(*) FROM orders", "duckdb") == [(2001,)]


def test_tiering_resumes_when_the_garbage_of_a_full_store_expires(start_cluster):
    check_recovery(start_cluster, is_disk_full=True)


def test_tiering_with_free_space_control(start_cluster):
    check_recovery(start_cluster, is_disk_full=False)
