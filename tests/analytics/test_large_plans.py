"""Range joins, join filters, spilled joins, the aggregate cache and admission, compared with PostgreSQL's own plans."""

import subprocess
from contextlib import ExitStack

import pytest

from analytics.test_query_server import ENDLESS_QUERIES
from harness import Cluster, wait_until
from harness.bucket import list_current_files
from harness.engines import Row, normalize_rows
from harness.paths import WATERLINE_BINARY

JOINED = "SELECT count(*), count(o.id), count(l.id), sum(o.amount), sum(l.quantity) FROM orders AS o"
RANGE_QUERIES = [
    f"{JOINED} JOIN lines AS l USING (id)",
    f"{JOINED} LEFT JOIN lines AS l ON o.id = l.id AND l.quantity > o.region",
    f"{JOINED} RIGHT JOIN lines AS l ON o.id = l.id AND o.region = 1",
    f"{JOINED} FULL JOIN lines AS l ON o.id = l.id AND o.region = l.quantity",
    f"{JOINED} JOIN regions AS r ON r.id = o.region JOIN lines AS l ON o.id = l.id WHERE r.name = 'region 2'",
    "SELECT sum(amount) FROM orders AS o WHERE NOT EXISTS (SELECT FROM lines WHERE id = o.id AND quantity > 2)",
    "SELECT total, count(*) FROM (SELECT sum(quantity) AS total FROM lines GROUP BY id) AS t GROUP BY 1 ORDER BY 1",
]
FILTERED_QUERIES = [
    f"{JOINED} JOIN lines AS l ON l.quantity = o.region WHERE o.id BETWEEN 5 AND 7",
    "SELECT count(*), count(l.id) FROM regions AS r LEFT JOIN lines AS l ON l.quantity = r.id",
    # The division fails if the filter removes only some rows of a group.
    """SELECT sum(share) FROM regions AS r
       JOIN (SELECT region, 100 / (count(*) / 10000) AS share FROM orders GROUP BY region) AS t
       ON t.region = r.id WHERE r.name = 'region 0'""",
    "SELECT sum(amount) FROM orders WHERE region IN (SELECT id FROM regions WHERE name < 'region 2')",
    "SELECT id FROM regions AS r WHERE EXISTS (SELECT FROM lines WHERE quantity = r.id AND id > r.id) ORDER BY 1",
    "SELECT id FROM regions AS r WHERE NOT EXISTS (SELECT FROM lines WHERE quantity = r.id AND id > r.id)",
    """SELECT count(*) FROM regions AS r
       JOIN (SELECT id FROM orders AS o WHERE NOT EXISTS (SELECT FROM lines WHERE id = o.id)) AS t
       ON t.id = r.id::bigint
       WHERE r.name > 'region 1'""",
]
CHANNELS = """WITH totals AS (SELECT 'orders' AS source, region AS id, sum(amount / 3) AS total FROM orders GROUP BY 2
                              UNION ALL SELECT 'lines', quantity, sum(quantity) FROM lines GROUP BY 2
                              UNION ALL SELECT 'count', 1, count(*) FROM regions)"""
REPORT = """SELECT date_trunc('month', placed_at), region, count(*), sum(amount), min(amount), max(note)
            FROM orders WHERE region IS DISTINCT FROM 3 GROUP BY 1, 2 ORDER BY 1, 2"""
