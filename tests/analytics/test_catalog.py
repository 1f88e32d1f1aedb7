"""The Iceberg REST catalog: staleness, positions, pins and credentials."""

import json
import random
import shutil
import time
import urllib.error
import urllib.request
from typing import Any

import duckdb
import pytest

from harness import Cluster, CommandError, wait_until
from harness.bucket import check_engine_key, open_bucket
from harness.engines import create_duckdb
from harness.readers import attach_engine

HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
MAX_STALENESS_SECONDS = 4
ANALYST_TOKEN = "token-of-the-analyst"


def call_catalog(cluster: Cluster, path: str, token: str | None = None, method: str = "GET") -> tuple[int, Any]:
    token = cluster.get_config()["credentials"]["analytics_token"] if token is None else token
    url, headers = f"{cluster.get_catalog_uri()}/v1/{path}", {"Authorization": f"Bearer {token}"}
    try:
        with HTTP_CLIENT.open(urllib.request.Request(url, headers=headers, method=method), timeout=60) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)["error"]["message"]


def attach_warehouse(cluster: Cluster, warehouse: str = "postgres") -> str:
    """Returns the path of the warehouse's namespaces."""
    status, reply = call_catalog(cluster, f"config?warehouse={warehouse}")
    assert status == 200, reply
    return f"{reply['overrides']['prefix']}/namespaces"


def query_warehouse(cluster: Cluster, warehouse: str, sql: str) -> list[tuple[Any, ...]]:
    token = cluster.get_config()["credentials"]["analytics_token"]
    with create_duckdb() as connection:
        connection.execute(
            f"ATTACH '{warehouse}' AS w (TYPE iceberg, ENDPOINT '{cluster.get_catalog_uri()}', TOKEN '{token}')"
        )
        return connection.execute(sql).fetchall()


def insert_and_tier(cluster: Cluster, value: int) -> int:
    """Returns the watermark that holds the row."""
    cluster.query(f"CREATE TABLE IF NOT EXISTS numbers (value int PRIMARY KEY); INSERT INTO numbers VALUES ({value})")
    return int(cluster.run_command("tier").split()[-1])


def is_retained(cluster: Cluster, lsn: int) -> bool:
    """Asks with a pin, because a read would lease the position and so keep it."""
    try:
        cluster.run_command("pin create", "probe", "--at-lsn", lsn)
    except CommandError as error:
        assert "snapshot too old" in str(error)
        return False
    cluster.run_command("pin release", "probe")
    return True


@pytest.fixture
def strict_cluster(start_cluster) -> Cluster:
    settings = {"settings.max_staleness_seconds": MAX_STALENESS_SECONDS, "settings.fold_interval_ms": 200}
    cluster: Cluster = start_cluster(settings, computes=1)
    insert_and_tier(cluster, 1)
    return cluster


def test_attachment_outlives_the_limit_only_while_the_database_is_idle(strict_cluster: Cluster) -> None:
    with strict_cluster.connect_duckdb() as connection:

        def is_refused() -> bool:
            try:
                assert connection.execute("FROM numbers").fetchall() == [(1,)]
            except duckdb.Error as error:
                assert "attach the catalog again" in str(error)
                return True
            return False

        time.sleep(MAX_STALENESS_SECONDS + 1)
        assert not is_refused()
        insert_and_tier(strict_cluster, 2)
        time.sleep(MAX_STALENESS_SECONDS)
        assert is_refused()
        connection.execute(strict_cluster.run_command("connect", "duckdb"))
        assert connection.execute("SELECT count(*) FROM numbers").fetchall() == [(2,)]


@pytest.mark.parametrize("role", ["transcoder", "log"])
def test_catalog_refuses_while_it_cannot_be_fresh_and_recovers(strict_cluster: Cluster, role: str) -> None:
    table_path = f"{attach_warehouse(strict_cluster)}/public/tables/numbers"
    nodes = strict_cluster.get_node_names(role)
    strict_cluster.pause_node(*nodes)
    if role == "transcoder":
        strict_cluster.query("INSERT INTO numbers VALUES (2)")
    time.sleep(MAX_STALENESS_SECONDS)
    for path in (table_path, "config?warehouse=postgres"):
        status, message = call_catalog(strict_cluster, path)
        assert status == 503 and "stale" in message
    strict_cluster.resume_node(*nodes)
    expected = [(2 if role == "transcoder" else 1,)]
    sql = "SELECT count(*) FROM numbers"
    assert wait_until(lambda: strict_cluster.query(sql, "duckdb"), ignored_errors=(duckdb.Error,)) == expected


