"""A bucket without free space collects its expired garbage also after the metadata service has restarted."""

import contextlib

from harness.small_store import mount_small_store

# Shortens the test. With the default, the dropped table is due for collection after two hours.
RETENTION_SECONDS = 15
INSERT = """INSERT INTO {} (payload)
    SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 64000) AS i GROUP BY i % 2000"""


def check_recovery(start_cluster, restarted_node_name: str) -> None:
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
        with contextlib.suppress(OSError), (directory / "filler").open("wb", buffering=0) as filler:
            while filler.write(bytes(4096)):
                pass
        cluster.kill_node(restarted_node_name)
        cluster.restart_node(restarted_node_name, is_waiting=False)
        cluster.query(INSERT.format("orders"))
        cluster.run_command("tier", f"--timeout={5 * RETENTION_SECONDS}")
        assert cluster.query("SELECT count(*) FROM orders", "duckdb") == [(2001,)]


def test_tiering_resumes_after_a_restart_of_the_metadata_service(start_cluster):
    check_recovery(start_cluster, "metadata-0")


def test_tiering_resumes_after_a_restart_of_the_transcoder_control(start_cluster):
    check_recovery(start_cluster, "transcoder-0")
