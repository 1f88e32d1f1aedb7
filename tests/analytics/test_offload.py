"""A compute node sends large queries to a query server, and they keep their meaning."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import Any

import psycopg
import pytest

from analytics.offload_comparison import ENGINE, fetch_outcome, run_offload_seed
from analytics.runner import CLUSTER_SETTINGS, Report
from harness import Cluster
from harness.offload import Offload, explain_offload, fetch_offloaded
from harness.polling import wait_until
from harness.workload import load_history, read_statements

Connection = psycopg.Connection[Any]
OFFLOAD_ALL = "SET waterline.offload_min_rows = 0"
TOTAL = "SELECT sum(amount) FROM sales"
INITIAL_TOTAL = [(Decimal("5050.00"),)]
ENDLESS_QUERY = "SELECT count(*) FROM sales, generate_series(1, 1000000000000) AS number WHERE number % 1000 + id = 0"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster(CLUSTER_SETTINGS)
    cluster.query("CREATE ROLE analyst")
    return cluster


@pytest.fixture
def connection(cluster: Cluster) -> Iterator[Connection]:
    cluster.query("""
        DROP TABLE IF EXISTS sales CASCADE;
        CREATE TABLE sales (id int PRIMARY KEY, owner text, amount numeric(12,2), sold_at timestamptz);
        INSERT INTO sales SELECT id, (ARRAY['analyst', 'other'])[1 + id % 2], id, date '2024-01-01' + id
        FROM generate_series(1, 100) AS id""")
    cluster.query("ANALYZE sales")
    with cluster.connect_postgres() as connection:
        connection.execute(OFFLOAD_ALL)
        yield connection


def test_reports_are_offloaded_by_default(cluster: Cluster) -> None:
    load_history(cluster, 110_000)
    cluster.query("ANALYZE")
    with cluster.connect_postgres() as connection, cluster.connect_postgres() as local:
        local.execute("SET waterline.enable_offload = off")
        for sql in read_statements("reports.sql"):
            assert fetch_offloaded(cluster, connection, sql) == local.execute(sql).fetchall()
        for sql in [
            "SELECT * FROM orders WHERE order_id = 7",
            "SELECT sum(quantity) FROM orders JOIN order_lines USING (order_id) WHERE customer_id = 7",
            "SELECT * FROM orders ORDER BY order_id LIMIT 10",
        ]:
            assert explain_offload(connection, sql) == Offload(None, None)
        assert "large share" in str(explain_offload(connection, "SELECT order_id FROM orders").reason)
    cluster.query("DROP TABLE orders, order_lines, refunds, customers, products CASCADE")


def test_generated_statements_have_equal_results(cluster: Cluster, is_full_size: bool) -> None:
    report = Report()
    for seed in range(50 if is_full_size else 1):
        run_offload_seed(cluster, seed, 60, report)
    assert report.differences == []
    assert report.get_refused_share(ENGINE) < 0.6, report.refusals


@pytest.mark.parametrize(
    ("sql", "reason"),
    [
        ("SELECT corr(amount, id) FROM sales", "the function corr(double precision,double precision)"),
        ("SELECT count(*) FROM sales WHERE random() < 2", "volatile"),
        ("SELECT count(*) FROM (SELECT FROM sales FOR SHARE)", "locks or changes rows"),
        ("WITH deleted AS (DELETE FROM sales WHERE id = 1) SELECT count(*) FROM sales", "locks or changes rows"),
        ('SELECT max(owner COLLATE "unicode") FROM sales', "collation"),
        pytest.param(f"SELECT sum(id{' + id' * 1000}) FROM sales", "200 levels", id="deep expression"),
        ("SELECT count(*) FROM sales, pg_am", "not stored"),
        ("SELECT count(DISTINCT owner::date) FROM sales WHERE id = 0", "the cast from text to date"),
        ("SELECT string_agg(owner, ',') FROM sales", "string_agg without ORDER BY"),
    ],
)
def test_explain_names_the_reason(connection: Connection, sql: str, reason: str) -> None:
    assert reason in str(explain_offload(connection, sql).reason)


def test_postgres_computes_constants_and_outputs(cluster: Cluster, connection: Connection) -> None:
    sql = """SELECT to_char(sum(amount), 'FM9,999.00'), jsonb_build_object(owner, count(*)) FROM sales
             WHERE sold_at < now() AND owner = reverse('rehto') GROUP BY owner"""
    assert fetch_offloaded(cluster, connection, sql) == [("2,500.00", {"other": 50})]
    assert "Remote SQL: SELECT" in str(connection.execute(f"EXPLAIN {sql}").fetchall())


def test_conversions_to_text_follow_the_output_styles(cluster: Cluster, connection: Connection) -> None:
    sql = "SELECT string_agg(concat(id, '/', sold_at::date), ',' ORDER BY sold_at DESC) FROM sales WHERE id < 3"
    assert fetch_offloaded(cluster, connection, sql) == [("2/2024-01-03,1/2024-01-02",)]
    connection.execute("SET DateStyle = German")
    assert connection.execute(sql).fetchall() == [("2/03.01.2024,1/02.01.2024",)]
    assert "DateStyle" in str(explain_offload(connection, sql).reason)


def test_json_and_regular_expressions(cluster: Cluster, connection: Connection) -> None:
    connection.execute("ALTER TABLE sales ADD details jsonb")
    connection.execute("UPDATE sales SET details = jsonb_build_object('owner', owner, 'tax', id / 10.0)")
    sql = """SELECT details -> 'owner', sum((details ->> 'tax')::numeric) FROM sales
             WHERE owner ~ '^an' AND details ? 'tax' GROUP BY 1"""
    assert fetch_offloaded(cluster, connection, sql) == [("analyst", 255)]


def test_errors_are_those_of_postgres(connection: Connection) -> None:
    assert fetch_outcome(connection, "SELECT sum(1 / (id - 50)) FROM sales") == "22012"
    assert fetch_outcome(connection, "SELECT sum(id * 100000000) FROM sales") == "22003"
    sql = "SELECT sum(CASE WHEN id > {} THEN current_setting('app.missing')::int END) FROM sales"
    assert fetch_outcome(connection, sql.format(100)) == [(None,)]
    assert fetch_outcome(connection, sql.format(99)) == "42704"


def test_names_and_parameters_stay_text(cluster: Cluster, connection: Connection) -> None:
    connection.execute('ALTER TABLE sales RENAME owner TO "a""; b/../c"')
    connection.execute("""UPDATE sales SET "a""; b/../c" = $$\\' OR true --$$ WHERE id = 3""")
    connection.execute("SET plan_cache_mode = force_generic_plan")
    connection.execute(
        'PREPARE total(text, int[]) AS SELECT sum(id) FROM sales WHERE "a""; b/../c" = $1 OR id = ANY($2)'
    )
    assert fetch_offloaded(cluster, connection, "EXECUTE total($$\\' OR true --$$, '{10,NULL}')") == [(13,)]
    assert fetch_offloaded(cluster, connection, "EXECUTE total(NULL, '{1,4}')") == [(5,)]
    assert connection.execute("EXECUTE total('analyst', '{}')").fetchall() == [(2550,)]


