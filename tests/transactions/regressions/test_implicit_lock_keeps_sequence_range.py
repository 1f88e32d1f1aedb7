"""With CACHE 1, `nextval` under a lock that a statement takes by itself must exceed the earlier holders' values."""

from collections.abc import Iterator

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

SCHEMA = """
DROP SCHEMA public CASCADE;
CREATE SCHEMA public;
CREATE SEQUENCE versions;
CREATE TABLE streams (id int PRIMARY KEY);
CREATE TABLE readers (stream_id int REFERENCES streams);
CREATE TABLE events (position int, version bigint DEFAULT nextval('versions'));
INSERT INTO streams VALUES (1);
INSERT INTO readers VALUES (1);
CREATE FUNCTION add_reader() RETURNS void LANGUAGE sql
    AS 'INSERT INTO readers VALUES (1); INSERT INTO events VALUES (2)';
"""
FIRST_EVENT, SECOND_EVENT = "INSERT INTO events VALUES (1)", "INSERT INTO events VALUES (2)"
ROW_HOLDER = 1, f"SELECT FROM streams FOR UPDATE; {FIRST_EVENT}"
TABLE_LOCK = "LOCK events IN SHARE MODE"
STEPS = {
    "table": [(1, f"{TABLE_LOCK}; {FIRST_EVENT}"), (0, SECOND_EVENT)],
    "savepoint": [
        (1, f"BEGIN; SAVEPOINT s; {TABLE_LOCK}; SELECT nextval('versions'); ROLLBACK TO s"),
        (0, SECOND_EVENT),
        (1, "INSERT INTO events VALUES (1, lastval()); COMMIT"),
    ],
    "remote_reader": [(1, FIRST_EVENT), (1, f"{TABLE_LOCK}; TABLE events"), (0, SECOND_EVENT)],
    "local_reader": [(1, FIRST_EVENT), (0, f"{TABLE_LOCK}; TABLE events"), (0, SECOND_EVENT)],
    "foreign_key": [ROW_HOLDER, (0, "BEGIN"), (0, "INSERT INTO readers VALUES (1)"), (0, SECOND_EVENT), (0, "COMMIT")],
    "foreign_key_batch": [
        ROW_HOLDER,
        (0, "BEGIN; INSERT INTO streams VALUES (2)"),
        (0, "INSERT INTO readers VALUES (2), (2), (1), (1)"),
        (0, f"{SECOND_EVENT}; COMMIT"),
    ],
    "foreign_key_in_function": [ROW_HOLDER, (0, "SELECT add_reader()")],
}


@pytest.fixture(scope="module", params=["waterline", "stock_postgres_control"])
def urls(request, start_shared_cluster) -> Iterator[list[str]]:
    if request.param == "waterline":
        cluster = start_shared_cluster(computes=2)
        yield [cluster.get_postgres_url(index) for index in range(2)]
    else:
        with run_stock_postgres() as url:
            yield [url, url]


@pytest.mark.parametrize("case", STEPS)
def test_values_ascend_under_implicit_lock(urls: list[str], case: str) -> None:
    with psycopg.connect(urls[0], autocommit=True) as first, psycopg.connect(urls[1], autocommit=True) as second:
        first.execute(SCHEMA)
        # This statement takes a range of values, and does not use it up.
        first.execute("SELECT nextval('versions') FROM generate_series(1, 50)")
        for node_index, statement in STEPS[case]:
            [first, second][node_index].execute(statement)
        assert first.execute("SELECT position FROM events ORDER BY version").fetchall() == [(1,), (2,)]
