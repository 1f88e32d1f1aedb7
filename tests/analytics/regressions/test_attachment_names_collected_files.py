"""An attachment at a pinned watermark must stay readable after the retention floor has passed that watermark."""

from harness import Cluster, wait_until

SETTINGS = {
    "settings.retention_seconds": 1,
    "settings.max_scan_seconds": 2,
    "settings.fold_interval_ms": 3_600_000,
    "settings.max_staleness_seconds": 1200,
}


def test_attachment_after_compaction_at_a_pin(start_cluster) -> None:
    cluster: Cluster = start_cluster(SETTINGS, computes=1)
    cluster.query("CREATE TABLE numbers AS SELECT generate_series(1, 50) AS value")
    [(storage_id,)] = cluster.query("SELECT pg_relation_filenode('numbers')")
    cluster.tier()

    def list_data_files() -> set[str]:
        return {path.name for path in cluster.list_objects("*.parquet") if f"/{storage_id}/data/" in str(path)}

    def is_collected(file_name: str) -> bool:
        cluster.query("INSERT INTO numbers VALUES (0)")
        cluster.tier()
        return file_name not in list_data_files()

    assert cluster.query("SELECT sum(value) FROM numbers", "duckdb") == [(1275,)]
    folded_files = list_data_files()
    # Compaction stores this default in the files, without a new watermark. The catalog waits for it.
    cluster.pause_node("compactor-0")
    cluster.query("ALTER TABLE numbers ADD weight float8 DEFAULT 'infinity'")
    watermark = int(cluster.run_command("tier").split()[-1])
    cluster.resume_node("compactor-0")
    wait_until(lambda: cluster.query("SELECT count(weight) FROM numbers", "duckdb"), "a compaction")
    [compacted_file] = list_data_files() - folded_files
    with cluster.connect_duckdb() as connection:
        cluster.run_command("pin create", "audit", "--at-lsn", watermark)
        cluster.query("DELETE FROM numbers WHERE value = 50")
        cluster.run_command("purge", "numbers")
        wait_until(lambda: is_collected(compacted_file), "the collection of the compacted file")
        assert connection.execute("SELECT sum(value) FROM numbers__partial").fetchall() == [(1275,)]
