"""A table scan must not fail in a comparison that no row reaches."""

import pytest

from harness import Cluster
from harness.oracle import Oracle


def test_empty_table_evaluates_no_bound(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE events (tenant int)",
            "SELECT * FROM events WHERE tenant = (SELECT 1 / count(*) FROM events)",
        )


@pytest.mark.parametrize("bound", ["(SELECT 1 / $2)", "invert_number($2)", "1 / $2"])
def test_bound_fails_only_if_a_row_reaches_it(shared_cluster: Cluster, bound: str) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            f"""CREATE TABLE events (id int PRIMARY KEY, kind int, tenant int);
                INSERT INTO events SELECT id, id / 1000, id % 3 FROM generate_series(1, 5000) id;
                CREATE FUNCTION invert_number(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1 / n; END';
                SET plan_cache_mode = force_generic_plan;
                CREATE FUNCTION list_events(int, int) RETURNS SETOF int LANGUAGE plpgsql AS
                    'BEGIN RETURN QUERY SELECT id FROM events WHERE kind >= $1 AND tenant = {bound}; END'""",
            *(f"SELECT list_events({kind}, {divisor})" for kind in (9, 3, 0) for divisor in (0, 1)),
        )


def test_parallel_query_that_writes_evaluates_its_bound(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE events AS SELECT id, id % 3 AS tenant FROM generate_series(1, 50000) id; ANALYZE events",
            "SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0",
            "SET app.tenant = 1; SET app.other = 'x'",
            "CREATE TABLE copies AS SELECT id FROM events WHERE tenant = current_setting('app.tenant')::int",
            "SELECT count(*) FROM events WHERE id < 0 AND tenant = current_setting('app.other')::int",
        )