CACHED_QUERIES = [
    REPORT,
    REPORT.replace("FROM 3", "FROM 4"),
    REPORT.replace("min(", "max("),
    "SELECT count(*), avg(amount) FROM orders WHERE placed_at >= '2024-02-10' AND placed_at < '2024-03-20'",
    "SELECT sum(coalesce(amount, 0)), sum(round(amount * 1.075, 2)), sum(amount * amount * amount * id) FROM orders",
]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    """Folds only on request."""
    settings = {"settings.fold_interval_ms": 3_600_000, "query.memory_budget": "256MiB"}
    cluster: Cluster = start_shared_cluster(settings, computes=1)
    cluster.query("""
        CREATE TABLE regions AS SELECT id, 'region ' || id AS name FROM generate_series(0, 5) AS id;
        CREATE TABLE orders (id bigint PRIMARY KEY, placed_at timestamp, region int, amount numeric(12,2), note text);
        CREATE TABLE lines (number int, id bigint, quantity int, PRIMARY KEY (id, number))""")
    cluster.query("""
        INSERT INTO orders SELECT id, timestamp '2024-01-01' + id * interval '1 minute',
                                  nullif(least(id, 120000) & 7, 7),
                                  nullif(id % 9973, 0) / 100.0 - 20, 'a note that is not inline ' || id % 1000
        FROM generate_series(-1000, 150000) AS id;
        INSERT INTO lines SELECT number, id, nullif(id % 11, 0)
        FROM generate_series(500, 160000) AS id, generate_series(1, id % 3) AS number""")
    cluster.tier()
    return cluster


def query_locally(cluster: Cluster, sql: str) -> list[Row]:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.enable_offload = off; SET enable_nestloop = off")
        return normalize_rows(connection.execute(sql).fetchall())


def check_queries(cluster: Cluster, queries: list[str]) -> None:
    for sql in queries:
        assert cluster.query(sql, "query-server") == query_locally(cluster, sql), sql


def wait_for_plan(cluster: Cluster, sql: str, text: str) -> None:
    """The query server polls for the newest manifest."""
    wait_until(lambda: text in str(cluster.query(f"EXPLAIN {sql}", "query-server")), f"{text} in the plan of {sql}")


def get_counter(cluster: Cluster, name: str) -> float:
    return cluster.get_metrics("query-0").get(f"waterline_{name}_total", 0)


def check_range_source(cluster: Cluster, sql: str, expected_rows: list[Row]) -> str:
    """Runs `sql`, and returns whether its ranges were "computed", all "cached", or it took the "general" path."""
    names = ["query_computed_ranges", "query_reused_ranges", "query_corrected_ranges"]
    old_counts = [get_counter(cluster, name) for name in names]
    assert cluster.query(sql, "query-server") == expected_rows, sql
    is_computed, *is_cached = (
        get_counter(cluster, name) > count for name, count in zip(names, old_counts, strict=True)
    )
    return "computed" if is_computed else "cached" if any(is_cached) else "general"


def wait_for_entries(cluster: Cluster, sql: str) -> None:
    rows = query_locally(cluster, sql)
    wait_until(lambda: check_range_source(cluster, sql, rows) == "cached", f"the entries of {sql}")


def test_range_joins_cover_files_rewrites_and_recent_changes(cluster: Cluster) -> None:
    cluster.query("UPDATE orders SET amount = amount + 1 WHERE id % 997 = 0; DELETE FROM lines WHERE id % 991 = 0")
    cluster.tier()
    wait_for_plan(cluster, "TABLE orders", "recent_rows=0")
    for extreme_id in (-(2**63), 2**63 - 1):
        cluster.query(f"INSERT INTO orders VALUES ({extreme_id}); INSERT INTO lines VALUES (1, {extreme_id}, 5)")
    cluster.query(
        "DELETE FROM orders WHERE id % 983 = 0; UPDATE lines SET number = 7, id = -id WHERE id % 977 = 0 AND number = 1"
    )
    for sql in RANGE_QUERIES:
        wait_for_plan(cluster, sql, "RangeExec")
    check_queries(cluster, RANGE_QUERIES)
    for table in ("orders", "lines"):
        cluster.query(f"DELETE FROM {table} WHERE id NOT BETWEEN -1000 AND 160000")


def test_join_filters_keep_every_match(cluster: Cluster) -> None:
    for sql in FILTERED_QUERIES:
        wait_for_plan(cluster, sql, "join_filter=")
    check_queries(cluster, FILTERED_QUERIES)


