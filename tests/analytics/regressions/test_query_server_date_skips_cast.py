"""The query server resolves `date(text)` as PostgreSQL does if a user has defined a cast from `text` to `date`."""

import adbc_driver_manager
import psycopg
import pytest

from harness import Cluster

REASON = (
    "wrong answer: With a user-defined cast from `text` to `date`, the query server answers `date(text)` with the"
    " built-in conversion, where PostgreSQL fails with 42883."
)
SCHEMA = """
CREATE FUNCTION parse_day(text) RETURNS date IMMUTABLE RETURN to_date($1, 'YYYY-DD-MM');
CREATE CAST (text AS date) WITH FUNCTION parse_day(text);
CREATE TABLE events (id int PRIMARY KEY, day text); INSERT INTO events VALUES (1, '2024-03-04')"""
QUERY = "SELECT date(day) FROM events"


@pytest.mark.xfail(reason=REASON, raises=pytest.fail.Exception, strict=True)
def test_date_function_is_refused(shared_cluster: Cluster) -> None:
    shared_cluster.query(SCHEMA)
    with pytest.raises(psycopg.errors.UndefinedFunction):
        shared_cluster.query(QUERY)
    with pytest.raises(adbc_driver_manager.Error):
        shared_cluster.query(QUERY, "query-server")
