"""Loads the records into DuckDB, and evaluates `violations.sql`."""

from pathlib import Path

import duckdb

from harness.engines import quote_literal
from stress.recorder import FINAL_TABLES

JSON_COLUMNS = {
    "snapshots": {
        **dict.fromkeys(("machine", "start_time", "end_time", "lsn"), "bigint"),
        **dict.fromkeys(("reader", "engine"), "text"),
        "receipts": "bigint[][]",
        "totals": "struct(name text, aggregates bigint[])[]",
    },
    "definitions": dict.fromkeys(("compute_index", "expected", "actual"), "bigint"),
    "errors": {
        **dict.fromkeys(("client", "code", "message"), "text"),
        **dict.fromkeys(("compute_index", "start_time", "end_time"), "bigint"),
    },
    "faults": {**dict.fromkeys(("kind", "node_name"), "text"), **dict.fromkeys(("start_time", "end_time"), "bigint")},
}
EXAMPLE_COUNT = 3
SUMMARY_QUERIES = (
    "PIVOT (SELECT kind_name, outcome_name FROM requests) ON outcome_name ORDER BY kind_name",
    """WITH acknowledged AS (FROM commits WHERE outcome_name = 'acknowledged'),
            seconds AS (SELECT count(*) AS n FROM acknowledged GROUP BY end_time // 1000000),
            pauses AS (SELECT end_time - lag(end_time) OVER (ORDER BY end_time) AS pause FROM acknowledged)
       SELECT (SELECT count(*) FROM acknowledged) AS acknowledged_writes, median(n) AS median_per_second,
              max(n) AS peak_per_second, (SELECT round(max(pause) / 1e6, 1) FROM pauses) AS longest_pause_seconds,
              (SELECT count(*) FROM commits WHERE outcome_name = 'unknown') AS unknown_that_committed,
              (SELECT count(*) FROM observations) AS rows_in_replies
       FROM seconds""",
    """SELECT kind_name, round(approx_quantile(end_time - start_time, 0.5) / 1e3, 1) AS p50_ms,
              round(approx_quantile(end_time - start_time, 0.99) / 1e3, 1) AS p99_ms
       FROM requests WHERE outcome_name = 'acknowledged' GROUP BY ALL ORDER BY ALL""",
    # The first customers are the busiest. A quantile for every customer would exhaust the memory.
    """SELECT customer_id AS busiest_customer, count(*) AS writes,
              round(approx_quantile(end_time - start_time, 0.5) / 1e3, 1) AS p50_ms,
              round(approx_quantile(end_time - start_time, 0.99) / 1e3, 1) AS p99_ms
       FROM commits WHERE customer_id BETWEEN 1 AND 3 GROUP BY ALL ORDER BY ALL""",
    "SELECT count(DISTINCT expected) AS definitions, count(*) AS reads_of_them FROM definitions",
    """SELECT reader, engine, count(*) AS snapshots, round(greatest(max(lag), 0) / 1e6, 1) AS max_lag_seconds
       FROM snapshot_headers LEFT JOIN (SELECT rank, lag FROM snapshot_lags) USING (rank) GROUP BY ALL ORDER BY ALL""",
    """SELECT client, code, count(*) AS count, left(mode(message), 110) AS commonest_message
       FROM errors GROUP BY ALL ORDER BY ALL""",
    """SELECT kind AS fault, count(*) AS count, round(sum(end_time - start_time) / 1e6) AS seconds
       FROM faults GROUP BY ALL ORDER BY ALL""",
)


def load_records(directory: Path, max_staleness_seconds: float, clock_skew_ms: float) -> duckdb.DuckDBPyConnection:
    """`clock_skew_ms` bounds the difference between the clocks of two client machines."""
    database = duckdb.connect(config={"autoinstall_known_extensions": False, "temp_directory": f"{directory}/spill"})
    database.execute("SET enable_progress_bar = false")
    # A low estimate of its input would make an ASOF join quadratic.
    database.execute("SET asof_loop_join_threshold = 0")
    database.execute(f"SET VARIABLE max_staleness = {int(max_staleness_seconds * 1e6)}")
    database.execute(f"SET VARIABLE clock_skew = {int(clock_skew_ms * 1e3)}")
    patterns = {"operations": "*.operations.parquet"} | {f"final_{name}": f"final_{name}.*" for name in FINAL_TABLES}
    for name, pattern in patterns.items():
        database.execute(f"CREATE TABLE {name} AS FROM read_parquet({quote_literal(str(directory / pattern))})")
    for name, columns in JSON_COLUMNS.items():
        database.execute(f"CREATE TABLE {name} ({', '.join(f'{column} {type}' for column, type in columns.items())})")
        for path in directory.glob(f"*.{name}.json"):
            database.execute(f"INSERT INTO {name} FROM read_json(?, columns = ?)", [str(path), columns])
    return database


def format_table(relation: duckdb.DuckDBPyRelation) -> str:
    rows = [[str(value) for value in row] for row in (relation.columns, *relation.fetchall())]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def list_violation_names(database: duckdb.DuckDBPyConnection) -> list[str]:
    views = database.execute("SELECT view_name FROM duckdb_views() WHERE view_name LIKE 'violation_%'").fetchall()
    return [view.removeprefix("violation_") for (view,) in views]


def find_violations(database: duckdb.DuckDBPyConnection, names: list[str] | None = None) -> dict[str, str]:
    """Returns the count and examples of each kind of violation that occurred, of `names` or else of all."""
    for file_name in ("history.sql", "violations.sql"):
        database.execute(Path(__file__).with_name(file_name).read_text())
    violations = {}
    for name in names or list_violation_names(database):
        database.execute(f"CREATE OR REPLACE TEMPORARY TABLE found AS FROM violation_{name}")
        [(count,)] = database.execute("SELECT count(*) FROM found").fetchall()
        if count:
            examples = format_table(database.sql(f"FROM found LIMIT {EXAMPLE_COUNT}"))
            violations[name] = f"{count} rows, such as\n{examples}"
    return violations


def check_records(database: duckdb.DuckDBPyConnection) -> None:
    """Prints a summary, and fails with `AssertionError` if a promise was broken."""
    violations = find_violations(database)
    print("\n\n".join(format_table(database.sql(query)) for query in SUMMARY_QUERIES), end="\n\n")
    assert not violations, "\n\n".join(f"{name}: {description}" for name, description in violations.items())
    print("No promise was broken.")
