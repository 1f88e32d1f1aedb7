"""A pin from before the upgrade keeps its columns' types, whatever DDL runs afterwards."""

from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster
from harness.engines import Row
from harness.stock_postgres import run_stock_postgres
from upgrade.archive import extract_archive
from upgrade.history import BEFORE_PIN, PIN_NAME

QUERIES = [
    "SELECT sum(total), max(status) FROM orders",
    # The column `secret` was dropped between the pin and the upgrade.
    "SELECT upper(email), secret FROM customers ORDER BY phone",
    "SELECT max(amount), sum(listed), count(*) FILTER (WHERE code = 'ab') FROM fees",
    "SELECT max(amount) FROM events",
    "SELECT feeling > 'sad', duration > '1 day', address::text, numbers::text FROM structures",
    "SELECT small, big, bounded FROM scalars ORDER BY id",
]
CHANGES = {
    "none": [],
    "rewrite": ["VACUUM FULL orders, customers, fees, events, structures, scalars"],
    "drop": ["DROP TABLE orders, customers, fees, events, structures, scalars CASCADE", "DROP TYPE mood"],
    "collation": ['ALTER TABLE customers ALTER phone TYPE text COLLATE "unicode"'],
}


@pytest.fixture(scope="module")
def stock_rows() -> dict[str, list[Row]]:
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        for script in BEFORE_PIN:
            connection.execute(script)
        return {sql: connection.execute(sql).fetchall() for sql in QUERIES}


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with extract_archive(1) as directory, Cluster.create(directory) as cluster:
        yield cluster


@pytest.mark.parametrize("change", CHANGES)
def test_query_server_reads_the_pin(cluster: Cluster, stock_rows, change: str) -> None:
    [pin_line] = (line for line in cluster.run_command("pin list").splitlines() if line.startswith(PIN_NAME))
    for sql in CHANGES[change]:
        cluster.query(sql)
    for sql in QUERIES:
        assert cluster.query(sql, "query-server", at_lsn=int(pin_line.split()[1])) == stock_rows[sql], sql
