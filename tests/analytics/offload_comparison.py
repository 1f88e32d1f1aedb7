"""Runs generated statements on a compute node with and without the query server, and compares the outcomes."""

import re
from collections import Counter
from dataclasses import dataclass
from random import Random
from typing import Any

import psycopg

from analytics.clauses import ClauseGenerator
from analytics.expressions import ORDERED_KINDS, ExpressionGenerator, list_table_columns
from analytics.queries import QueryGenerator
from analytics.reports import REPORT_SETUP, ReportGenerator
from analytics.runner import EVALUATE_FUNCTION, Report
from analytics.values import generate_setup
from harness import Cluster
from harness.offload import explain_offload

ENGINE = "offload"
SESSION_SETTINGS = {
    "TimeZone": ["UTC", "UTC", "America/New_York", "Asia/Kolkata", "Australia/Lord_Howe", "Europe/Dublin", "CET", "-3"],
    "DateStyle": ["ISO, MDY", "ISO, DMY", "German", "SQL, DMY", "Postgres"],
    "IntervalStyle": ["postgres", "sql_standard", "iso_8601"],
    "extra_float_digits": ["1", "1", "0", "-3"],
    "bytea_output": ["hex", "escape"],
    "timezone_abbreviations": ["Default", "Default", "Australia", "India"],
}
CLAUSE_QUERY_FACTOR = 4
LOCAL_TIMEOUT = "5s"
QUERY_CANCELED = "57014"

# The rows as the server formats them, or an error's SQLSTATE.
Outcome = list[tuple[bytes | None, ...]] | str


@dataclass
class OffloadComparison:
    local: psycopg.Connection[Any]
    offloading: psycopg.Connection[Any]
    report: Report

    def choose_settings(self, random: Random) -> str:
        script = "".join(f"SET {name} = '{random.choice(values)}'; " for name, values in SESSION_SETTINGS.items())
        self.local.execute(script)
        self.offloading.execute(script)
        return script

    def check_query(self, settings: str, sql: str, is_ordered: bool = False, requires_error: bool = False) -> None:
        """Without `requires_error`, a plan may skip the expression that fails in another."""
        expected = fetch_outcome(self.local, sql)
        if expected == QUERY_CANCELED or (isinstance(expected, str) and not requires_error):
            self.report.counts[ENGINE, "skipped"] += 1
            return
        actual = fetch_outcome(self.offloading, sql)
        if actual != expected and (is_ordered or isinstance(actual, str) or Counter(actual) != Counter(expected)):
            outcome = "different"
            self.report.differences.append(f"{ENGINE}: {settings}{sql}\n  => {describe_difference(expected, actual)}")
        elif isinstance(expected, str):
            outcome = "failed in both"
        elif reason := explain_offload(self.offloading, sql).reason:
            outcome = "refused"
            self.report.refusals[re.sub(r"\(.*\)|\d+", "", reason)[:120]] += 1
        else:
            outcome = "equal"
        self.report.counts[ENGINE, outcome] += 1

    def check_expression(self, settings: str, random: Random) -> None:
        """Compares the rows on which PostgreSQL can evaluate an expression, and one on which it fails."""
        depth = random.choice([1, 1, 2, 3])
        generator = ExpressionGenerator(random, list_table_columns("facts"), is_stable=False)
        expression = generator.generate_expression(random.choice(ORDERED_KINDS), depth)
        with self.local.transaction():
            self.local.execute("SET LOCAL statement_timeout = 0")
            outcomes = self.local.execute("SELECT * FROM evaluate(%s)", [f"{expression}::text"]).fetchall()
        # PostgreSQL can compute the outermost select list itself, but not that of a subquery.
        prefix = f"SELECT * FROM (SELECT id, {expression} AS value FROM facts WHERE id IN"
        if valid_ids := [str(row_id) for row_id, _, has_failed in outcomes if not has_failed]:
            id_list = ", ".join(valid_ids)
            self.check_query(settings, f"{prefix} ({id_list}))")
            self.check_query(settings, f"SELECT id, {expression} FROM facts WHERE id IN ({id_list})")
            self.check_query(settings, f"SELECT DISTINCT ({expression}) IS NULL FROM facts WHERE id IN ({id_list})")
        if depth == 1 and (failing_ids := [row_id for row_id, _, has_failed in outcomes if has_failed]):
            self.check_query(settings, f"{prefix} ({random.choice(failing_ids)}))", requires_error=True)


def fetch_outcome(connection: psycopg.Connection[Any], sql: str) -> Outcome:
    try:
        result = connection.execute(sql).pgresult
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate
    assert result is not None
    return [tuple(result.get_value(row, column) for column in range(result.nfields)) for row in range(result.ntuples)]


def describe_difference(expected: Outcome, actual: Outcome) -> str:
    if isinstance(expected, str) or isinstance(actual, str) or Counter(expected) == Counter(actual):
        return f"expected {expected[:5]!r}, got {actual[:5]!r}"
    missing, extra = Counter(expected) - Counter(actual), Counter(actual) - Counter(expected)
    return f"missing {list(missing)[:3]}, extra {list(extra)[:3]}"


def run_offload_seed(cluster: Cluster, seed: int, query_count: int, report: Report) -> None:
    """Compares `query_count` each of expressions, queries and reports, and more clauses, over rows in every tier."""
    random = Random(seed)
    cluster.query(REPORT_SETUP[0])
    *tiered_scripts, recent_script = generate_setup(random)
    for script in tiered_scripts:
        cluster.query(script)
        cluster.tier()
    for script in (recent_script, REPORT_SETUP[1], EVALUATE_FUNCTION, "ANALYZE"):
        cluster.query(script)
    with cluster.connect_postgres() as local, cluster.connect_postgres() as offloading:
        local.execute(f"SET waterline.enable_offload = off; SET statement_timeout = '{LOCAL_TIMEOUT}'")
        offloading.execute("SET waterline.offload_min_rows = 0")
        comparison = OffloadComparison(local, offloading, report)
        for _ in range(query_count):
            settings = comparison.choose_settings(random)
            comparison.check_expression(settings, random)
            comparison.check_query(settings, *QueryGenerator(random).generate_statement())
            comparison.check_query(settings, ReportGenerator(random).generate_statement(), is_ordered=True)
        for _ in range(CLAUSE_QUERY_FACTOR * query_count):
            comparison.check_query("", *ClauseGenerator(random).generate_statement())
