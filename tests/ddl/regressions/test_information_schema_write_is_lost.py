"""A write to a table of `information_schema` reaches every node, or is refused."""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

XFAIL_REASON = "other: A write to a built-in table of `information_schema`, such as `sql_features`, fails with 0A000."
# The statement for each table, and a condition that holds after it.
CASES = {
    "sql_parts": ("INSERT INTO {} (feature_id) VALUES ('new')", "bool_or(feature_id = 'new')"),
    "sql_sizing": ("DELETE FROM {}", "count(*) = 0"),
    "sql_implementation_info": ("UPDATE {} SET comments = 'new'", "bool_or(comments = 'new')"),
    "sql_features": ("TRUNCATE {}", "count(*) = 0"),
}


def check_write(writer_url: str, reader_url: str, table_name: str) -> None:
    (statement, condition), table = CASES[table_name], f"information_schema.{table_name}"
    with psycopg.connect(writer_url, autocommit=True) as writer, psycopg.connect(reader_url) as reader:
        sqlstate = run_statement(writer, statement.format(table)).sqlstate
        assert sqlstate in (None, "0A000")
        assert reader.execute(f"SELECT {condition} FROM {table}".encode()).fetchall() == [(sqlstate is None,)]


@pytest.mark.parametrize("table_name", CASES)
def test_write_reaches_other_node(shared_cluster: Cluster, table_name: str) -> None:
    check_write(shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(1), table_name)


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True, raises=psycopg.errors.FeatureNotSupported)
def test_write_is_accepted(shared_cluster: Cluster) -> None:
    assert shared_cluster.query("UPDATE information_schema.sql_parts SET comments = comments RETURNING 1")


def test_write_reaches_other_session_control() -> None:
    with run_stock_postgres() as url:
        for table_name in CASES:
            check_write(url, url, table_name)
