"""Runs one seed's queries on each engine, and classifies the outcomes."""

import re
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from random import Random
from typing import Any

import adbc_driver_manager
import duckdb
import psycopg
import pyarrow

from analytics.catalog_queries import generate_catalog_query
from analytics.expressions import ALL_KINDS, ExpressionGenerator, list_table_columns
from analytics.queries import QueryGenerator
from analytics.reports import REPORT_SETUP, ReportGenerator
from analytics.values import generate_setup
from harness import Cluster
from harness.engines import Row

# Of a `citext` column, the catalog queries read only the text.
CLUSTER_SETTINGS = {"settings.fold_interval_ms": 3_600_000, "analytics.allow_plain_text_comparison": True}
REFUSAL = re.compile(r"(not supported by the query server|query server limit exceeded): [^\"(;\d]*")
CRASH = re.compile(r"(\(|code = )(Internal|Unknown|Unavailable)\b|INTERNAL Error")
TIMEOUT = re.compile("DeadlineExceeded|Timeout expired")
TIMEOUT_SECONDS = 60
EVALUATE_FUNCTION = """
    CREATE OR REPLACE FUNCTION evaluate(expression text) RETURNS TABLE (row_id int, result text, has_failed bool) AS $$
    BEGIN
        FOR row_id IN SELECT id FROM facts ORDER BY id LOOP
            BEGIN
                EXECUTE format('SELECT %s, false FROM facts WHERE id = $1', expression)
                INTO result, has_failed USING row_id;
            EXCEPTION WHEN others THEN
                result := SQLERRM;
                has_failed := true;
            END;
            RETURN NEXT;
        END LOOP;
    END $$ LANGUAGE plpgsql"""


@dataclass
class Report:
    # By engine and outcome.
    counts: Counter[tuple[str, str]] = field(default_factory=Counter)
    refusals: Counter[str] = field(default_factory=Counter)
    differences: list[str] = field(default_factory=list)

    def get_refused_share(self, engine: str) -> float:
        """Of the queries that PostgreSQL answers."""
        refused_count = self.counts[engine, "refused"]
        return refused_count / max(1, refused_count + self.counts[engine, "equal"])

    def format_summary(self) -> str:
        counts = ", ".join(f"{engine} {outcome}: {count}" for (engine, outcome), count in sorted(self.counts.items()))
        return f"{counts}; refused: " + ", ".join(
            f"{engine} {self.get_refused_share(engine):.1%}" for engine in sorted({engine for engine, _ in self.counts})
        )


def replace_nans(rows: list[Row]) -> list[Row]:
    return [tuple("NaN" if value != value else value for value in row) for row in rows]


