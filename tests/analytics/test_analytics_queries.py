"""The query server gives PostgreSQL's answer or an error that names the construct."""

import csv
import datetime
import re
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path

import adbc_driver_manager
import psycopg
import pytest

from analytics.runner import CLUSTER_SETTINGS, Report, run_seed
from harness import Cluster, CommandError
from harness.stock_postgres import run_stock_postgres

SQL_DIRECTORY = Path(__file__).parent


def read_statements(file_name: str) -> list[str]:
    return [statement.strip() for statement in (SQL_DIRECTORY / file_name).read_text().split(";\n")[:-1]]


@pytest.fixture(scope="module")
def postgres_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, postgres_url: str) -> Cluster:
    cluster: Cluster = start_shared_cluster(CLUSTER_SETTINGS, computes=1)
    schema = (SQL_DIRECTORY / "schema.sql").read_text()
    cluster.query(schema)
    with psycopg.connect(postgres_url) as postgres:
        postgres.execute(schema)
    return cluster


@pytest.mark.parametrize("tier", ["page servers", "column files"])
def test_queries_give_the_names_and_text_of_postgres(cluster: Cluster, postgres_url: str, tier: str) -> None:
    if tier == "column files":
        cluster.tier(evict=True)
    differences = {}
    with psycopg.connect(postgres_url) as postgres:
        for sql in read_statements("answered.sql"):
            with postgres.cursor().copy(f"COPY ({sql}) TO STDOUT (FORMAT csv, HEADER)") as copy:
                expected = b"".join(copy).decode()
            try:
                actual = cluster.run_command("query", "--format=csv", sql)
            except CommandError as error:
                actual = str(error)
            expected_rows, actual_rows = (
                [row or [""] for row in csv.reader(text.splitlines())] for text in (expected, actual)
            )
            if actual_rows != expected_rows:
                differences[sql] = (actual, expected)
    assert differences == {}


def test_refusals_name_the_construct(cluster: Cluster) -> None:
    for statement in read_statements("refused.sql"):
        comment, sql = statement.split("\n", 1)
        with pytest.raises(
            adbc_driver_manager.Error, match=f"not supported by the query server: .*{re.escape(comment[3:])}"
        ):
            cluster.query(sql, "query-server")


def test_results_and_parameters_have_native_types(cluster: Cluster) -> None:
    sql = """SELECT avg(factor), sum(factor), round(avg(factor), 2), 1 / 3.0, sum(id), extract(year FROM max(now())),
                    max(id) > 1, date '2024-01-01' + interval '1 hour', coalesce(max(id * 0.25), 0) FROM rates"""
    assert cluster.query(sql, "query-server") == cluster.query(sql)
    instant = datetime.datetime(2024, 3, 10, 1, 2, 3, 4, datetime.UTC)
    values = (
        1,
        0.1,
        Decimal("-0.50"),
        "it's",
        b"\0",
        True,
        None,
        instant,
        instant.date(),
        instant.time(),
        instant.replace(tzinfo=None),
    )
    with cluster.connect_query_server() as connection, connection.cursor() as cursor:
        assert cursor.execute(
            "SELECT " + ", ".join(f"${index + 1}" for index in range(len(values))), values
        ).fetchall() == [values]
        sql = "SELECT id FROM tickets WHERE opened + $1::int > $2 LIMIT $3"
        assert cursor.execute(sql, (1, "2024-03-10", 5)).fetchall() == [(1,)]
        assert cursor.execute("SELECT interval '1 month 2 days 3 us'").fetchall() == [((1, 2, 3000),)]


def test_command_prints_values_that_arrow_cannot_hold(cluster: Cluster) -> None:
    sql = """SELECT ends, ends::timestamptz, 'NaN'::numeric, timestamp '280000-01-01', timestamptz '2024-01-01',
                    time '24:00' FROM plans"""
    assert cluster.run_command("query", "--format=csv", sql).splitlines()[1:] == [
        "infinity,infinity,NaN,280000-01-01 00:00:00,2024-01-01T00:00:00Z,24:00:00"
    ]


def test_enum_order_is_that_of_the_database_and_the_position(cluster: Cluster) -> None:
    cluster.query("CREATE DATABASE sizes")
    with cluster.connect_postgres(database="sizes") as postgres:
        postgres.execute("CREATE TYPE size AS ENUM ('small', 'large')")
        postgres.execute("CREATE TABLE shirts AS SELECT unnest(enum_range(NULL::size)) AS size")
        old_lsn = cluster.get_current_lsn()
        postgres.execute("ALTER TYPE size RENAME VALUE 'small' TO 'tiny'")
        postgres.execute("ALTER TYPE size ADD VALUE 'usual' BEFORE 'large'")
        postgres.execute("INSERT INTO shirts VALUES ('usual')")
    for lsn, expected in [(old_lsn, "small,large"), (None, "tiny,usual,large")]:
        with cluster.connect_query_server("sizes", lsn) as connection, connection.cursor() as cursor:
            assert cursor.execute("SELECT string_agg(size::text, ',' ORDER BY size) FROM shirts").fetchall() == [
                (expected,)
            ]
            with pytest.raises(adbc_driver_manager.Error, match="invalid input value for enum"):
                cursor.execute("SELECT * FROM shirts WHERE size = 'huge'")


@pytest.mark.parametrize("join_method", ["hash", "merge"])
def test_subquery_sees_the_sign_of_an_outer_zero(cluster: Cluster, join_method: str) -> None:
    sql = """SELECT (SELECT count(*) FROM shop WHERE id > length(zero::text))
             FROM (VALUES ('0'::real), ('-0')) AS zeros(zero) ORDER BY 1"""
    with cluster.connect_query_server(join_method=join_method) as connection, connection.cursor() as cursor:
        assert cursor.execute(sql).fetchall() == [(1,), (2,)]


def test_window_above_a_filtered_outer_merge_join(cluster: Cluster) -> None:
    sql = """SELECT DISTINCT a.key, count(*) OVER (PARTITION BY a.key ORDER BY b.key NULLS FIRST)
             FROM (SELECT nullif(n % 7, 5) AS key, n FROM generate_series(1, 9000) AS n) AS a
             LEFT JOIN (SELECT nullif(n % 5, 4) AS key FROM generate_series(1, 10) AS n) AS b
             ON a.key = b.key AND n % 11 < 10 ORDER BY 1, 2"""
    with cluster.connect_query_server(join_method="merge") as connection, connection.cursor() as cursor:
        assert cursor.execute(sql).fetchall() == cluster.query(sql)


def test_case_mapping_of_every_character(cluster: Cluster) -> None:
    sql = """SELECT code, lower(chr(code)), upper(chr(code)), initcap(chr(code)) FROM generate_series(1, 131071) AS code
             WHERE code NOT BETWEEN 55296 AND 57343 AND lower(chr(code)) <> upper(chr(code)) ORDER BY code"""
    assert cluster.query(sql, "query-server") == cluster.query(sql)


@pytest.fixture(scope="module")
def report(cluster: Cluster, postgres_url: str, is_full_size: bool) -> Report:
    report = Report()
    for seed in range(100 if is_full_size else 2):
        run_seed(cluster, postgres_url, seed, 150, report)
    print(report.format_summary())
    return report


@pytest.mark.parametrize(
    ("engine", "max_refused_share"), [("query-server", 0.1), ("query-server reports", 0.001), ("duckdb", 0.5)]
)
def test_generated_queries_agree_with_postgres(report: Report, engine: str, max_refused_share: float) -> None:
    assert [difference for difference in report.differences if difference.startswith(engine)] == []
    assert report.get_refused_share(engine) < max_refused_share
