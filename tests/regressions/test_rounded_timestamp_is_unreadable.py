"""A timestamp that PostgreSQL rounds past its maximum must be readable after it is committed."""

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

MAX_TIMESTAMP = "294276-12-31 23:59:59.999999"


def check_row_is_readable(connection, column_type):
    connection.execute(f"CREATE TABLE offers (id integer PRIMARY KEY, valid_until {column_type})")
    connection.execute(f"INSERT INTO offers VALUES (1, '2030-01-01'), (2, '{MAX_TIMESTAMP}')")
    outcomes = []
    for sql in ("SELECT id FROM offers WHERE valid_until > '2020-01-01'", "DELETE FROM offers WHERE id = 2"):
        try:
            outcomes.append(connection.execute(sql).statusmessage)
        except psycopg.Error as error:
            outcomes.append(f"{error.sqlstate}: {error}")
    assert outcomes == ["SELECT 2", "DELETE 1"]


@pytest.mark.parametrize("column_type", ["timestamp(0)", "timestamptz(3)"])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_rounded_maximum_timestamp_is_readable(cluster, column_type):
    with cluster.connect_postgres() as connection:
        check_row_is_readable(connection, column_type)


@pytest.mark.parametrize("column_type", ["timestamp(0)", "timestamptz(3)"])
def test_rounded_maximum_timestamp_is_readable_control(column_type):
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        check_row_is_readable(connection, column_type)
