"""The query server must resolve the name of a type, function, operator or relation as PostgreSQL does, or fail."""

import adbc_driver_manager
import pytest

from harness import Cluster

SCHEMA = """
CREATE EXTENSION citext; CREATE SCHEMA shop; CREATE SCHEMA compatibility;
CREATE SCHEMA legacy; CREATE DOMAIN legacy.date AS timestamp;
CREATE TYPE priority AS ENUM ('low', 'high'); CREATE TYPE shop.priority AS ENUM ('high', 'low');
CREATE DOMAIN sku AS text;
CREATE TABLE tickets (id int, email citext, urgency priority, title varchar(9), code sku, day date, fee numeric);
INSERT INTO tickets VALUES (1, 'A@example.com', 'low', 'Ab', 'Cd', '2024-02-03', 1.25);
CREATE TABLE pg_am AS SELECT 1 AS id;
SET search_path = shop; CREATE TABLE tasks AS SELECT 'low'::priority AS urgency;
SET search_path = compatibility, public;
CREATE FUNCTION date_trunc(text, date) RETURNS date RETURN $2;
CREATE FUNCTION round(float8, int) RETURNS numeric RETURN 0;
CREATE FUNCTION length(varchar, int DEFAULT 0) RETURNS int RETURN $2;
CREATE FUNCTION lower(sku) RETURNS text RETURN '';
CREATE FUNCTION concat(VARIADIC int[]) RETURNS text RETURN '';
CREATE FUNCTION keep_none(varchar, varchar) RETURNS varchar RETURN NULL;
CREATE AGGREGATE max(varchar) (SFUNC = keep_none, STYPE = varchar);
CREATE OPERATOR || (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = keep_none);
CREATE FUNCTION is_similar(varchar, varchar) RETURNS bool RETURN upper($1) = upper($2);
CREATE OPERATOR = (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = is_similar);
"""
ENUM_ORDER = "SELECT 'low'::priority < 'high'::priority FROM "
CITEXT_FILTER = "SELECT count(*) FROM public.tickets WHERE email = 'a@example.com'"
OVERLOADED_EXPRESSIONS = [
    *("date_trunc('month', day)::text", "length(title)", "lower(code)", "concat(id, id)"),
    *("max(title)", "max(title) OVER ()", "title || title", "title = 'AB'"),
]


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    return shared_cluster


@pytest.mark.parametrize(
    ("search_path", "sql", "message"),
    [
        ("shop", CITEXT_FILTER, "citext"),
        ("shop, public", ENUM_ORDER + "tickets", "the type priority"),
        ("public", ENUM_ORDER + "shop.tasks", "the type priority"),
        ("legacy, pg_catalog", "SELECT '2024-01-01 10:00'::date::text", "before pg_catalog"),
        ("public", "SELECT count(*) FROM pg_am", "not visible to analytics"),
        *(
            ("public, compatibility", f"SELECT {expression} FROM tickets", "user-defined overload")
            for expression in OVERLOADED_EXPRESSIONS
        ),
    ],
)
def test_name_of_another_object_is_refused(cluster: Cluster, search_path: str, sql: str, message: str) -> None:
    cluster.query(f"ALTER DATABASE postgres SET search_path = {search_path}")
    expected = cluster.query(sql)
    with pytest.raises(adbc_driver_manager.Error, match=message):
        # Reached without an error, this shows whether the result is also wrong.
        assert cluster.query(sql, "query-server") == expected


@pytest.mark.parametrize(
    ("search_path", "sql"),
    [
        ("shop, public", CITEXT_FILTER + " AND email = 'A@EXAMPLE.COM'::citext"),
        ("shop", "SELECT email FROM public.tickets WHERE email::text = 'A@example.com'"),
        ("shop, public", ENUM_ORDER + "tickets, tasks"),
        ("public, shop", ENUM_ORDER + "tickets, tasks"),
        ("public", "SELECT urgency > 'high'::shop.priority FROM shop.tasks"),
        ("legacy", "SELECT '2024-01-01 10:00'::date::text"),
        ("public", "SELECT count(*) FROM public.pg_am"),
        ("public, compatibility", "SELECT round(fee, 1), pg_catalog.length(title), id = '1' FROM tickets"),
        ("public, compatibility", "SELECT date_trunc('month', day::timestamp), max(id) OVER () FROM tickets"),
        *(("public", f"SELECT {expression} FROM tickets") for expression in OVERLOADED_EXPRESSIONS),
    ],
)
def test_result_equals_postgres(cluster: Cluster, search_path: str, sql: str) -> None:
    earlier_lsn = cluster.get_current_lsn()
    cluster.query(f"ALTER DATABASE postgres SET search_path = {search_path}")
    for lsn in (None, earlier_lsn, cluster.get_current_lsn()):
        assert cluster.query(sql, "query-server", at_lsn=lsn) == cluster.query(sql)