def test_query_reads_only_the_selected_branches(cluster: Cluster) -> None:
    sql = f"""{CHANNELS} SELECT id, a.total, b.total FROM totals AS a LEFT JOIN totals AS b USING (id)
              WHERE a.source = 'orders' AND (b.source = 'count' OR b.id IS NULL) ORDER BY 1"""
    selected_sql = f"{CHANNELS} SELECT id, total FROM totals WHERE source = 'count'"
    assert "table=lines" not in str(cluster.query(f"EXPLAIN {selected_sql}", "query-server"))
    check_queries(cluster, [sql, selected_sql, f"{CHANNELS} SELECT count(*) FROM totals WHERE source = 'missing'"])


def test_cached_aggregates_are_exact_at_every_position(cluster: Cluster) -> None:
    expected = {}

    def check_position() -> None:
        rows = expected[cluster.get_current_lsn()] = query_locally(cluster, REPORT)
        assert [cluster.query(REPORT, "query-server") for _ in range(2)] == [rows, rows]

    for sql in CACHED_QUERIES:
        wait_for_entries(cluster, sql)
    for statement in (
        "UPDATE orders SET amount = -500 WHERE id IN (8, 64536, 140000)",
        "UPDATE orders SET amount = 1, region = 3 WHERE id IN (8, 16)",
        "DELETE FROM orders WHERE id < 0 OR id = 140000",
    ):
        cluster.query(statement)
        check_position()
        cluster.tier()
        wait_for_plan(cluster, "TABLE orders", "recent_rows=0")
        check_position()
    assert {lsn: cluster.query(REPORT, "query-server", at_lsn=lsn) for lsn in expected} == expected
    for default in (1, 2):
        cluster.query(f"ALTER TABLE orders ADD fee int DEFAULT {default}")
        wait_for_entries(cluster, "SELECT sum(fee) FROM orders")
        cluster.query("ALTER TABLE orders DROP fee")
    cluster.run_command("purge", "orders")
    check_queries(cluster, CACHED_QUERIES)


def test_aggregate_cache_can_be_turned_off_and_pages_outlast_a_restart(start_cluster) -> None:
    cluster = start_cluster({"query.aggregate_cache": False, "settings.fold_interval_ms": 3_600_000}, computes=1)
    cluster.query("CREATE TABLE digests AS SELECT md5(generate_series(1, 70000)::text) AS digest")
    cluster.run_command("tier", "--compact")
    sql = "SELECT sum(length(digest)) FROM digests"
    for _ in range(2):
        cluster.restart_node("query-0")
        wait_for_plan(cluster, sql, "recent_rows=0")
        assert [cluster.query(sql, "query-server") for _ in range(2)] == [[(70_000 * 32,)]] * 2
    assert get_counter(cluster, "query_computed_ranges") == 0
    assert get_counter(cluster, "column_read_bytes") < 70_000 * 16


@pytest.mark.parametrize(
    ("key", "counter"), [("id", "query_spilled_joins"), ("greatest(id, 199000)", "query_merged_buckets")]
)
def test_spilled_join_keeps_unmatched_rows(cluster: Cluster, key: str, counter: str) -> None:
    rows = "(SELECT nullif({}, 199500) AS key, repeat('x', {}) || id AS body FROM generate_series(1, 200000) AS id)"
    left, right = rows.format(key, 200), rows.format("2 * id", 1)
    for sql in (
        f"SELECT count(*), sum(length(concat(a.body, b.body))) FROM {left} AS a FULL JOIN {right} AS b USING (key)",
        f"""SELECT sum(length(body)) FROM {left} AS a
            WHERE NOT EXISTS (SELECT FROM {right} AS b WHERE a.key = b.key AND a.body <> b.body)""",
    ):
        old_count = get_counter(cluster, counter)
        check_queries(cluster, [sql])
        assert get_counter(cluster, counter) > old_count
    assert get_counter(cluster, "query_spilling_retries") == 0


