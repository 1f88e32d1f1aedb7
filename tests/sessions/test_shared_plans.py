"""Sessions that alternate on a backend keep its plans, unless one may hold a value that is another session's."""

from collections.abc import Iterator
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster

ROUND_COUNT = 20
SCHEMA = """CREATE EXTENSION pg_stat_statements;
CREATE TABLE items (id int PRIMARY KEY, name text); INSERT INTO items SELECT n, n FROM generate_series(1, 100) AS n;
CREATE FUNCTION format_number(number int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN number; END';
CREATE FUNCTION double_number(number int) RETURNS int LANGUAGE sql IMMUTABLE RETURN 2 * number;
CREATE FUNCTION find_item(number int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE item_name text = format_number(double_number(number));
    BEGIN RETURN (SELECT id FROM items WHERE id = 2 * number AND name IN (item_name, format_number(number))); END $$;
CREATE FUNCTION get_tenant() RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS $$ BEGIN RETURN current_setting('app.tenant'); END $$;
CREATE FUNCTION wrap_tenant() RETURNS int LANGUAGE sql STABLE RETURN get_tenant();
CREATE FUNCTION assign_tenant() RETURNS int LANGUAGE plpgsql
    AS $$ DECLARE tenant int = get_tenant(); BEGIN RETURN tenant; END $$;
CREATE FUNCTION add_tenant(number int) RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS $$ BEGIN RETURN number + get_tenant(); END $$;
CREATE DOMAIN tenant_id AS int CHECK (VALUE = get_tenant());
CREATE TYPE tenant_row AS (id int);
CREATE FUNCTION convert_row(tenant_row) RETURNS int LANGUAGE sql STABLE RETURN ($1).id + get_tenant();
CREATE CAST (tenant_row AS int) WITH FUNCTION convert_row AS ASSIGNMENT;
CREATE FUNCTION cast_row(value tenant_row) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN value; END $$;
CREATE TYPE ranked_row AS (id int);
CREATE FUNCTION compare_rows(first ranked_row, second ranked_row) RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS $$ BEGIN RETURN (first.id - second.id) * (2 * current_setting('app.tenant')::int - 1); END $$;
CREATE OPERATOR CLASS ranked_order DEFAULT FOR TYPE ranked_row USING btree
    AS FUNCTION 1 compare_rows(ranked_row, ranked_row)"""
COUNT_PLANS = "SELECT coalesce(sum(plans), 0), coalesce(sum(calls), 0) FROM pg_stat_statements WHERE query LIKE %s"


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    settings = ["shared_preload_libraries = 'pg_stat_statements'", "pg_stat_statements.track = all"]
    settings.append("pg_stat_statements.track_planning = on")
    cluster = start_shared_cluster({"compute.postgres_settings": settings}, computes=1)
    cluster.query(SCHEMA)
    return cluster


@pytest.fixture
def sessions(shared_cluster: Cluster, request) -> Iterator[list[psycopg.Connection]]:
    """Two sessions of a new pool, whose `app.tenant` is their index."""
    with ExitStack() as stack:
        options = f"-c app.test={abs(hash(request.node.name))}"
        connections = [stack.enter_context(shared_cluster.connect_postgres(options=options)) for _ in range(2)]
        for tenant, connection in enumerate(connections):
            connection.execute(f"SET app.tenant = {tenant}")
        shared_cluster.query("SELECT pg_stat_statements_reset()")
        yield connections


def count_plans_and_calls(cluster: Cluster, pattern: str) -> tuple[int, int]:
    with cluster.connect_postgres() as connection:
        return connection.execute(COUNT_PLANS, [pattern]).fetchall()[0]


def test_immutable_function_keeps_plans(shared_cluster: Cluster, sessions):
    for number, session in enumerate(sessions * ROUND_COUNT, 1):
        assert session.execute("SELECT find_item(%s)", [number], prepare=True).fetchall() == [(2 * number,)]
        session.execute("SELECT format_number(id) FROM items WHERE id = 1", prepare=True)
    plan_count, call_count = count_plans_and_calls(shared_cluster, "SELECT format_number(id)%")
    assert call_count == 2 * ROUND_COUNT
    # Each session may have its own prepared statement, on a backend of its own.
    assert plan_count <= 4


