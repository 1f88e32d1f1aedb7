"""`waterline files`, `verify`, `pin` and `restore`."""

import json
import time
from collections.abc import Iterator
from pathlib import Path

import duckdb
import psycopg
import pytest

from harness import Cluster
from harness.cluster import CommandError
from harness.engines import ENGINES, attach_catalog, create_duckdb
from harness.polling import wait_until
from harness.ports import reserve_ports

ITEMS_QUERY = "SELECT id, name, quantity FROM items ORDER BY id"


def create_items(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE items (id bigserial PRIMARY KEY, name text UNIQUE, quantity integer)")
    cluster.query("CREATE INDEX ON items (quantity)")
    cluster.query("INSERT INTO items (name, quantity) SELECT 'item ' || i, i % 10 FROM generate_series(1, 1000) AS i")
    cluster.tier()


def query_at(cluster: Cluster, lsn: int, sql: str) -> list[tuple[object, ...]]:
    with cluster.connect_postgres() as connection:
        connection.execute(f"SET waterline.read_lsn = {lsn}")
        return connection.execute(sql).fetchall()


def run_restore(cluster: Cluster, *arguments: object) -> int:
    return int(cluster.run_command("restore", *arguments).split()[1])


def delete_all_node_data(cluster: Cluster) -> None:
    for node_name in cluster.get_node_names():
        if node_name != "object-store" and (cluster.directory / node_name).exists():
            cluster.delete_node_data(node_name)


def check_restored_items(cluster: Cluster, expected_rows: list[tuple[object, ...]]) -> None:
    for engine in ENGINES:
        assert cluster.query(ITEMS_QUERY, engine) == expected_rows, engine
    assert cluster.query("INSERT INTO items (name) VALUES ('new') RETURNING id > 1000") == [(True,)]
    with pytest.raises(psycopg.errors.UniqueViolation):
        cluster.query("INSERT INTO items (name) VALUES ('item 999')")
    cluster.query("UPDATE items SET quantity = -1 WHERE id = 999")
    cluster.tier()
    assert cluster.query("SELECT count(*), min(quantity) FROM items", "duckdb") == [(len(expected_rows) + 1, -1)]
    cluster.run_command("verify")


@pytest.fixture
def new_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster that has a configuration and has never run."""
    cluster = Cluster(tmp_path)
    with reserve_ports() as base_port:
        cluster.run_local("create", f"--base-port={base_port}", "--computes=1")
        yield cluster
        cluster.stop()


def test_files_lists_log_ranges_and_verify_finds_damage(cluster):
    create_items(cluster)
    cluster.query("UPDATE items SET quantity = 11 WHERE id <= 3")
    update_lsn = cluster.get_commit_lsn()
    cluster.tier()
    files = {
        file["kind"]: file for file in json.loads(cluster.run_command("files", "--json", "--table=items"))["files"]
    }
    assert (files["data"]["row_count"], files["data"]["deleted_row_count"]) == (1000, 3)
    for kind in ("rewrites", "deletes"):
        assert (files[kind]["min_lsn"], files[kind]["max_lsn"], files[kind]["row_count"]) == (update_lsn, update_lsn, 3)
    assert files["data"]["path"] in cluster.run_command("files")
    assert "2 indexes" in cluster.run_command("verify")

    [path] = cluster.list_objects(Path(files["data"]["path"]).name)
    content = bytearray(path.read_bytes())
    content[100] ^= 1
    path.write_bytes(content)
    with pytest.raises(CommandError, match=f"{path.name}.*checksum|checksum.*{path.name}"):
        cluster.run_command("verify")
    with pytest.raises(duckdb.Error, match="500"):
        cluster.query("SELECT sum(id) FROM items", "duckdb")
    path.unlink()
    with pytest.raises(CommandError, match=f"{path.name} is missing"):
        cluster.run_command("verify", "--quick")


def test_pin_outlives_retention_and_restores_into_a_new_cluster(start_cluster, new_cluster):
    cluster = start_cluster(
        {"settings.retention_seconds": 1, "settings.max_scan_seconds": 1, "settings.fold_interval_ms": 100}
    )
    create_items(cluster)
    cluster.query("DELETE FROM items WHERE id % 100 = 0")
    pinned_rows = cluster.query(ITEMS_QUERY)
    pinned_lsn = int(cluster.run_command("pin create", "nightly").split()[1])
    assert cluster.run_command("pin list") == f"nightly {pinned_lsn}\n"
    for name, message in [("nightly", "exists"), ("a/b", "lowercase letters")]:
        with pytest.raises(CommandError, match=message):
            cluster.run_command("pin create", name)

    cluster.query("UPDATE items SET quantity = 0")
    unpinned_lsn = cluster.get_current_lsn()
    for _ in range(10):
        cluster.query("UPDATE items SET quantity = quantity + 1")
        cluster.tier()

    def is_collected(lsn: int) -> bool:
        try:
            return not cluster.run_command("files", "--at-lsn", lsn)
        except CommandError as error:
            return "snapshot too old" in str(error)

    wait_until(lambda: is_collected(unpinned_lsn), "garbage collection")
    with pytest.raises(psycopg.Error, match="snapshot too old"):
        query_at(cluster, unpinned_lsn, ITEMS_QUERY)
    assert query_at(cluster, pinned_lsn, ITEMS_QUERY) == pinned_rows
    assert len(cluster.run_command("query", "--at-lsn", pinned_lsn, "--format=csv", ITEMS_QUERY).splitlines()) == 991

    assert run_restore(new_cluster, "--from", cluster.config_path, "--pin=nightly") == pinned_lsn
    cluster.run_command("pin release", "nightly")
    wait_until(lambda: is_collected(pinned_lsn), "garbage collection of the released pin")
    cluster.stop()
    new_cluster.start()
    check_restored_items(new_cluster, pinned_rows)


def test_restore_to_a_position_inside_a_fold_undoes_schema_changes(start_cluster, new_cluster):
    cluster = start_cluster()
    create_items(cluster)
    cluster.kill_node("transcoder-0")
    cluster.query("UPDATE items SET quantity = 20 WHERE id <= 10")
    cluster.query("DELETE FROM items WHERE id = 500")
    cluster.query("CREATE TABLE notes AS SELECT 1 AS id")
    expected_rows, lsn = cluster.query(ITEMS_QUERY), cluster.get_current_lsn()
    cluster.query("ALTER TABLE items ADD undone integer DEFAULT 7; ALTER TABLE notes ADD undone integer DEFAULT 7")
    cluster.query("UPDATE items SET quantity = 30 WHERE id BETWEEN 5 AND 15")
    cluster.query("DROP TABLE items")
    cluster.restart_node("transcoder-0")
    cluster.tier()
    cluster.kill_node(*(name for name in cluster.get_node_names() if name != "object-store"))

    with pytest.raises(CommandError, match="is not in the bucket"):
        run_restore(new_cluster, "--from", cluster.config_path, "--at-lsn", lsn + 1_000_000)
    assert run_restore(new_cluster, "--from", cluster.config_path, "--at-lsn", lsn) == lsn
    cluster.stop()
    new_cluster.start()
    new_cluster.query("ALTER TABLE notes ADD rating integer DEFAULT 5")
    new_cluster.tier()
    for engine in ENGINES:
        assert new_cluster.query("SELECT * FROM notes", engine) == [(1, 5)], engine
    check_restored_items(new_cluster, expected_rows)


def test_restore_in_place_after_losing_every_disk(cluster):
    create_items(cluster)
    pinned_lsn = int(cluster.run_command("pin create", "before").split()[1])
    cluster.query("DELETE FROM items WHERE id <= 100")
    expected_rows, commit_lsn = cluster.query(ITEMS_QUERY), cluster.get_commit_lsn()
    cluster.tier()
    cluster.kill_node("transcoder-0")
    cluster.query("DELETE FROM items")
    lost_lsn = cluster.get_current_lsn()
    with pytest.raises(CommandError, match="is running"):
        run_restore(cluster)
    cluster.stop()
    with pytest.raises(CommandError, match="is not empty"):
        run_restore(cluster)

    # An empty log must not be folded onto the old files.
    delete_all_node_data(cluster)
    cluster.run_local("start", "--no-wait")
    wait_until(lambda: "waterline restore" in cluster.read_log("metadata-0"), "the advice to restore")
    cluster.stop()

    delete_all_node_data(cluster)
    assert run_restore(cluster) == commit_lsn
    cluster.start()
    assert cluster.get_current_lsn() > lost_lsn
    assert query_at(cluster, pinned_lsn, "SELECT count(*) FROM items") == [(1000,)]
    check_restored_items(cluster, expected_rows)


def test_bucket_that_was_copied_under_another_name_shows_no_deleted_rows(cluster: Cluster) -> None:
    cluster.query(
        "CREATE TABLE numbers (id int PRIMARY KEY, value int); INSERT INTO numbers SELECT generate_series(1, 1000)"
    )
    cluster.tier()
    cluster.query("UPDATE numbers SET value = 1 WHERE id <= 10; DELETE FROM numbers WHERE id > 990")
    cluster.run_command("pin create", "copied")
    cluster.query("DELETE FROM numbers WHERE id = 500")
    cluster.tier()
    cluster.stop()
    for name in ("objects", "checksums"):
        (cluster.directory / "object-store" / name / "waterline").rename(
            cluster.directory / "object-store" / name / "copy"
        )
    cluster.replace_config(cluster.config_path.read_text().replace('bucket = "waterline"', 'bucket = "copy"'))
    for node_name in set(cluster.get_node_names()) - {"object-store"}:
        cluster.delete_node_data(node_name)
    cluster.run_command("restore")
    token = cluster.get_config()["credentials"]["analytics_token"]
    for compactor_count in (0, 1):
        cluster.stop()
        cluster.start(compactors=compactor_count)
        cluster.run_command("tier", *["--compact"] * compactor_count)
        assert len(cluster.query("SELECT * FROM numbers", "duckdb")) == 989
        with create_duckdb() as connection:
            attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", token, "public_pin_copied")
            assert len(connection.execute("FROM numbers").fetchall()) == 990


def test_transaction_keeps_a_released_pin_while_an_older_one_is_read(start_cluster) -> None:
    cluster = start_cluster({"settings.retention_seconds": 1, "settings.fold_interval_ms": 100}, computes=1)
    cluster.query("CREATE TABLE numbers (value int); CREATE TABLE notes ()")

    def replace_rows(value: int) -> int:
        cluster.query(f"DELETE FROM numbers; INSERT INTO numbers VALUES ({value})")
        cluster.tier()
        return cluster.get_current_lsn()

    def wait_for_collection() -> None:
        replace_rows(0)
        newest_path = cluster.list_objects("deltas/*")[-1]
        replace_rows(0)
        replace_rows(0)
        wait_until(lambda: not newest_path.exists(), "garbage collection")

    pinned_lsns = []
    for value in (1, 2):
        replace_rows(value)
        pinned_lsns.append(int(cluster.run_command("pin create", f"pin_{value}").split()[1]))
    wait_for_collection()
    with cluster.connect_postgres() as first, cluster.connect_postgres() as second:
        for connection, lsn in zip((first, second), pinned_lsns, strict=True):
            connection.execute(f"SET waterline.read_lsn = {lsn}")
            connection.execute("BEGIN; SELECT FROM notes")
        cluster.run_command("pin release", "pin_2")
        # A collection runs every second.
        time.sleep(4)
        cluster.tier(evict=True)
        assert any(path.name.endswith(f"-{pinned_lsns[1]:020}") for path in cluster.list_objects("checkpoints/*"))
        assert second.execute("SELECT value FROM numbers").fetchall() == [(2,)]
