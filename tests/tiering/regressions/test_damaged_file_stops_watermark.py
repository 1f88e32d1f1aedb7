"""A damaged column file of one table does not stop the tiering of the others."""

import json

import duckdb
import pytest

from harness import Cluster
from harness.bucket import list_current_files
from harness.engines import ENGINES, attach_catalog, create_duckdb


def check_tiering_after_update(cluster: Cluster, is_damaged: bool) -> None:
    cluster.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.query("INSERT INTO accounts SELECT generate_series(1, 2000, 2), 0")
    cluster.tier()
    [path] = [path for path in list_current_files(cluster) if "system" not in path.parts]
    if is_damaged:
        path.write_bytes(bytes(path.stat().st_size))
    cluster.query("UPDATE accounts SET balance = 1 WHERE id = 1; INSERT INTO orders VALUES (1)")
    cluster.run_command("tier", "--timeout=20")
    assert cluster.query("SELECT count(*) FROM orders", "duckdb") == [(1,)]


def test_other_tables_are_tiered_after_an_update_in_a_damaged_file(start_cluster) -> None:
    check_tiering_after_update(start_cluster(computes=1), is_damaged=True)


def test_tiering_after_an_update_control(start_cluster) -> None:
    check_tiering_after_update(start_cluster(computes=1), is_damaged=False)


def list_file_kinds(cluster: Cluster) -> set[str]:
    return {file["kind"] for file in json.loads(cluster.run_command("files", "--json"))["files"]}


@pytest.mark.parametrize("damage", ["zeroed", "truncated", "missing"])
def test_every_reader_applies_the_deletes_after_a_repair(start_cluster, damage: str) -> None:
    cluster: Cluster = start_cluster(computes=1)
    cluster.kill_node("compactor-0")
    cluster.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE INDEX ON accounts (balance)")
    # Without a gap in the ids, a fold would compute the positions without reading the file.
    cluster.query("INSERT INTO accounts SELECT id, id FROM generate_series(1, 101) id WHERE id <> 100")
    cluster.tier()
    contents = {path: path.read_bytes() for path in list_current_files(cluster) if "system" not in path.parts}
    for path, content in contents.items():
        path.unlink()
        if damage != "missing":
            path.write_bytes(bytes(len(content)) if damage == "zeroed" else content[:100])
    for statement in (
        "UPDATE accounts SET balance = -id WHERE id IN (1, 2)",
        "DELETE FROM accounts WHERE id IN (2, 3, 101)",
        "INSERT INTO accounts VALUES (3, 3)",
        "UPDATE accounts SET balance = 50 WHERE id = 3",
    ):
        cluster.query(statement)
        cluster.run_command("tier", "--timeout=30")
    cluster.run_command("pin create", "damaged")
    assert "key-deletes" in list_file_kinds(cluster)
    sql = "SELECT * FROM accounts ORDER BY id"
    expected = [(1, -1), (3, 50), *((index, index) for index in range(4, 100))]
    with pytest.raises(duckdb.Error):
        cluster.query(sql, "duckdb")

    for path, content in contents.items():
        path.write_bytes(content)
    for is_compacted in (False, True):
        if is_compacted:
            cluster.restart_node("compactor-0")
            cluster.run_command("tier", "--compact")
            assert "key-deletes" not in list_file_kinds(cluster)
        cluster.tier(evict=True)
        assert [cluster.query(sql, engine) for engine in ENGINES] == [expected] * len(ENGINES)
        cluster.run_command("verify")
    token = cluster.get_config()["credentials"]["analytics_token"]
    with create_duckdb() as connection:
        attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", token, "public_pin_damaged")
        assert connection.execute(sql).fetchall() == expected
