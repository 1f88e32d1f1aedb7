"""The query server must apply or refuse each setting of a database that changes PostgreSQL's answer."""

import itertools

import adbc_driver_manager
import psycopg
import pytest

from harness import Cluster
from harness.engines import Row, normalize_rows

# The events surround changes of the offset in New York, Paris and on Lord Howe Island, and the day that Samoa skipped.
SCHEMA = """
CREATE TABLE orders AS SELECT timestamptz '2024-01-01 02:00Z' AS created_at, 10 AS total;
CREATE SCHEMA shop; CREATE TABLE shop.orders AS SELECT created_at, 99 AS total FROM orders;
CREATE SCHEMA "a,""B"; CREATE TABLE "a,""B".orders AS SELECT created_at, 7 AS total FROM orders;
CREATE TABLE refunds AS SELECT 1 AS id; CREATE VIEW shop.refunds AS SELECT 2 AS id;
CREATE FUNCTION shop.abs(int) RETURNS int RETURN 0;
CREATE TABLE bookings AS SELECT tstzrange('2024-01-01', '2024-02-01') AS period;
CREATE TABLE events AS
    SELECT row_number() OVER () AS id, instant, instant::timestamp AS local_time, instant::date AS day FROM (
        SELECT start + step * interval '25 minutes' AS instant FROM generate_series(-90, 90) AS step,
            unnest('{2024-03-10, 2024-11-03, 2024-10-27, 2024-04-07, 2011-12-30}'::timestamptz[]) AS start
        UNION ALL SELECT unnest('{1850-01-01, 0044-03-15 BC, 9999-07-01, infinity, -infinity, NULL}'::timestamptz[]));
"""
REPORT = "SELECT created_at::date::text, total FROM orders"
EXPRESSIONS = [
    *("instant", "instant::date", "instant::time", "instant::timestamp", "concat(instant, '')"),
    *("day::timestamptz", "local_time::timestamptz", "local_time::text::timestamptz", "instant::text::timestamptz"),
    *(
        f"instant {operator} interval '{span}'"
        for operator in "+-"
        for span in ("1 day", "24:00", "1 mon -29 days 01:00")
    ),
    *(f"date_trunc('{unit}', instant)" for unit in ("hour", "day", "week", "month")),
    *(f"extract({unit} FROM instant)" for unit in ("epoch", "minute", "hour", "dow", "year")),
    *(f"{column} <= timestamptz '2024-11-03 05:30Z'" for column in ("instant", "local_time", "day")),
    *("local_time > timestamptz '2024-03-10 07:10Z'", "instant >= '2024-03-10'", "instant < date '2024-11-04'"),
    *("interval '1 day' + instant", "date_part('day', instant)", "date_trunc('month', day)", "instant > local_time"),
    *("age(instant, '2024-11-03 05:50Z')", "date_bin('1 day', instant, '2024-01-01')", "to_timestamp(id)"),
    *("instant AT TIME ZONE 'EST'", "local_time AT TIME ZONE 'Asia/Tokyo'", "date_trunc('day', instant, 'UTC')"),
    *("to_char(instant, 'YYYY-MM-DD HH24:MI TZ tz OF TZH:TZM')", "to_char(day, 'DD HH24 OF')", "'epoch'::timestamptz"),
    *("current_date = now()::date", "localtimestamp = now()::timestamp", "localtimestamp - (now() AT TIME ZONE 'UTC')"),
    *(
        "date_part('epoch', day)",
        "extract(epoch FROM day)",
        "day AT TIME ZONE 'UTC'",
        "date '2024-06-01' - instant",
        "date '2024-06-01' - local_time",
    ),
    *(
        "age(day, date '2024-06-01')",
        "date_bin('5 hours', day, date '2024-06-01')",
        "age(local_time, date '2024-06-01')",
    ),
    "count(*) OVER (ORDER BY instant RANGE '2 hours' PRECEDING)",
]


@pytest.fixture(scope="module")
def loaded_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    return shared_cluster


@pytest.fixture
def cluster(loaded_cluster: Cluster) -> Cluster:
    loaded_cluster.query("ALTER DATABASE postgres RESET ALL; ALTER ROLE ALL RESET ALL")
    return loaded_cluster


def compare_result(cluster: Cluster, sql: str) -> list[Row]:
    """Unlike `Cluster.query`, connects to PostgreSQL without options that override the database's settings."""
    with psycopg.connect(cluster.get_postgres_url()) as connection:
        expected = normalize_rows(connection.execute(sql).fetchall())
    assert cluster.query(sql, "query-server") == expected, sql
    return expected


@pytest.mark.parametrize(
    ("setting", "expected"),
    [
        ("timezone = 'America/New_York'", ("2023-12-31", 10)),
        ("search_path = shop, public", ("2024-01-01", 99)),
        ("search_path = shop", ("2024-01-01", 99)),
        ('search_path = "$user", absent, "a,""B", public, pg_catalog', ("2024-01-01", 7)),
        ("datestyle = iso, dmy", ("2024-01-01", 10)),
        ("work_mem = '8MB'", ("2024-01-01", 10)),
    ],
)
def test_setting_is_applied(cluster: Cluster, setting: str, expected: Row) -> None:
    assert compare_result(cluster, REPORT) == [("2024-01-01", 10)]
    earlier_lsn = cluster.get_current_lsn()
    cluster.query(f"ALTER DATABASE postgres SET {setting}")
    assert compare_result(cluster, REPORT) == [expected]
    assert cluster.query(REPORT, "query-server", at_lsn=earlier_lsn) == [expected]


