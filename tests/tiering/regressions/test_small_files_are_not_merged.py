"""Compaction bounds the small files that contain one key, however many large files their table has."""

import random

from harness.history import SMALL_TOPOLOGY, list_files

ROW_COUNT = 60_000
FOLD_COUNT = 30
MAX_SMALL_FILE_COUNT = 13


def test_sparse_inserts_leave_few_small_files(start_cluster) -> None:
    cluster = start_cluster({"settings.target_file_size": "64KiB"}, **SMALL_TOPOLOGY)
    cluster.query("CREATE TABLE entries (id bigint PRIMARY KEY, payload bytea)")
    for first_id in range(0, ROW_COUNT, 2000):
        ids = f"generate_series({first_id}, {first_id + 1999})"
        cluster.query(f"INSERT INTO entries SELECT 2 * id, sha256(int8send(id)) FROM {ids} id")
        cluster.tier()
    cluster.run_command("tier", "--compact")
    odd_ids = iter(random.Random(1).sample(range(1, 2 * ROW_COUNT, 2), 2 * FOLD_COUNT))
    for _ in range(FOLD_COUNT):
        cluster.query(f"INSERT INTO entries VALUES ({next(odd_ids)}), ({next(odd_ids)})")
        cluster.tier()
    cluster.run_command("tier", "--compact")
    files = list_files(cluster, "--table", "entries")
    assert sum(file["row_count"] <= 2 * FOLD_COUNT for file in files) <= MAX_SMALL_FILE_COUNT
    assert cluster.query("SELECT count(*) FROM entries") == [(ROW_COUNT + 2 * FOLD_COUNT,)]
