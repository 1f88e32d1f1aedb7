"""The statements of BI tools run on a query server, as a whole or in their large part, with PostgreSQL's results."""

import re
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from analytics.offload_comparison import fetch_outcome
from harness import Cluster
from harness.offload import count_offloads, explain_offload, fetch_offloaded
from harness.workload import load_history

BI_SCRIPT = re.sub(r"(?m)^--.*\n", "", Path(__file__).with_name("bi_queries.sql").read_text())
BI_QUERIES = [sql.strip() for sql in BI_SCRIPT.split(";\n") if sql.strip()]
TOTALS = "(SELECT region, count(*) AS order_count, sum(total_amount) AS total FROM orders GROUP BY 1)"
EVENTS = """
    CREATE TABLE events AS
    SELECT id, (ARRAY['a"b', E'c\\\\d\\n', 'é', 'Road 7', 'STREET', NULL])[1 + id % 6] AS label, id / 8.0 AS amount,
           jsonb_build_object('items', jsonb_build_array(id, jsonb_build_object('kind', 'k' || id % 3))) AS details
    FROM generate_series(1, 60) AS id"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster(computes=1, log_nodes=1, page_servers=2)
    load_history(cluster, 3000)
    cluster.query(f"{EVENTS}; ANALYZE")
    return cluster


@pytest.fixture(scope="module")
def local(cluster: Cluster) -> Iterator[psycopg.Connection]:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.enable_offload = off")
        yield connection


@pytest.fixture(scope="module")
def offloading(cluster: Cluster) -> Iterator[psycopg.Connection]:
    """Its threshold is above 0, so a statement must also gain from a query server."""
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 50")
        yield connection


@pytest.mark.parametrize("sql", BI_QUERIES, ids=lambda sql: str(BI_QUERIES.index(sql) + 1))
def test_tool_query_is_offloaded(cluster: Cluster, local, offloading, sql: str) -> None:
    assert explain_offload(offloading, sql).node_name, offloading.execute(f"EXPLAIN ANALYZE {sql}").fetchall()
    assert fetch_offloaded(cluster, offloading, sql) == local.execute(sql).fetchall()


@pytest.mark.parametrize(
    "expression",
    [
        "jsonb_build_object('z', label, 'amount', amount, 'is_odd', id % 2 = 1, 'z', details, '\"', label)::text",
        "details #>> '{items,1,kind}'",
        "jsonb_extract_path(details, 'items', '-2')::text",
        "substring(label FROM '(Road|STREET|é) ?')",
        "regexp_replace(label, 'road|street', '<\\&>', 'i')",
    ],
)
def test_expression_is_offloaded(cluster: Cluster, local, offloading, expression: str) -> None:
    sql = f"SELECT {expression}, sum(amount::float8), avg(id::real) FROM events GROUP BY 1 ORDER BY 1"
    assert fetch_offloaded(cluster, offloading, sql) == local.execute(sql).fetchall()


@pytest.mark.parametrize(
    ("template", "is_offloaded"),
    [
        ("SELECT region FROM {0} WHERE total = (SELECT max(total) FROM {0})", False),
        ("SELECT array_agg(total ORDER BY total) FROM {0} JOIN {0} USING (total)", False),
        ("WITH sums AS NOT MATERIALIZED {0} SELECT array_agg(1) FROM sums JOIN sums AS copies USING (total)", False),
        ("WITH sums AS {0} SELECT region FROM sums WHERE total = (SELECT max(total) FROM sums)", True),
    ],
)
def test_float_sum_equals_itself(local, offloading, template: str, is_offloaded: bool) -> None:
    sql = template.format("(SELECT region, sum(total_amount::float8 / 7) AS total FROM orders GROUP BY 1)")
    assert bool(explain_offload(offloading, sql).node_name) == is_offloaded
    assert offloading.execute(sql).fetchall() == local.execute(sql).fetchall() != []


@pytest.mark.parametrize("pattern", ["Ro|Road", "(R|Road)", "R*(Road|o)", "(R(o)|Road)", "(Ro|x)|Road"])
def test_alternation_finds_the_longest_match(local, offloading, pattern: str) -> None:
    sql = f"SELECT max(regexp_substr(label, '{pattern}')) FROM events WHERE label = 'Road 7'"
    assert offloading.execute(sql).fetchall() == local.execute(sql).fetchall() == [("Road",)]


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT array_agg(region) FROM (SELECT * FROM {TOTALS} ORDER BY total DESC)",
        f"SELECT array_agg(1) FROM {TOTALS}",
        "SELECT array_agg(total) FROM (SELECT count(*) AS total FROM orders)",
        f"SELECT region, total FROM {TOTALS} LEFT JOIN unnest('{{uk}}'::text[]) AS name ON name = region ORDER BY 1",
        f"SELECT a.region, array_agg(b.region ORDER BY b.region) FROM {TOTALS} AS a JOIN {TOTALS} AS b "
        "ON a.total < b.total GROUP BY 1 ORDER BY 1",
        f"SELECT step, (SELECT array_agg(order_count * step ORDER BY region) FROM {TOTALS}) "
        "FROM generate_series(1, 3) AS step, (SELECT 1 OFFSET 0)",
    ],
)
def test_subquery_of_an_ineligible_statement_is_offloaded(cluster: Cluster, local, offloading, sql: str) -> None:
    expected_rows = local.execute(sql).fetchall()
    assert explain_offload(offloading, sql).node_name
    assert fetch_offloaded(cluster, offloading, sql) == expected_rows
    with offloading.transaction(force_rollback=True), offloading.cursor("rows", scrollable=True) as cursor:
        cursor.execute(sql)
        assert cursor.fetchall() == expected_rows
        cursor.scroll(0, "absolute")
        assert cursor.fetchall() == expected_rows
        offloading.execute("UPDATE orders SET status = status WHERE order_id = 1")
        offload_count = count_offloads(cluster)
        assert offloading.execute(sql).fetchall() == expected_rows
        assert count_offloads(cluster) == offload_count, "the transaction has written to the table"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT array_agg(total) FROM {TOTALS} WHERE region = 'uk'",
        f"SELECT array_agg(region ORDER BY region) FROM {TOTALS} WHERE order_count > 300",
        "SELECT array_agg(total) FROM (SELECT customer_id, count(*) / (customer_id - 1) AS total FROM orders "
        "GROUP BY 1 ORDER BY 1) WHERE customer_id > 1",
        "WITH regions AS MATERIALIZED (SELECT 'uk' AS region) "
        "SELECT array_agg(total) FROM (SELECT count(*) AS total FROM orders JOIN regions USING (region))",
        "SELECT (SELECT array_agg(total) FROM (SELECT count(*) AS total FROM orders WHERE line_count = step)) "
        "FROM generate_series(1, 3) AS step, (SELECT 1 OFFSET 0)",
    ],
)
def test_subquery_that_depends_on_its_statement_keeps_its_result(local, offloading, sql: str) -> None:
    expected_rows = fetch_outcome(local, sql)
    assert isinstance(expected_rows, list)
    assert fetch_outcome(offloading, sql) == expected_rows