@pytest.mark.parametrize(
    "zone", ["'America/New_York'", "'Australia/Lord_Howe'", "'Pacific/Apia'", "'Europe/Paris'", "-3.5", "0"]
)
def test_expressions_in_time_zone(cluster: Cluster, zone: str) -> None:
    cluster.query(f"ALTER DATABASE postgres SET timezone = {zone}")
    for expression in EXPRESSIONS:
        compare_result(cluster, f"SELECT id, ({expression})::text FROM events ORDER BY 1")
    for type_name, step in itertools.product(("timestamptz", "timestamp", "date"), ("1 day", "9 hours")):
        series = f"generate_series({type_name} '2024-03-08 02:30', '2024-04-09', '{step}')"
        compare_result(cluster, f"SELECT value::text AS label FROM {series} AS value ORDER BY value")


@pytest.mark.parametrize(
    ("setting", "sql", "message"),
    [
        *(
            (f"{name} = {value}", REPORT, name)
            for name, value in {
                "datestyle": "german",
                "intervalstyle": "iso_8601",
                "timezone_abbreviations": "'Australia'",
                "extra_float_digits": "0",
                "bytea_output": "escape",
                "standard_conforming_strings": "off",
                "array_nulls": "off",
                "transform_null_equals": "on",
            }.items()
        ),
        ("timezone = 'UTC+3'", REPORT, "the time zone"),
        ("timezone = 'Asia/Shanghai'", "SELECT created_at AT TIME ZONE 'CST' FROM orders", "abbreviation CST"),
        ("timezone = 'Asia/Shanghai'", "SELECT timestamptz '2024-01-01 00:00 CST'", "abbreviation CST"),
        ("timezone = 'Asia/Tokyo'", "SELECT period::text FROM bookings", "outside the time zone UTC"),
        (
            "timezone = 'Europe/Paris'",
            "SELECT count(*) OVER (ORDER BY instant RANGE '1 day' PRECEDING) FROM events",
            "outside the time zone UTC",
        ),
        ("search_path = shop, public", "SELECT id FROM refunds", "not visible to analytics"),
        ("search_path = ''", REPORT, "does not exist"),
        ("search_path = shop, pg_catalog", "SELECT abs(total) FROM orders", "before pg_catalog"),
    ],
)
def test_unsupported_setting_is_refused(cluster: Cluster, setting: str, sql: str, message: str) -> None:
    cluster.query(f"ALTER DATABASE postgres SET {setting}")
    with pytest.raises(adbc_driver_manager.Error, match=message):
        cluster.query(sql, "query-server")


@pytest.mark.parametrize("method", ["pglz", "lz4"])
def test_compressed_settings_are_read_from_column_files(cluster: Cluster, method: str) -> None:
    schemas = ", ".join(f"schema_of_a_tenant_with_the_number_{number}" for number in range(80))
    cluster.query(
        f"SET default_toast_compression = {method}; ALTER DATABASE postgres SET search_path = {schemas}, shop"
    )
    assert cluster.query("SELECT pg_column_compression(setconfig) FROM pg_db_role_setting") == [(method,)]
    cluster.tier(evict=True)
    assert compare_result(cluster, REPORT) == [("2024-01-01", 99)]


def test_precedence_of_sources(start_cluster) -> None:
    cluster: Cluster = start_cluster({"compute.postgres_settings": ["TimeZone = 'Asia/Tokyo'"]}, computes=1)
    sql = "SELECT extract(hour FROM timestamptz '2024-01-01 00:00Z')::int"
    for statement, expected_hour in (
        ("CREATE DATABASE other", 9),
        ("ALTER DATABASE other SET timezone = 'Europe/Paris'", 9),
        ("CREATE ROLE clerk; ALTER ROLE clerk SET timezone = 'Europe/Paris'", 9),
        ("ALTER ROLE ALL SET timezone = 'Asia/Dubai'", 4),
        ("ALTER DATABASE postgres SET timezone = 'UTC'", 0),
    ):
        cluster.query(statement)
        assert compare_result(cluster, sql) == [(expected_hour,)]


def test_field_order_keeps_the_date_format_of_postgres_settings(start_cluster) -> None:
    cluster: Cluster = start_cluster({"compute.postgres_settings": ["DateStyle = 'German'"]}, computes=1)
    sql = "SELECT date '2024-01-02'::text"
    cluster.query("ALTER DATABASE postgres SET datestyle = dmy")
    assert cluster.query(sql) == [("02.01.2024",)]
    with pytest.raises(adbc_driver_manager.Error, match="datestyle"):
        cluster.query(sql, "query-server")
    cluster.query("ALTER DATABASE postgres SET datestyle = iso")
    assert compare_result(cluster, sql) == [("2024-01-02",)]