def test_restarted_catalog_does_not_take_an_old_watermark_for_fresh(strict_cluster: Cluster) -> None:
    table_path = f"{attach_warehouse(strict_cluster)}/public/tables/numbers"
    strict_cluster.kill_node("transcoder-0")
    strict_cluster.query("INSERT INTO numbers VALUES (2)")
    strict_cluster.restart_node("metadata-0")
    assert call_catalog(strict_cluster, table_path)[0] == 503


def test_history_serves_old_watermarks_and_positions_refuses_them(strict_cluster: Cluster) -> None:
    old_lsn, new_lsn = insert_and_tier(strict_cluster, 2), insert_and_tier(strict_cluster, 3)
    time.sleep(MAX_STALENESS_SECONDS)
    strict_cluster.restart_node("metadata-0")
    sql = "SELECT sum(value) FROM w.public_at_{}.numbers"
    assert query_warehouse(strict_cluster, "postgres.positions", sql.format(new_lsn)) == [(6,)]
    assert query_warehouse(strict_cluster, "postgres.history", sql.format(old_lsn)) == [(3,)]
    with pytest.raises(duckdb.Error, match="stale"):
        query_warehouse(strict_cluster, "postgres.positions", sql.format(old_lsn))
    status, message = call_catalog(
        strict_cluster, f"{attach_warehouse(strict_cluster, 'postgres.history')}/public_at_{10**12}"
    )
    assert status == 400 and "above the watermark" in message


def test_pin_stays_readable_after_retention(start_cluster) -> None:
    settings = {"settings.retention_seconds": 1, "settings.max_scan_seconds": 2, "settings.fold_interval_ms": 200}
    cluster: Cluster = start_cluster(settings, computes=1)
    expired_lsn = insert_and_tier(cluster, 1)
    for value in range(2, 5):
        insert_and_tier(cluster, value)
    pinned_lsn = int(cluster.run_command("pin create", "year_end").split()[-1])
    cluster.query("DELETE FROM numbers")
    insert_and_tier(cluster, 100)
    namespaces = attach_warehouse(cluster, "postgres.history")
    wait_until(lambda: not is_retained(cluster, pinned_lsn + 1), "the retention floor to pass the pin")
    status, message = call_catalog(cluster, f"{namespaces}/public_at_{expired_lsn}/tables/numbers")
    assert cluster.query("SELECT sum(value) FROM numbers", "query-server", at_lsn=pinned_lsn) == [(10,)]
    with pytest.raises(Exception, match="snapshot too old"):
        cluster.query("SELECT * FROM numbers", "query-server", at_lsn=expired_lsn)
    assert status == 409 and "snapshot too old" in message
    assert ["public_pin_year_end"] in call_catalog(cluster, namespaces)[1]["namespaces"]
    assert query_warehouse(cluster, "postgres.history", "SELECT sum(value) FROM w.public_pin_year_end.numbers") == [
        (10,)
    ]


@pytest.fixture(scope="module")
def granting_cluster(start_shared_cluster) -> Cluster:
    user = f'{{name = "ana", token = "{ANALYST_TOKEN}", grants = [{{database = "postgres", table = "numbers"}}]}}'
    cluster: Cluster = start_shared_cluster([f"analytics.user=[{user}]"], computes=1)
    cluster.query("CREATE TABLE salaries (id int PRIMARY KEY, amount int UNIQUE); INSERT INTO salaries VALUES (1, 9)")
    cluster.query("CREATE ROLE clerk LOGIN PASSWORD 'secret'")
    insert_and_tier(cluster, 1)
    return cluster


def test_catalog_requires_a_token_and_is_read_only(granting_cluster: Cluster) -> None:
    table_path = f"{attach_warehouse(granting_cluster)}/public/tables/numbers"
    for token in ("", "wrong"):
        assert [call_catalog(granting_cluster, path, token)[0] for path in ("config", table_path)] == [401, 401]
    for method in ("POST", "DELETE"):
        assert call_catalog(granting_cluster, table_path, method=method)[0] == 406


