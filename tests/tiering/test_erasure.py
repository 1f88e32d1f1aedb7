"""Writes a marker through each path that stores rows, purges them, and searches every file of the cluster."""

import secrets
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from fnmatch import fnmatch
from pathlib import Path

import psycopg
import pytest

from harness import ENGINES, Cluster, CommandError, wait_until
from harness.bulk import count_file_transfers
from harness.live_files import read_live_files
from tiering.regressions.test_purge_keeps_unmaintained_index import interrupt_index_drop
from tiering.regressions.test_restored_build_escapes_purge import interrupt_build
from tiering.test_purge import SHORT_PERIODS, read_decompressed

SETTINGS = SHORT_PERIODS | {
    "settings.max_scan_seconds": 1,
    "settings.max_purge_delay_seconds": 15,
    "settings.resident_tables": ["resident"],
}
# The copies for which docs/internals/tiering.md gives a delay that no setting shortens, or none.
LASTING_COPIES = ("log-*/*.segment", "log-*/*.spare", "object-store/*/iceberg/*", "logs/compute-*.log")
LAYERS = "pageserver-*/layers/*.layer"
# The markers in tables that ANALYZE or autovacuum samples.
SAMPLED_NAMES = {"insert", "replaced version", "update", "upsert", "merge", "copy", "intents", "column files"}
# 4 MB, which is spilled and sent as intents.
LARGE_ROWS = "SELECT id, '{}' || repeat(md5(id::text), 60) FROM generate_series(1000, 3000) AS id"
FORCE_FILES = "SET LOCAL waterline.bulk_load_threshold = 0"

# By the name of the path that stores it. LZ4 stores a random value as it is.
Markers = defaultdict[str, str]


def write_committed_rows(cluster: Cluster, markers: Markers, input_path: Path) -> None:
    cluster.query(
        f"""CREATE TABLE people (id int PRIMARY KEY, note text) PARTITION BY HASH (id);
        CREATE TABLE people_0 PARTITION OF people FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE people_1 PARTITION OF people FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        CREATE INDEX ON people (left(note, 40)); CREATE STATISTICS ON id, note FROM people;
        CREATE TABLE resident (note text PRIMARY KEY, dropped text);
        CREATE TABLE loaded (id int PRIMARY KEY, note text); CREATE TABLE files (id int PRIMARY KEY, note text);
        CREATE TABLE truncated AS SELECT '{markers["truncate"]}' AS note;
        CREATE TABLE dropped AS SELECT '{markers["drop table"]}' AS note;
        CREATE TABLE searched AS SELECT ARRAY['{markers["gin"]}'] AS notes; CREATE INDEX ON searched USING gin (notes);
        INSERT INTO people VALUES (1, '{markers["insert"]}'), (2, '{markers["replaced version"]}');
        INSERT INTO resident VALUES ('{markers["old key"]}', NULL), ('kept', '{markers["dropped column"]}');
        CREATE MATERIALIZED VIEW copied AS TABLE people"""
    )
    cluster.query(
        f"""UPDATE people SET note = '{markers["update"]}' WHERE id = 2;
        UPDATE resident SET note = '{markers["new key"]}' WHERE note <> 'kept';
        INSERT INTO people VALUES (3, '{markers["upsert"]}') ON CONFLICT DO NOTHING;
        MERGE INTO people USING (SELECT) ON false WHEN NOT MATCHED THEN INSERT VALUES (4, '{markers["merge"]}')"""
    )
    cluster.query(f"INSERT INTO people {LARGE_ROWS.format(markers['intents'])}")
    transfer_count = count_file_transfers(cluster)
    cluster.query(f"{FORCE_FILES}; INSERT INTO files {LARGE_ROWS.format(markers['column files'])}")
    assert count_file_transfers(cluster) > transfer_count
    input_path.write_text(f"5,{markers['copy']}\n")
    cluster.run_psql("-c", f"\\copy people FROM '{input_path}' CSV")
    input_path.write_text(f"1,{markers['load']}\n")
    cluster.run_command("load", "loaded", input_path)
    cluster.query("VACUUM FULL loaded, resident")
    cluster.query("ANALYZE people")
    cluster.tier()
    for engine in ENGINES:
        assert cluster.query("SELECT count(DISTINCT note) FROM people", engine) == [(2006,)]