@dataclass
class Comparison:
    engine: str
    fetch_rows: Callable[[str], list[Row]]
    postgres: psycopg.Connection[Any]
    report: Report

    def check_result(self, sql: str, expected: list[Row] | str, is_ordered: bool = False) -> None:
        """`expected` is PostgreSQL's result or its error message."""
        difference = None
        try:
            actual = replace_nans(self.fetch_rows(sql))
        except (adbc_driver_manager.Error, pyarrow.ArrowException, OSError, duckdb.Error) as error:
            outcome = "failed in both" if isinstance(expected, str) else "refused"
            refusal = REFUSAL.search(str(error))
            if CRASH.search(str(error)):
                difference = str(error)
            elif TIMEOUT.search(str(error)):
                outcome = "timed out"
                print(f"No result after {TIMEOUT_SECONDS} s: {sql}", flush=True)
            elif outcome == "refused":
                self.report.refusals[refusal[0] if refusal else re.sub(r'".*"|\d+', "", str(error))[:120]] += 1
        else:
            outcome = "equal"
            if isinstance(expected, str):
                difference = f"PostgreSQL fails with {expected!r}, but the result is {actual[:5]}"
            else:
                expected_counts, actual_counts = Counter(replace_nans(expected)), Counter(actual)
                if expected_counts != actual_counts:
                    difference = f"missing {list(expected_counts - actual_counts)[:3]}"
                    difference += f", extra {list(actual_counts - expected_counts)[:3]}"
                elif is_ordered and actual != expected:
                    difference = f"the order is {actual[:10]}, not {expected[:10]}"
        self.report.counts[self.engine, "different" if difference else outcome] += 1
        if difference:
            self.report.differences.append(f"{self.engine}: {sql}\n  => {difference}")

    def check_query(self, sql: str, is_ordered: bool = False) -> None:
        try:
            expected = self.postgres.execute(sql).fetchall()
        except psycopg.Error:
            # Such as a FULL JOIN without an equality. Whether an expression fails also depends on the plan.
            self.report.counts[self.engine, "skipped"] += 1
        else:
            self.check_result(sql, expected, is_ordered)

    def check_expression(self, random: Random) -> None:
        """Compares the rows on which PostgreSQL can evaluate an expression, and one on which it fails."""
        generator = ExpressionGenerator(random, list_table_columns("facts"), is_stable=False)
        depth = random.choice([1, 1, 2, 3])
        expression = (
            generator.generate_expression(random.choice([*ALL_KINDS, "bool", "text", "timestamp"]), depth) + "::text"
        )
        with self.postgres.transaction():
            # The session's `statement_timeout` only skips slow queries. Here it would fail the run.
            self.postgres.execute(f"SET LOCAL statement_timeout = '{TIMEOUT_SECONDS}s'")
            outcomes = self.postgres.execute("SELECT * FROM evaluate(%s)", [expression]).fetchall()
        if expected := [(row_id, result) for row_id, result, has_failed in outcomes if not has_failed]:
            self.check_result(
                f"SELECT id, {expression} FROM facts WHERE id IN ({', '.join(str(row[0]) for row in expected)})",
                expected,
            )
        # In a nested expression, either engine may skip an operand that fails.
        if depth == 1 and (failures := [(row_id, message) for row_id, message, has_failed in outcomes if has_failed]):
            row_id, message = random.choice(failures)
            self.check_result(f"SELECT {expression} FROM facts WHERE id = {row_id}", message)


def fetch_flight_rows(cursor: Any, sql: str) -> list[Row]:
    columns = cursor.execute(sql).fetch_arrow_table().columns
    return list(zip(*(column.to_pylist() for column in columns), strict=True))


def run_seed(cluster: Cluster, postgres_url: str, seed: int, query_count: int, report: Report) -> None:
    """Runs `query_count` each of expressions, queries and reports on the query server, and a quarter on DuckDB."""
    random, report_random = Random(seed), Random(seed)
    cluster.flight_timeout_seconds = TIMEOUT_SECONDS
    with psycopg.connect(postgres_url, autocommit=True) as postgres:

        def run_script(script: str) -> None:
            postgres.execute(script)
            cluster.query(script)

        run_script(REPORT_SETUP[0])
        *tiered_scripts, recent_script = generate_setup(random)
        for script in tiered_scripts:
            run_script(script)
            cluster.tier()
        with cluster.connect_duckdb() as duckdb_connection:
            comparison = Comparison("duckdb", lambda sql: duckdb_connection.execute(sql).fetchall(), postgres, report)
            for _ in range(query_count // 4):
                comparison.check_query(generate_catalog_query(random))
        run_script(recent_script)
        run_script(REPORT_SETUP[1])
        postgres.execute(f"{EVALUATE_FUNCTION}; ANALYZE facts, details, few; SET statement_timeout = '2s'")
        for join_method in ("hash", "merge"):
            with cluster.connect_query_server(join_method=join_method) as connection, connection.cursor() as cursor:
                comparison = Comparison("query-server", partial(fetch_flight_rows, cursor), postgres, report)
                reports = replace(comparison, engine="query-server reports")
                for _ in range(query_count // 2):
                    comparison.check_expression(random)
                    sql, is_ordered = QueryGenerator(random).generate_statement()
                    comparison.check_query(f"/* join-method: {join_method} */ {sql}", is_ordered)
                    report_sql = ReportGenerator(report_random).generate_statement()
                    reports.check_query(f"/* join-method: {join_method} */ {report_sql}", is_ordered=True)