def test_views_row_security_and_revoke(cluster: Cluster, connection: Connection) -> None:
    connection.execute("""
        CREATE VIEW own_sales WITH (security_invoker) AS SELECT *, to_jsonb(id) FROM sales;
        GRANT SELECT ON sales, own_sales TO analyst; ALTER TABLE sales ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON sales USING (owner = current_user AND id <= current_setting('app.max_id')::int)""")
    connection.execute("PREPARE total AS SELECT sum(id) FROM own_sales")
    assert fetch_offloaded(cluster, connection, "EXECUTE total") == [(5050,)]
    connection.execute("SET ROLE analyst")
    for max_id, expected in [(4, 6), (6, 12)]:
        connection.execute(f"SET app.max_id = {max_id}")
        assert fetch_offloaded(cluster, connection, "EXECUTE total") == [(expected,)]
    assert connection.execute("SELECT count(*) FROM sales WHERE 1 / (id - 3) IS NOT NULL").fetchall() == [(3,)]
    cluster.query("REVOKE SELECT ON sales FROM analyst", compute_index=1)
    assert fetch_outcome(connection, "EXECUTE total") == "42501"


def test_transaction_sees_its_own_writes(cluster: Cluster, connection: Connection) -> None:
    with connection.transaction():
        with connection.transaction(force_rollback=True):
            connection.execute("DELETE FROM sales WHERE id = 50")
            assert connection.execute(TOTAL).fetchall() == [(5000,)]
            assert "has changed" in str(explain_offload(connection, TOTAL).reason)
        assert connection.execute(TOTAL).fetchall() == INITIAL_TOTAL
    assert fetch_offloaded(cluster, connection, TOTAL) == INITIAL_TOTAL


def test_own_write_to_a_partition(cluster: Cluster, connection: Connection) -> None:
    connection.execute("""
        CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (0) TO (10);
        CREATE TABLE new_events PARTITION OF events DEFAULT; INSERT INTO events VALUES (1), (20)""")
    assert fetch_offloaded(cluster, connection, "SELECT sum(id) FROM events") == [(21,)]
    with connection.transaction():
        connection.execute("INSERT INTO new_events VALUES (300)")
        assert connection.execute("SELECT sum(id) FROM events").fetchall() == [(321,)]
        assert fetch_offloaded(cluster, connection, "SELECT sum(id) FROM events WHERE id BETWEEN 0 AND 9") == [(1,)]