def test_underestimated_join_spills_after_another_branch_returned_rows(cluster: Cluster) -> None:
    cluster.tier()
    wait_for_plan(cluster, "TABLE orders", "recent_rows=0")
    # Each condition is true, and lowers the estimate.
    condition = " AND ".join(f"id % {divisor} / {divisor} = 0" for divisor in range(2, 9))
    sql = f"""SELECT 1 UNION ALL SELECT sum(length(body || number))
              FROM (SELECT id + 1 AS key, repeat(note, 40) AS body FROM orders WHERE {condition}) AS o
              JOIN lines ON lines.id = o.key"""
    old_count = get_counter(cluster, "query_spilled_joins")
    assert sorted(cluster.query(sql, "query-server")) == query_locally(cluster, sql)
    assert get_counter(cluster, "query_spilled_joins") > old_count


@pytest.mark.xfail(strict=True, reason="other: A query server's join can fail if the rows of one key exceed memory.")
def test_join_spills_the_rows_of_one_key(start_cluster) -> None:
    cluster = start_cluster({"query.memory_budget": "256MiB"}, computes=1)
    rows = "(SELECT {} AS key, repeat('x', {}) || id AS body FROM generate_series(1, {}) AS id)"
    left, right = rows.format("least(id, 1)", 1000, 200_000), rows.format("id", 1, 250_000)
    sql = f"SELECT count(a.body || b.body) FROM {left} AS a RIGHT JOIN {right} AS b USING (key)"
    assert cluster.query(sql, "query-server") == [(200_000,)]


def test_cached_aggregates_and_range_joins_apply_key_deletes(start_cluster) -> None:
    cluster = start_cluster({"settings.fold_interval_ms": 3_600_000}, computes=1)
    cluster.kill_node("compactor-0")
    cluster.query("CREATE TABLE ledger (id int PRIMARY KEY, amount int)")
    # A fold locates consecutive keys without their file.
    cluster.query("INSERT INTO ledger SELECT id, 1 FROM generate_series(1, 140001) AS id WHERE id <> 7")
    cluster.tier()
    cached_queries = ["SELECT sum(amount) FROM ledger", "SELECT sum(a.amount) FROM ledger AS a JOIN ledger USING (id)"]
    # An outer join is never incremental.
    range_query = "SELECT sum(b.amount) FROM ledger AS a LEFT JOIN ledger AS b USING (id)"

    def check_sums(expected_sum: int) -> None:
        wait_for_plan(cluster, "TABLE ledger", "recent_rows=0")
        wait_for_plan(cluster, range_query, "RangeExec")
        assert check_range_source(cluster, range_query, [(expected_sum,)]) == "general"
        for sql in cached_queries:
            sources = [check_range_source(cluster, sql, [(expected_sum,)]) for _ in range(3)]
            assert "computed" in sources and sources[-1] == "cached"

    check_sums(140_000)
    contents = {path: path.read_bytes() for path in list_current_files(cluster) if "system" not in path.parts}
    for path in contents:
        path.unlink()
    cluster.query("UPDATE ledger SET amount = -1 WHERE id IN (65536, 65537); DELETE FROM ledger WHERE id = 140000")
    cluster.tier()
    assert "key-deletes" in cluster.run_command("files", "--json")
    for path, content in contents.items():
        path.write_bytes(content)
    for sql in cached_queries:
        assert check_range_source(cluster, sql, [(139_995,)]) != "general"
    # Without entries, the ranges are computed from the files and their key deletes.
    cluster.restart_node("query-0")
    check_sums(139_995)


def test_short_statement_passes_long_ones(cluster: Cluster) -> None:
    command = [WATERLINE_BINARY, "query", "--dir", cluster.directory, ENDLESS_QUERIES["scan"]]
    with ExitStack() as stack:
        for _ in range(9):
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: get_counter(cluster, "query_requeued_statements") > 0, "a long statement to wait")
        assert cluster.query("SELECT count(*) FROM regions", "query-server") == [(6,)]
