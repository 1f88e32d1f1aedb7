"""Deleted data leaves every object of the bucket."""

import secrets
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest

from harness import ENGINES, Cluster, CommandError, wait_until
from harness.bucket import list_current_files
from harness.layers import list_layers_with_value

MARKER = b"zz-secret"
SHORT_PERIODS = {"settings.retention_seconds": 1, "settings.fold_interval_ms": 200}
# The marked values are the greatest of their columns, so they are also in bounds and statistics.
SCHEMA = """
CREATE TABLE people (email text PRIMARY KEY, phone text, note text, search tsquery) PARTITION BY HASH (email);
CREATE TABLE people_0 PARTITION OF people FOR VALUES WITH (MODULUS 2, REMAINDER 0) WITH (autovacuum_enabled = off);
CREATE TABLE people_1 PARTITION OF people FOR VALUES WITH (MODULUS 2, REMAINDER 1) WITH (autovacuum_enabled = off);
CREATE INDEX ON people (phone);
INSERT INTO people SELECT n || '@example.com', n FROM generate_series(1, 2000) AS n;
INSERT INTO people VALUES ('zz-secret deleted', 'zz-secret', NULL, NULL), ('zz-secret moved', '', NULL, NULL),
    ('updated', 'zz-secret', NULL, NULL), ('kept', '', 'zz-secret', 'zz-secret & (b & c)');
"""
DELETIONS = """
DELETE FROM people WHERE email = 'zz-secret deleted';
UPDATE people SET email = 'moved' WHERE email = 'zz-secret moved';
UPDATE people SET phone = NULL WHERE email = 'updated';
ALTER TABLE people DROP note, DROP search;
"""


def read_decompressed(path: Path) -> bytes:
    content = path.read_bytes()
    if path.suffix == ".parquet":
        return content + repr(pyarrow.parquet.read_table(pyarrow.BufferReader(content)).to_pydict()).encode()
    if content.startswith(b"WLMF"):
        return bytes(pyarrow.input_stream(pyarrow.py_buffer(content[12:]), compression="zstd").read())
    return content


def list_marked_objects(paths: list[Path]) -> list[Path]:
    return [path for path in paths if MARKER in read_decompressed(path)]


def wait_until_bucket_is_clean(cluster: Cluster) -> None:
    def check_bucket() -> bool:
        assert list_marked_objects(cluster.list_objects()) == []
        return True

    cluster.tier()
    wait_until(check_bucket, "the purge", 60, ignored_errors=(AssertionError, FileNotFoundError))


def check_remaining_rows(cluster: Cluster) -> None:
    cluster.tier(evict=True)
    for engine in ENGINES:
        assert cluster.query("SELECT count(*), count(phone) FROM people", engine) == [(2003, 2002)]
    cluster.run_command("verify")


def test_deleted_data_leaves_the_bucket_by_default(start_cluster) -> None:
    cluster: Cluster = start_cluster(SHORT_PERIODS, computes=1)
    cluster.query(SCHEMA)
    cluster.query("CREATE TABLE keyed (email text PRIMARY KEY, age int); INSERT INTO keyed VALUES ('zz-secret', 1)")
    cluster.tier()
    assert list_marked_objects(list_current_files(cluster))
    cluster.query(f"{DELETIONS} ALTER TABLE keyed DROP email")
    wait_until_bucket_is_clean(cluster)
    check_remaining_rows(cluster)


def test_last_fold_of_an_idle_database_does_not_keep_deleted_data(start_cluster) -> None:
    cluster: Cluster = start_cluster(SHORT_PERIODS, computes=1)
    for deletion in ("DELETE FROM notes", "DROP TABLE notes"):
        cluster.query("CREATE TABLE IF NOT EXISTS notes (body text)")
        cluster.pause_node("transcoder-0")
        cluster.query("INSERT INTO notes VALUES ('zz-secret')")
        cluster.query(deletion)
        cluster.resume_node("transcoder-0")
        wait_until_bucket_is_clean(cluster)


def test_command_purges_a_table_with_its_partitions_and_indexes(cluster: Cluster) -> None:
    cluster.query(SCHEMA)
    cluster.tier()
    cluster.query(DELETIONS)
    cluster.run_command("tier", "--compact")

    def list_user_files() -> list[Path]:
        return [path for path in list_current_files(cluster) if "system" not in path.parts]

    assert len(list_marked_objects(list_user_files())) >= 2
    cluster.run_command("purge", "public.people")
    assert list_marked_objects(list_user_files()) == []
    check_remaining_rows(cluster)
    with pytest.raises(CommandError, match="no table is named"):
        cluster.run_command("purge", "nobody")


def test_command_purges_the_layer_files_of_page_servers(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1)
    # LZ4 stores a random value as it is.
    dropped_value, deleted_key, kept_value = (secrets.token_urlsafe(12) for _ in range(3))
    cluster.query("CREATE TABLE notes (id text PRIMARY KEY, secret text, body text)")
    cluster.query(f"INSERT INTO notes VALUES ('a', '{dropped_value}', '{kept_value}'), ('{deleted_key}', '', '')")

    def list_stored_values() -> list[str]:
        values = (dropped_value, deleted_key, kept_value)
        return [value for value in values if list_layers_with_value(cluster, value[4:])]

    wait_until(lambda: len(list_stored_values()) == 3, "a flush")
    with cluster.connect_postgres() as earlier_reader:
        cluster.query("ALTER TABLE notes DROP secret")
        earlier_reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM notes")
        cluster.query("DELETE FROM notes WHERE id <> 'a'")
        cluster.run_command("purge", "notes")
        wait_until(lambda: list_stored_values() == [kept_value], "the deletion", 5, ignored_errors=(FileNotFoundError,))
        assert set(earlier_reader.execute("TABLE notes")) == {("a", kept_value), (deleted_key, "")}
    assert cluster.query("TABLE notes") == [("a", kept_value)]


def test_deleted_values_leave_the_planner_statistics(start_cluster) -> None:
    cluster: Cluster = start_cluster(SHORT_PERIODS | {"settings.max_purge_delay_seconds": 6})
    cluster.query(
        f"""{SCHEMA}
        CREATE TABLE emptied AS SELECT 'zz-secret' AS a, 1 AS b FROM generate_series(1, 9);
        CREATE INDEX ON emptied (lower(a)); CREATE STATISTICS ON a, b FROM emptied; ANALYZE people, emptied"""
    )
    sql = "SELECT count(*) FROM pg_stats WHERE concat(most_common_vals, histogram_bounds) LIKE '%zz-secret%'"
    assert cluster.query(sql) != [(0,)]
    cluster.query(f"{DELETIONS} TRUNCATE emptied")
    wait_until_bucket_is_clean(cluster)
    for compute_index in range(2):
        wait_until(lambda index=compute_index: cluster.query(sql, compute_index=index) == [(0,)], "new statistics")
    assert cluster.query("SELECT count(*) FROM pg_stats WHERE tablename LIKE 'people%'") == [(6,)]
