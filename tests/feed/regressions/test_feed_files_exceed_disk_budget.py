"""The temporary files of the change feed count against the compute node's `disk_budget`."""

import psycopg
import pytest

from harness import Cluster


def test_decoder_reserves_and_releases_disk_space(start_cluster) -> None:
    cluster: Cluster = start_cluster({"compute-1.disk_budget": "32MiB"}, log_nodes=1, page_servers=1, computes=2)
    with cluster.connect_postgres(0) as writer, cluster.connect_postgres(1) as reader:
        writer.execute("CREATE TABLE blobs (id serial PRIMARY KEY, body text); CREATE PUBLICATION p FOR TABLE blobs")
        writer.execute("SELECT pg_create_logical_replication_slot('blobs', 'pgoutput')")

        def insert_megabytes(size_mb: int) -> None:
            body = "SELECT string_agg(md5(i::text), '') FROM generate_series(1, 3125) i"
            writer.execute(f"INSERT INTO blobs (body) SELECT ({body}) FROM generate_series(1, {size_mb * 10})")

        def count_inserts(connection: psycopg.Connection) -> int:
            changes = "pg_logical_slot_get_binary_changes('blobs', NULL, NULL, VARIADIC %s::text[])"
            options = ["proto_version", "1", "publication_names", "p"]
            return connection.execute(f"SELECT FROM {changes} WHERE get_byte(data, 0) = ascii('I')", [options]).rowcount

        # `temp_file_limit` would otherwise refuse the function's result.
        reader.execute("SET work_mem = '256MB'")
        insert_megabytes(60)
        with pytest.raises(psycopg.errors.DiskFull, match="disk_budget of 32 MiB"):
            count_inserts(reader)
        assert count_inserts(writer) == 600
        # Each spills 16 MiB, so these fit only if the error and each commit release their space.
        for _ in range(3):
            insert_megabytes(20)
        assert count_inserts(reader) == 600