@pytest.mark.parametrize(
    "expression",
    [
        "get_tenant()",
        "wrap_tenant()",
        "assign_tenant()",
        "add_tenant(0)",
        "add_tenant(id - 1)",
        "add_tenant(%(zero)s)",
        "%(tenant)s::int::tenant_id",
        "current_setting('app.tenant')::int::tenant_id + %(zero)s",
        "cast_row(ROW(0))",
        "(greatest('(0)'::ranked_row, '(1)')).id",
        "(ARRAY['(0)'::ranked_row] < ARRAY['(1)'::ranked_row])::int",
        "(record_lt(ROW('(0)'::ranked_row), ROW('(1)'::ranked_row)))::int",
    ],
)
def test_folded_value_stays_in_its_session(sessions, expression: str):
    for _ in range(ROUND_COUNT):
        for tenant, session in enumerate(sessions):
            sql = f"SELECT {expression} FROM items WHERE id = 1"
            assert session.execute(sql, {"zero": 0, "tenant": tenant}, prepare=True).fetchall() == [(tenant,)]


@pytest.mark.parametrize("has_parameters", [False, True], ids=["simple", "unnamed"])
def test_pg_stat_statements_counts_cached_statements(shared_cluster: Cluster, sessions, has_parameters: bool):
    def run_statements() -> None:
        for number, session in enumerate(sessions * ROUND_COUNT, 1):
            text = "x" * (2 * ROUND_COUNT - number)
            sql = "SELECT name || {}, true, 7 FROM items WHERE id = {};"
            arguments = (
                (sql.format("%s", "%s"), [text, number]) if has_parameters else (sql.format(f"'{text}'", number),)
            )
            assert session.execute(*arguments, prepare=False).fetchall() == [(f"{number}{text}", True, 7)]

    def list_entries() -> list[tuple]:
        sql = "SELECT queryid, query, calls, rows FROM pg_stat_statements WHERE query ^@ 'SELECT name'"
        return shared_cluster.query(sql)

    # A setting that differs would also empty the cache, so the reference comes first.
    for session in sessions:
        session.execute("SET waterline.statement_cache_size = 0")
    run_statements()
    expected_entries = list_entries()
    assert [entry[2:] for entry in expected_entries] == [(2 * ROUND_COUNT, 2 * ROUND_COUNT)]
    for session in sessions:
        session.execute("RESET waterline.statement_cache_size")
    # The second reset removes the entry of a statement that is already cached.
    for _ in range(2):
        shared_cluster.query("SELECT pg_stat_statements_reset()")
        run_statements()
        assert list_entries() == expected_entries
        assert count_plans_and_calls(shared_cluster, "SELECT name%")[0] <= ROUND_COUNT // 2


@pytest.mark.parametrize("has_parameters", [False, True], ids=["simple", "unnamed"])
def test_pg_stat_statements_stores_no_literal(shared_cluster: Cluster, sessions, has_parameters: bool):
    """One of the executions builds the generic plan, while the statement has no entry."""
    sql = "SELECT 'secret', name FROM items WHERE id = {}"
    arguments = (sql.format("%s"), [1]) if has_parameters else (sql.format(1),)
    for _ in range(10):
        shared_cluster.query("SELECT pg_stat_statements_reset()")
        sessions[0].execute(*arguments, prepare=False)
        [(text,)] = shared_cluster.query("SELECT query FROM pg_stat_statements WHERE query ~ 'FROM items'")
        assert "secret" not in text


def test_cached_statement_reports_its_query_id(shared_cluster: Cluster, sessions):
    sql = "SELECT query_id FROM pg_stat_get_activity(NULL) WHERE query_id <> {} AND pid = pg_backend_pid()"
    query_ids = {sessions[0].execute(sql.format(number), prepare=False).fetchall()[0] for number in range(10)}
    assert list(query_ids) == shared_cluster.query(
        "SELECT queryid FROM pg_stat_statements WHERE query ^@ 'SELECT query_id F'"
    )