def test_past_read_omits_a_later_partition(cluster: Cluster, connection: Connection) -> None:
    connection.execute("""
        CREATE TABLE visits (id int) PARTITION BY LIST (id);
        CREATE TABLE visits_1 PARTITION OF visits FOR VALUES IN (1); INSERT INTO visits VALUES (1)""")
    connection.execute(f"SET waterline.read_lsn = {cluster.get_current_lsn()}")
    cluster.query("INSERT INTO visits VALUES (1)")
    assert fetch_offloaded(cluster, connection, "SELECT sum(id) FROM visits") == [(1,)]
    cluster.query("CREATE TABLE visits_2 PARTITION OF visits FOR VALUES IN (2); INSERT INTO visits VALUES (2)")
    assert connection.execute("SELECT sum(id) FROM visits").fetchall() == [(1,)]


def test_isolation_levels(cluster: Cluster, connection: Connection) -> None:
    def check_repeatable_read() -> bool:
        with connection.transaction():
            connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            [(total,)] = connection.execute(TOTAL).fetchall()
            cluster.query("UPDATE sales SET amount = amount + 1 WHERE id = 1", compute_index=1)
            assert connection.execute(TOTAL).fetchall() == [(total,)]
            cluster.tier()
            assert connection.execute(TOTAL).fetchall() == [(total,)]
            is_offloaded = explain_offload(connection, TOTAL).node_name is not None
        assert fetch_offloaded(cluster, connection, TOTAL) == [(total + 1,)]
        return is_offloaded

    wait_until(check_repeatable_read, "an offloaded statement in REPEATABLE READ")
    connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert "SERIALIZABLE" in str(explain_offload(connection, TOTAL).reason)


def test_cursors(cluster: Cluster, connection: Connection) -> None:
    with connection.transaction():
        connection.execute(
            "DECLARE totals SCROLL CURSOR WITH HOLD FOR SELECT sum(id) FROM sales GROUP BY owner ORDER BY owner"
        )
        connection.execute("DECLARE matches CURSOR FOR SELECT id FROM sales WHERE amount = 7")
        cluster.query("DELETE FROM sales WHERE id = 2", compute_index=1)
        assert connection.execute("FETCH 2 totals").fetchall() == [(2550,), (2500,)]
        assert connection.execute("FETCH PRIOR totals").fetchall() == [(2550,)]
        connection.execute("FETCH matches")
        assert connection.execute("DELETE FROM sales WHERE CURRENT OF matches RETURNING id").fetchall() == [(7,)]
    assert connection.execute("FETCH ALL totals").fetchall() == [(2500,)]


def test_create_table_as(cluster: Cluster, connection: Connection) -> None:
    fetch_offloaded(cluster, connection, f"DROP TABLE IF EXISTS totals; CREATE TABLE totals AS {TOTAL}")
    assert cluster.query("TABLE totals") == INITIAL_TOTAL


def test_large_new_relations_need_no_analyze(cluster: Cluster, connection: Connection) -> None:
    connection.execute("""
        CREATE TABLE pairs WITH (autovacuum_enabled = off) AS SELECT id FROM sales, generate_series(1, 1000);
        CREATE MATERIALIZED VIEW pairs_view WITH (autovacuum_enabled = off) AS TABLE pairs WITH NO DATA;
        REFRESH MATERIALIZED VIEW pairs_view; RESET waterline.offload_min_rows""")
    for name in ("pairs", "pairs_view"):
        sql = f"SELECT reltuples FROM pg_class WHERE relname = '{name}'"
        assert cluster.query(sql, compute_index=1) == [(100_000,)]
        assert fetch_offloaded(cluster, connection, f"SELECT sum(id) FROM {name}") == [(5_050_000,)]
    connection.execute("DROP TABLE pairs CASCADE")


def test_cancellation_stops_the_query_server(cluster: Cluster, connection: Connection) -> None:
    def count_running_statements() -> float:
        return cluster.get_metrics("query-0").get("waterline_query_running_statements", 0)

    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(fetch_outcome, connection, ENDLESS_QUERY)
        try:
            wait_until(count_running_statements, "the statement to start")
        finally:
            connection.cancel()
        assert outcome.result() == "57014"
    wait_until(lambda: count_running_statements() == 0, "the canceled statement to stop")
    connection.execute("SET statement_timeout = '500ms'")
    assert fetch_outcome(connection, ENDLESS_QUERY) == "57014"
    wait_until(lambda: count_running_statements() == 0, "the statement to stop after its timeout")
