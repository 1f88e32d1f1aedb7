"""A deleted value leaves the files of the compute nodes' planner statistics within `max_purge_delay_seconds`."""

import secrets
from pathlib import Path

from harness import Cluster, wait_until
from harness.live_files import read_live_files

SETTINGS = {"settings.retention_seconds": 1, "settings.max_purge_delay_seconds": 6}


def list_files_with_value(cluster: Cluster, value: str) -> list[Path]:
    contents = read_live_files(cluster.directory, Path.read_bytes, "compute-*/**/*")
    return [path for path, content in contents.items() if value[4:].encode() in content]


def test_analyzed_tables(start_cluster) -> None:
    cluster: Cluster = start_cluster(SETTINGS, computes=2, log_nodes=1, page_servers=1)
    email = secrets.token_urlsafe(24)
    cluster.query("CREATE DATABASE shop")
    # The statistics of `notes` are large enough for the TOAST tables.
    schema = f"""CREATE TABLE people (id int PRIMARY KEY, email text);
        INSERT INTO people VALUES (1, 'kept@example.com'), (2, '{email}');
        CREATE TABLE notes AS SELECT id % 50 AS id, encode(sha512(int4send(id % 50)), 'base64') AS body
            FROM generate_series(1, 200) AS id UNION ALL SELECT 99, '{email}' FROM generate_series(1, 9);
        CREATE STATISTICS ON id, body FROM notes; ANALYZE people, notes"""
    with cluster.connect_postgres() as connection, cluster.connect_postgres(database="shop") as shop_connection:
        connection.execute(schema)
        shop_connection.execute(schema)

        def list_nodes_with_value() -> set[str]:
            paths = list_files_with_value(cluster, email)
            return {path.relative_to(cluster.directory).parts[0] for path in paths if "base" in path.parts}

        wait_until(lambda: len(list_nodes_with_value()) == 2, "the samples in both nodes' files", 60)
        connection.execute("DELETE FROM people WHERE id = 2; DELETE FROM notes WHERE id = 99")
        shop_connection.execute("DROP TABLE people, notes")
    wait_until(lambda: not list_files_with_value(cluster, email), "the erasure of the samples", 120)
    for compute_index in range(2):
        sql = "SELECT count(*) FROM pg_stats WHERE tablename IN ('people', 'notes')"
        assert cluster.query(sql, compute_index=compute_index) == [(4,)]
