"""An Iceberg engine gets PostgreSQL's value, or an error that names the column."""

import json
import urllib.error
import urllib.request
from typing import Any

import duckdb
import pyarrow.parquet
import pytest

from harness import Cluster
from harness.readers import CATALOG_ENGINES, RESCALING_SETTINGS, attach_engine

UNREPRESENTABLE_VALUES = [
    ("numeric(6,2)", "NaN"),
    ("numeric", "-Infinity"),
    ("numeric", "1e18"),
    ("numeric", "1e-21"),
    ("date", "infinity"),
    ("timestamp", "-infinity"),
    ("timestamptz", "294276-01-01"),
    ("time", "24:00"),
    ("interval", "infinity"),
]
SCHEMA = """
CREATE DOMAIN price AS numeric;
CREATE TABLE fees (id int PRIMARY KEY, amount price, wei numeric(78,0), rounded numeric(5,-2), code char(4));
INSERT INTO fees VALUES (1, 9, 1e37, 1234, 'ab'), (2, 100, -5, 0, 'abcd'), (3, 25.500, 0, -50, ''),
    (4, -1 / 3.0, NULL, NULL, ' a'), (5, NULL, 1, 1, NULL);
CREATE TABLE short_fees AS TABLE fees; UPDATE short_fees SET amount = round(amount, 9);
CREATE TABLE licence AS SELECT 1 AS id;
CREATE TABLE endless AS SELECT 1 AS id;
CREATE TABLE defaulted AS SELECT 1 AS id;
CREATE TABLE swapped AS SELECT 1 AS a, 100 AS b;
CREATE TABLE searches AS SELECT 'a & (b & c)'::tsquery AS search, ARRAY[-'NaN'::float8] AS readings;
CREATE TABLE devices AS SELECT gen_random_uuid() AS id FROM generate_series(1, 20);
CREATE SCHEMA "Sales"; CREATE TABLE "Sales".total AS SELECT 1 AS amount;
CREATE SCHEMA sales; CREATE TABLE sales.total AS SELECT 2 AS amount;
CREATE TABLE "Twin" AS SELECT 1 AS amount; CREATE TABLE twin AS SELECT 2 AS amount;
CREATE TABLE twin_columns AS SELECT 1 AS "A", 2 AS a, 3 AS b;
"""
# Runs after the rows above are in column files.
CHANGES = """
ALTER TABLE fees ADD rate numeric DEFAULT 0.125, ADD unit char(5) DEFAULT 'kg';
ALTER TABLE short_fees ADD rate numeric DEFAULT 0.125, ADD unit char(5) DEFAULT 'kg';
ALTER TABLE licence ADD expires timestamptz DEFAULT '9999-12-31 23:59:59-08', ADD weight float8 DEFAULT 'infinity',
    ADD founded date DEFAULT '0044-03-15 BC';
ALTER TABLE endless ADD expires date DEFAULT 'infinity';
ALTER TABLE defaulted ADD quantity int DEFAULT 4;
ALTER TABLE swapped RENAME a TO old_a; ALTER TABLE swapped RENAME b TO a;
"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster({"settings.max_staleness_seconds": 1200, **RESCALING_SETTINGS}, computes=1)
    for script in (SCHEMA, CHANGES):
        cluster.query(script)
        cluster.tier()
    return cluster


def load_table_as_java(cluster: Cluster, table: str, version: str) -> Any:
    """Returns the reply, or the message of the error."""
    token = cluster.get_config()["credentials"]["analytics_token"]
    client = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    client.addheaders = [
        ("Authorization", f"Bearer {token}"),
        ("X-Client-Version", f"Apache Iceberg {version} (commit 0)"),
    ]
    url = f"{cluster.get_catalog_uri()}/v1"
    prefix = json.load(client.open(f"{url}/config"))["overrides"]["prefix"]
    try:
        return json.load(client.open(f"{url}/{prefix}/namespaces/public/tables/{table}"))
    except urllib.error.HTTPError as error:
        return json.load(error)["error"]["message"]


@pytest.mark.parametrize("engine", CATALOG_ENGINES)
def test_unbounded_numeric_is_a_decimal_and_char_has_no_padding(cluster: Cluster, engine: str) -> None:
    columns = "id, amount, wei, rounded, code::text, rate, unit::text"
    # ClickHouse is refused the 20 fractional digits of -1 / 3.0.
    table = "short_fees" if engine == "clickhouse" else "fees"
    with attach_engine(cluster, engine) as reader:
        for condition in ("id > 0", "amount > 10", "code = 'ab'", "unit = 'kg'"):
            expected = cluster.query(f"SELECT {columns} FROM {table} WHERE {condition} ORDER BY id")
            assert expected and sorted(reader.read_rows(table, condition)) == expected, condition


def test_interval_is_a_number_with_the_order_of_postgres(cluster: Cluster) -> None:
    values = "{9 days,10 days,240 hours,1 mon,30 days,-00:00:00.5,1 year -1 day,NULL}"
    cluster.query(f"CREATE TABLE waits AS SELECT * FROM unnest('{values}'::interval[]) WITH ORDINALITY AS _ (span, id)")
    cluster.tier()
    sql = "SELECT id, rank() OVER (ORDER BY span NULLS LAST) FROM waits ORDER BY id"
    assert cluster.query(sql, "duckdb") == cluster.query(sql)
    assert cluster.query("SELECT min(span), max(span) FROM waits", "duckdb") == [(-0.5, 359 * 86_400)]
    for literal in ("'1 day'", "interval '1 day'"):
        with pytest.raises(duckdb.Error):
            cluster.query(f"SELECT id FROM waits WHERE span > {literal}", "duckdb")


def test_unrepresentable_value_is_refused_until_it_is_purged(cluster: Cluster) -> None:
    for index, (type_name, value) in enumerate(UNREPRESENTABLE_VALUES):
        cluster.query(f"CREATE TABLE special_{index} AS VALUES (1, NULL), (2, '{value}'::{type_name})")
    cluster.tier()
    with cluster.connect_duckdb() as connection:
        for index in range(len(UNREPRESENTABLE_VALUES)):
            with pytest.raises(duckdb.Error, match=r"column2.* cannot hold"):
                connection.execute(f"SELECT count(column2) FROM special_{index}")
            assert connection.execute(f"FROM special_{index}__partial ORDER BY 1").fetchall() == [(1,), (2,)]
        with pytest.raises(duckdb.Error, match=r"expires.* cannot hold"):
            connection.execute("FROM endless")
    cluster.query("UPDATE special_0 SET column2 = 7 WHERE column1 = 2")
    cluster.run_command("purge", "special_0")
    assert cluster.query("SELECT sum(column2) FROM special_0", "duckdb") == [(7,)]


def test_default_that_iceberg_cannot_express_is_stored_in_the_files(cluster: Cluster) -> None:
    sql = "SELECT id, extract(year FROM expires), weight, founded - date '2000-01-01' FROM licence"
    assert cluster.query(sql, "duckdb") == cluster.query(sql)


def test_value_that_does_not_parse_from_its_text_shows_that_text(cluster: Cluster) -> None:
    sql = "SELECT search::text, readings::text FROM searches"
    assert cluster.query(sql, "duckdb") == cluster.query(sql)


def test_names_that_differ_only_in_case_are_not_confused(cluster: Cluster) -> None:
    with cluster.connect_duckdb() as connection:
        for table in ('"Sales".total', "sales.total", '"Twin"', "twin", "twin_columns"):
            with pytest.raises(duckdb.Error, match="only in case"):
                connection.execute(f"FROM {table}")
    with attach_engine(cluster, "pyiceberg") as reader:
        assert [reader.read_rows(name) for name in ("Twin", "twin", "twin_columns")] == [[(1,)], [(2,)], [(1, 2, 3)]]


def test_uuid_column_has_no_bounds_in_the_footer(cluster: Cluster) -> None:
    [file] = json.loads(cluster.run_command("files", "--json", "--table=devices"))["files"]
    [path] = cluster.list_objects(file["path"].rsplit("/", 1)[1])
    assert not pyarrow.parquet.read_metadata(path).row_group(0).column(0).statistics.has_min_max


def test_java_client_is_refused_the_files_that_its_version_misreads(cluster: Cluster) -> None:
    for table, old_version, fixed_version in (("defaulted", "1.11.0", "1.12.0"), ("swapped", "1.4.2", "1.5.0")):
        assert "run `waterline purge`" in load_table_as_java(cluster, table, old_version)
        assert load_table_as_java(cluster, table, fixed_version)["metadata"]
        cluster.run_command("purge", table)
        assert load_table_as_java(cluster, table, old_version)["metadata"]["format-version"] == 2


def test_metadata_suits_java_clients(cluster: Cluster) -> None:
    versions = []
    for sql in ("CREATE TABLE altered AS SELECT 1 AS id", "ALTER TABLE altered ADD b int", "TRUNCATE altered"):
        cluster.query(sql)
        cluster.tier()
        reply = load_table_as_java(cluster, "altered", "1.9.2")
        assert reply["storage-credentials"] == [] and reply["config"]["s3.session-token"]
        assert reply["metadata"]["properties"]["read.parquet.vectorization.enabled"] == "false"
        versions.append(reply["metadata"])
    assert len({metadata["table-uuid"] for metadata in versions}) == 1
    assert versions[0]["current-schema-id"] != versions[1]["current-schema-id"]
