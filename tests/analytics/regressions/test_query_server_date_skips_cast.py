"""The query server resolves `date(text)` as PostgreSQL does if a user has defined a cast from `text` to `date`."""

import adbc_driver_manager
import psycopg
import pytest

from harness import Cluster

SCHEMA = """
CREATE FUNCTION parse_day(text) RETURNS date IMMUTABLE RETURN to_date($1, 'YYYY-DD-MM');
CREATE CAST (text AS date) WITH FUNCTION parse_day(text);
CREATE TABLE events (id int PRIMARY KEY, day text); INSERT INTO events VALUES (1, '2024-03-04')"""


def test_date_function_is_refused(shared_cluster: Cluster) -> None:
    shared_cluster.query(SCHEMA)
    for query in ("SELECT date(day) FROM events", "SELECT pg_catalog.date(day) FROM events"):
        with pytest.raises(psycopg.errors.UndefinedFunction):
            shared_cluster.query(query)
        with pytest.raises(adbc_driver_manager.Error, match="user-defined cast from text to date"):
            shared_cluster.query(query, "query-server")
    query = "SELECT date(day::varchar), date(day::timestamp), date('2024-03-04') FROM events"
    assert shared_cluster.query(query, "query-server") == shared_cluster.query(query)


@pytest.mark.parametrize("clause", ["LIMIT", "OFFSET"])
def test_row_count_with_user_cast_is_refused(shared_cluster: Cluster, clause: str) -> None:
    shared_cluster.query("""
        DROP FUNCTION IF EXISTS count_characters CASCADE;
        CREATE FUNCTION count_characters(text) RETURNS bigint IMMUTABLE RETURN length($1);
        CREATE CAST (text AS bigint) WITH FUNCTION count_characters(text) AS ASSIGNMENT""")
    query = f"SELECT * FROM generate_series(1, 4) {clause} '03'"
    assert shared_cluster.query(query, "query-server") == shared_cluster.query(query)
    assert len(shared_cluster.query(f"{query}::text")) == 2
    with pytest.raises(adbc_driver_manager.Error, match="user-defined cast from text to bigint"):
        shared_cluster.query(f"{query}::text", "query-server")