def write_failed_rows(cluster: Cluster, markers: Markers) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute(f"BEGIN; INSERT INTO people VALUES (6, '{markers['rollback']}'); ROLLBACK")
        connection.execute(
            f"""BEGIN; INSERT INTO people VALUES (7, 'a'); SAVEPOINT first;
            UPDATE people SET note = '{markers["savepoint"]}' || note; ROLLBACK TO first; COMMIT"""
        )
        connection.execute(f"CREATE TEMPORARY TABLE scratch AS SELECT '{markers['temporary table']}'")
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute(f"INSERT INTO people VALUES (8, '{markers['failed statement']}'), (1, '')")
        connection.execute("DROP TABLE scratch")
    for sql in (
        f"UPDATE people SET note = '{markers['terminated update']}' || note",
        f"{FORCE_FILES}; CREATE TABLE unfinished (id, note) AS {LARGE_ROWS.format(markers['terminated files'])}",
    ):
        with cluster.connect_postgres() as connection, pytest.raises(psycopg.errors.AdminShutdown):
            connection.execute(f"BEGIN; {sql}; SELECT pg_terminate_backend(pg_backend_pid())")


def write_interrupted_jobs(cluster: Cluster, markers: Markers, input_path: Path) -> None:
    """The helpers use the names `customers` and `by_passport`, so each scenario renames its objects."""
    create_table = "CREATE TABLE customers (id int, passport_number text)"
    cluster.query(f"{create_table}; INSERT INTO customers VALUES (1, '{markers['interrupted build']}')")
    interrupt_build(cluster)
    cluster.query("ALTER TABLE customers ADD PRIMARY KEY (id)")
    cluster.query("ALTER INDEX by_passport RENAME TO unbuilt_index; ALTER TABLE customers RENAME TO unbuilt")

    cluster.query(f"{create_table}; INSERT INTO customers VALUES (1, '{markers['interrupted drop']}')")
    cluster.query("CREATE INDEX by_passport ON customers (passport_number)")
    interrupt_index_drop(cluster)
    cluster.query("ALTER TABLE customers RENAME TO undropped")

    cluster.query("CREATE TABLE customers (id int PRIMARY KEY, note text)")
    input_path.write_text(f"1,{markers['failed load']}\n1,duplicate\n")
    with pytest.raises(CommandError, match="duplicate"):
        cluster.run_command("load", "customers", input_path)
    # The load may have discarded its job.
    with suppress(CommandError):
        cluster.run_command("load", "customers", "--abort")


def find_markers(cluster: Cluster, markers: Markers) -> dict[str, set[str]]:
    """Returns the names of the markers in each file, except those of `LASTING_COPIES`."""

    def read_content(path: Path) -> bytes:
        name = str(path.relative_to(cluster.directory))
        if any(fnmatch(name, pattern) for pattern in LASTING_COPIES):
            return b""
        return read_decompressed(path) if name.startswith("object-store/") else path.read_bytes()

    # A file that disappears restarts the listing, so each directory has its own, and the search follows it.
    contents = read_live_files(cluster.directory, read_content, "*")
    for directory in filter(Path.is_dir, cluster.directory.iterdir()):
        contents |= read_live_files(directory, read_content)
    values = {name: value[4:].encode() for name, value in markers.items()}
    return {
        str(path.relative_to(cluster.directory)): {name for name, value in values.items() if value in content}
        for path, content in contents.items()
    }


def wait_for_erasure(cluster: Cluster, markers: Markers, permitted_layer_names: set[str]) -> None:
    def check_copies() -> bool:
        for path, names in find_markers(cluster, markers).items():
            assert names <= (permitted_layer_names if fnmatch(path, LAYERS) else set()), path
        return True

    wait_until(check_copies, "the erasure of the markers", ignored_errors=(AssertionError,))


def test_markers_remain_only_in_documented_copies(start_cluster, tmp_path: Path) -> None:
    cluster: Cluster = start_cluster(SETTINGS, computes=2, log_nodes=1, page_servers=2)
    markers: Markers = defaultdict(lambda: secrets.token_urlsafe(18))
    write_committed_rows(cluster, markers, tmp_path / "rows.csv")
    stored_names = {
        name for path, names in find_markers(cluster, markers).items() if "/tables/" in path for name in names
    }
    assert stored_names >= markers.keys() - {"replaced version", "old key"}
    write_failed_rows(cluster, markers)
    write_interrupted_jobs(cluster, markers, tmp_path / "rows.csv")

    tables = ["people", "files", "loaded", "searched", "unbuilt", "undropped", "customers"]
    cluster.query("".join(f"DELETE FROM {table};" for table in tables))
    cluster.query(
        """DELETE FROM resident WHERE note <> 'kept'; ALTER TABLE resident DROP dropped; TRUNCATE truncated;
        DROP TABLE dropped; REFRESH MATERIALIZED VIEW copied"""
    )
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda table: cluster.run_command("purge", table), [*tables, "resident"]))

    # Page servers keep the statistics and moved keys of the system tables until the purge that follows their deletion.
    wait_for_erasure(cluster, markers, SAMPLED_NAMES | {"old key", "new key"})
    cluster.run_command("purge", "people")
    wait_for_erasure(cluster, markers, set())
    assert cluster.query("TABLE resident") == [("kept",)]