def test_tokens_see_only_granted_tables(granting_cluster: Cluster) -> None:
    namespaces = attach_warehouse(granting_cluster)
    assert call_catalog(granting_cluster, namespaces)[1] == {"namespaces": [["public"]]}
    for token, expected in ((None, ["numbers", "salaries"]), (ANALYST_TOKEN, ["numbers"])):
        identifiers = call_catalog(granting_cluster, f"{namespaces}/public/tables", token)[1]["identifiers"]
        assert sorted(identifier["name"] for identifier in identifiers) == expected
    for engine in ("duckdb", "adbc"):
        with attach_engine(granting_cluster, engine, "--user=ana") as reader:
            assert reader.read_rows("numbers") == [(1,)]
            with pytest.raises(Exception, match=r"does not exist|not found"):
                reader.read_rows("salaries")


def test_table_with_many_partitions_is_readable(start_cluster) -> None:
    user = f'{{name = "ana", token = "{ANALYST_TOKEN}", grants = [{{database = "postgres", table = "events"}}]}}'
    cluster: Cluster = start_cluster([f"analytics.user=[{user}]"], computes=1)
    partitions = (f"CREATE TABLE events_{index} PARTITION OF events FOR VALUES IN ({index});" for index in range(100))
    cluster.query(f"CREATE TABLE events (id int PRIMARY KEY) PARTITION BY LIST (id); {' '.join(partitions)}")
    cluster.query("INSERT INTO events SELECT generate_series(0, 99)")
    cluster.tier()
    for engine, options in (("duckdb", ["--user=ana"]), ("duckdb", []), ("pyiceberg", ["--user=ana"])):
        with attach_engine(cluster, engine, *options) as reader:
            assert sorted(reader.read_rows("events")) == [(index,) for index in range(100)]
    table = call_catalog(cluster, f"{attach_warehouse(cluster)}/public/tables/events", ANALYST_TOKEN)[1]
    assert len(table["storage-credentials"]) == 103


def test_duckdb_reads_two_tables_without_files_in_one_query(granting_cluster: Cluster) -> None:
    with granting_cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE empty_a (id int); CREATE TABLE empty_b (id int)")
        try:
            granting_cluster.tier()
            assert granting_cluster.query("FROM empty_a UNION ALL FROM empty_b", "duckdb") == []
        finally:
            connection.execute("DROP TABLE empty_a, empty_b")
            granting_cluster.tier()


def test_engine_key_reads_no_system_table_and_no_manifest(granting_cluster: Cluster) -> None:
    granting_cluster.query("SELECT * FROM numbers", "duckdb")
    check_engine_key(granting_cluster)


def test_store_checks_the_blocks_of_each_read_by_an_engine(start_cluster, external_store) -> None:
    if external_store:
        pytest.skip("tests the local object store")
    cluster: Cluster = start_cluster(computes=1)
    keys = cluster.get_config()["object_store"]
    writer, reader = open_bucket(cluster, keys["read_write"]), open_bucket(cluster, keys["read_only"])
    for size_bytes in (0, 65_536, 12_000_001):
        content = random.Random(size_bytes).randbytes(size_bytes)
        with writer.open_output_stream("sample") as output:
            output.write(content)
        assert reader.open_input_file("sample").read() == content
    [path] = cluster.list_objects("sample")
    with path.open("r+b") as file:
        file.seek(3_000_000)
        file.write(bytes([content[3_000_000] ^ 1]))
    cluster.kill_node("object-store")
    cluster.restart_node("object-store")
    stored = reader.open_input_file("sample")
    for offset, length in ((1, 1), (65_535, 2), (70_000, 2_500_000), (11_999_990, 11)):
        assert stored.read_at(length, offset) == content[offset : offset + length]
    for offset, length in ((3_000_001, 1), (0, len(content))):
        with pytest.raises(OSError):
            stored.read_at(length, offset)
    # A read computes the checksums that a power loss has removed.
    path.write_bytes(content)
    shutil.rmtree(cluster.directory / "object-store/checksums")
    cluster.restart_node("object-store")
    assert stored.read_at(1, 3_000_001) == content[3_000_001:3_000_002]
    assert len(list((cluster.directory / "object-store/checksums").rglob("sample.crc"))) == 1
