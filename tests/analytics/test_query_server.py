"""The query server: positions, pruning, limits, cancellation and the Flight SQL protocol."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path

import adbc_driver_manager
import pytest

from harness import Cluster, CommandError, wait_until
from harness.engines import connect_flight_sql
from harness.live_files import read_live_files
from harness.paths import WATERLINE_BINARY

GROUPED_ROWS = "(SELECT id, id % 100 AS bucket FROM generate_series(1, 200000) AS id)"
ENDLESS_QUERIES = {
    "scan": "SELECT sum(value % 7) FROM generate_series(1, 1000000000000000) AS value",
    "join": f"SELECT count(*) FROM {GROUPED_ROWS}" + 2 * f" JOIN {GROUPED_ROWS} USING (bucket)",
    "empty join": f"SELECT count(*) FROM {GROUPED_ROWS} AS a JOIN {GROUPED_ROWS} AS b ON md5(a.id || '' || b.id) = ''",
    "recursion": "WITH RECURSIVE endless AS (SELECT 1 UNION ALL TABLE endless) SELECT count(*) FROM endless",
}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    """Folds only on request."""
    cluster: Cluster = start_shared_cluster({"settings.fold_interval_ms": 3_600_000, "query.memory_budget": "256MiB"})
    return cluster


def test_every_position_keeps_its_rows_and_columns_in_both_tiers(cluster: Cluster) -> None:
    statements = [
        "CREATE TABLE versions (id int PRIMARY KEY, amount numeric(8,2))",
        "INSERT INTO versions VALUES (1, 1.10), (2, 2.20), (3, 3.30)",
        "UPDATE versions SET amount = amount + 1 WHERE id < 3",
        "ALTER TABLE versions ADD COLUMN note text DEFAULT 'old'",
        "DELETE FROM versions WHERE id = 1",
        "INSERT INTO versions VALUES (1, 0, 'new')",
        "ALTER TABLE versions DROP COLUMN amount",
        "ALTER TABLE versions ALTER note TYPE char(5), ADD amount interval DEFAULT NULL",
        "ALTER TABLE versions RENAME note TO label",
        "TRUNCATE versions",
        "INSERT INTO versions VALUES (9, 'last')",
        "DROP TABLE versions; CREATE TABLE versions (id numeric) PARTITION BY RANGE (id)",
        "CREATE TABLE loose AS SELECT 10.0 AS id UNION SELECT 9; ALTER TABLE versions ATTACH PARTITION loose DEFAULT",
        "ALTER TABLE versions ALTER id SET NOT NULL",
        "ALTER TABLE versions DETACH PARTITION loose",
        "DROP TABLE versions; ALTER TABLE loose RENAME TO versions",
        "ALTER TABLE versions ALTER id TYPE text",
    ]
    sql, expected = "SELECT * FROM versions ORDER BY id", {}

    def check_positions() -> None:
        assert {lsn: cluster.query(sql, "query-server", at_lsn=lsn) for lsn in expected} == expected

    for index, statement in enumerate(statements):
        cluster.query(statement)
        rows = expected[cluster.get_current_lsn()] = cluster.query(sql)
        assert cluster.query(sql, "query-server") == rows
        if index == 1:
            cluster.tier()
    check_positions()
    cluster.tier(evict=True)
    cluster.restart_node("query-0")
    check_positions()
    with pytest.raises(adbc_driver_manager.Error, match="above the newest position"):
        cluster.query(sql, "query-server", at_lsn=10**15)


def test_filters_skip_files_but_not_rows_that_changed_into_the_range(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE readings (id bigint PRIMARY KEY, taken_at timestamptz)")
    for year in (2021, 2022):
        cluster.query(
            f"INSERT INTO readings SELECT {year}0000 + id, '{year}-06-01' FROM generate_series(1, 1000) AS id"
        )
        cluster.tier()
    cluster.query("UPDATE readings SET taken_at = '2030-01-01' WHERE id IN (20210001, 20210002)")
    for condition, expected_count in [("> timestamptz '2029-01-01'", 2), ("< timestamptz '2021-12-01'", 998)]:
        assert cluster.query(f"SELECT count(*) FROM readings WHERE taken_at {condition}", "query-server") == [
            (expected_count,)
        ]
    sql = "EXPLAIN SELECT * FROM readings WHERE taken_at > timestamptz '2029-01-01'"
    # The query server polls for the newest manifest, and until then takes more rows from the page servers.
    wait_until(lambda: "file_rows=0, recent_rows=2\\n" in str(cluster.query(sql, "query-server")), "a pruned plan")


def test_eviction_drops_cached_pages(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE cached AS SELECT generate_series(1, 1000) AS value")
    cluster.tier()
    sql = "SELECT sum(value) FROM cached"
    assert cluster.query(sql, "query-server") == [(500500,)]
    cluster.tier(evict=True)
    cluster.set_object_store_faults({"rules": [{"action": "fail", "key_contains": ".parquet", "methods": ["GET"]}]})
    try:
        with pytest.raises(adbc_driver_manager.Error, match="object store failed"):
            cluster.query(sql, "query-server")
    finally:
        cluster.set_object_store_faults({})
    assert cluster.query(sql, "query-server") == [(500500,)]


def test_statement_outlasts_a_stalled_object_store(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE stalled AS SELECT generate_series(1, 1000) AS value")
    cluster.tier(evict=True)
    # Two attempts stall, each with its hedged request.
    rule = {"action": "hang", "key_contains": ".parquet", "methods": ["GET"], "count": 4}
    cluster.set_object_store_faults({"rules": [rule]})
    try:
        assert cluster.query("SELECT sum(value) FROM stalled", "query-server") == [(500500,)]
    finally:
        cluster.set_object_store_faults({})


def test_join_and_sort_larger_than_memory_spill(cluster: Cluster) -> None:
    row_count = 2_000_000
    rows = f"(SELECT value, repeat('x', 100) || value AS padding FROM generate_series(1, {row_count}) AS value)"
    sql = f"""SELECT count(*), sum(length(a.padding) - length(b.padding))
              FROM {rows} AS a FULL JOIN {rows} AS b ON a.value = {row_count} + 1 - b.value"""
    assert cluster.query(sql, "query-server") == [(row_count, 0)]
    assert cluster.get_metrics("query-0")["waterline_query_spilled_joins_total"] > 0


def count_spills(cluster: Cluster) -> float:
    """A join spills by itself if its size was estimated from files, and otherwise its statement restarts."""
    metrics = cluster.get_metrics("query-0")
    return sum(metrics.get(f"waterline_query_{name}_total", 0) for name in ("spilled_joins", "spilling_retries"))


def test_self_join_of_stored_strings_spills(cluster: Cluster, is_full_size: bool) -> None:
    row_count = 8_000_000 if is_full_size else 1_500_000
    cluster.query(
        f"CREATE TABLE digests AS SELECT md5(id::text) || md5((-id)::text) AS digest "
        f"FROM generate_series(1, {row_count}) AS id"
    )
    cluster.tier()
    spill_count = count_spills(cluster)
    assert cluster.query("SELECT count(*) FROM digests JOIN digests AS other USING (digest)", "query-server") == [
        (row_count,)
    ]
    assert count_spills(cluster) > spill_count


def count_running_statements(cluster: Cluster) -> float:
    return cluster.get_metrics("query-0").get("waterline_query_running_statements", 0)


def is_query_server_idle(cluster: Cluster) -> bool:
    """A cancelled statement leaves the gauge before its tasks have yielded."""
    pid = cluster.get_node_status("query-0")["pid"]
    stat_lines = read_live_files(Path(f"/proc/{pid}/task"), Path.read_text, "*/stat").values()
    states = [line.rsplit(") ")[-1][0] for line in stat_lines]
    return "R" not in states and count_running_statements(cluster) == 0


def test_cancelled_statement_stops_running(cluster: Cluster) -> None:
    with cluster.connect_query_server() as connection, connection.cursor() as cursor, ThreadPoolExecutor(1) as executor:
        result = executor.submit(lambda: cursor.execute(ENDLESS_QUERIES["scan"]).fetchall())
        wait_until(lambda: count_running_statements(cluster) == 1, "the statement to start")
        cursor.adbc_cancel()
        assert re.search("cancel", str(result.exception()), re.IGNORECASE)
        wait_until(lambda: is_query_server_idle(cluster), "the statement to stop")


@pytest.mark.parametrize("name", ENDLESS_QUERIES)
def test_endless_statement_blocks_no_other_and_ends_with_its_client(cluster: Cluster, name: str) -> None:
    with subprocess.Popen([WATERLINE_BINARY, "query", "--dir", cluster.directory, ENDLESS_QUERIES[name]]) as client:
        try:
            wait_until(lambda: count_running_statements(cluster) == 1, "the statement to start")
            for _ in range(3):
                assert cluster.query(f"SELECT count(DISTINCT bucket) FROM {GROUPED_ROWS}", "query-server") == [(100,)]
            assert client.poll() is None
        finally:
            client.kill()
    wait_until(lambda: is_query_server_idle(cluster), "the statement to stop")


def test_status_names_a_query_server_whose_statements_wait(cluster: Cluster) -> None:
    def is_named() -> bool:
        return "query-0 limits the rate: 8 statements" in str(cluster.get_status()["bottlenecks"])

    command = [WATERLINE_BINARY, "query", "--dir", cluster.directory, ENDLESS_QUERIES["scan"]]
    with ExitStack() as stack:
        for _ in range(8):
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(is_named, "the bottleneck")
    wait_until(lambda: not is_named() and is_query_server_idle(cluster), "the statements to stop")


def test_large_statements_are_answered_or_refused(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE ids AS SELECT 1 AS id")
    numbers = [str(number) for number in range(20_000)]
    for sql, expected in {
        "SELECT count(*) FROM ids WHERE id = " + " OR id = ".join(numbers): 1,
        f"SELECT count(*) FROM ids WHERE id IN ({', '.join(numbers)})": 1,
        f"SELECT count(*) FROM (VALUES ({'), ('.join(numbers)}))": len(numbers),
        "SELECT count(*) FROM ids WHERE -id < " + " OR -id < ".join(numbers[:2000]): 1,
        f"SELECT {' + '.join(['id'] * 190)} FROM ids": 190,
        f"SELECT count(*) FROM ({' UNION ALL '.join(['TABLE ids'] * 150)})": 150,
    }.items():
        assert cluster.query(sql, "query-server") == [(expected,)]
    doubling_queries = (f"q{level + 1} AS (TABLE q{level} UNION ALL TABLE q{level})" for level in range(60))
    for sql, limit in {
        f"SELECT '{'x' * 2**20}'": "bytes",
        f"SELECT {' + '.join(['id'] * 1000)} FROM ids": "levels of nesting",
        f"SELECT {'+'.join(['1'] * 500_000)}": "levels of nesting",
        f"SELECT {'(' * 100_000}1{')' * 100_000}": "levels of nesting",
        " UNION ".join(["SELECT 1"] * 50_000): "levels of nesting",
        "SELECT count(*) FROM ids WHERE id > " + " OR id > ".join(numbers): "terms",
        "SELECT count(*) FROM ids WHERE id > " + " AND id > ".join(numbers): "conditions",
        f"SELECT {'nullif(' * 100}id{', 1)' * 100} FROM ids": "terms",
        f"SELECT * FROM {'(SELECT id + id AS id FROM ' * 60}ids{')' * 60} WHERE id > 0": "terms",
        f"WITH q0 AS (TABLE ids), {', '.join(doubling_queries)} TABLE q60": "operators",
        "SELECT count(*) FROM ids AS t" + ", ids AS t".join(numbers): "joins",
        f"SELECT count(*) FROM ids GROUP BY CUBE (id + {', id + '.join(numbers[:40])})": "grouping sets",
        "SELECT repeat('x', 2000000000 + id) FROM ids": "bytes",
    }.items():
        with pytest.raises(adbc_driver_manager.Error, match=rf"limit exceeded: .* {limit}"):
            cluster.query(sql, "query-server")
    with pytest.raises(adbc_driver_manager.Error, match=r"window function .* memory_budget"):
        cluster.query("SELECT count(*) OVER () FROM generate_series(1, 1000000000000)", "query-server")


def test_cold_partitions_are_opened_in_parallel(cluster: Cluster) -> None:
    partitions = (f"CREATE TABLE part_{index} PARTITION OF parts FOR VALUES IN ({index})" for index in range(20))
    cluster.query(f"CREATE TABLE parts (id int) PARTITION BY LIST (id); {'; '.join(partitions)}")
    cluster.query("INSERT INTO parts SELECT generate_series(0, 19)")
    cluster.tier(evict=True)
    # The first statement after DDL reads system tables, whose files the rule would match too.
    cluster.query("SELECT 1", "query-server")
    rule = {"action": "hang", "key_contains": ".parquet", "methods": ["GET"], "count": 15}
    cluster.set_object_store_faults({"rules": [rule]})
    try:
        assert cluster.query("SELECT id < 20 FROM parts LIMIT 1", "query-server") == [(True,)]
    finally:
        cluster.set_object_store_faults({})


def test_long_strings_are_sent_once(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE documents AS SELECT repeat(md5(id::text), 125) FROM generate_series(1, 4000) AS id")
    cluster.tier()
    with cluster.connect_query_server() as connection, connection.cursor() as cursor:
        cursor.execute("SELECT * FROM documents")
        assert 16_000_000 < cursor.fetch_arrow_table().get_total_buffer_size() < 17_000_000


def test_parameters_and_table_listings(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE prices (id int PRIMARY KEY, label text, price numeric(6,2))")
    cluster.query("CREATE INDEX ON prices (label); INSERT INTO prices VALUES (1, 'it''s', 0.10), (2, 'b', 5)")
    with cluster.connect_query_server() as connection, connection.cursor() as cursor:
        cursor.execute("SELECT price * 0.1 FROM prices WHERE label = $1 AND id < $2", ("it's", 9))
        assert cursor.fetchall() == [(Decimal("0.010"),)]
        assert connection.adbc_get_table_schema("prices").names == ["id", "label", "price"]
        [database] = connection.adbc_get_objects(table_name_filter="prices%").read_all().to_pylist()
        assert [table["table_name"] for table in database["catalog_db_schemas"][0]["db_schema_tables"]] == ["prices"]


def test_integer_operators_fail_on_overflow_and_bigint_sums_are_exact(cluster: Cluster) -> None:
    maximum = 2**63 - 1
    cluster.query("CREATE TABLE extremes (id int PRIMARY KEY, narrow int, wide bigint)")
    cluster.query(f"INSERT INTO extremes VALUES (1, {2**31 - 1}, {maximum}), (2, 2, {maximum}), (3, NULL, NULL)")
    for sql in (
        "SELECT narrow + narrow FROM extremes",
        "SELECT -2 - wide FROM extremes",
        "SELECT wide * narrow FROM extremes",
        "SELECT -(-wide - 1) FROM extremes",
        f"SELECT {maximum} + 1",
        f"SELECT * FROM generate_series({maximum} - 1 + 2, {maximum} + 1)",
        "SELECT sum(wide + 1) FROM extremes",
        "SELECT id FROM extremes WHERE wide + 1 < 0",
        "SELECT id FROM extremes WHERE id IN (SELECT wide * 2 FROM extremes)",
        "SELECT a.id FROM extremes AS a JOIN extremes AS b ON a.wide + 1 = b.wide",
    ):
        with pytest.raises(adbc_driver_manager.Error, match=r"(integer|bigint) out of range"):
            cluster.query(sql, "query-server")
    for sql in (
        "SELECT sum(wide), sum(DISTINCT wide), sum(wide) + 1, sum(narrow) / 2 FROM extremes",
        "SELECT sum(wide) FILTER (WHERE id + 1 > 1), sum(CASE WHEN id = 1 THEN narrow ELSE wide END) FROM extremes",
        "SELECT sum(wide) OVER (ORDER BY id + 1 ROWS 1 PRECEDING) FROM extremes ORDER BY id",
        "SELECT 2 * (id + 1), -id, sum(wide) FROM extremes GROUP BY ROLLUP (2 * (id + 1), -id) ORDER BY 1, 2",
        "SELECT sum(narrow) FROM (SELECT narrow FROM extremes UNION ALL SELECT wide FROM extremes) AS combined",
        "SELECT (SELECT sum(b.wide) FROM extremes AS b WHERE b.id = a.id + 1) FROM extremes AS a ORDER BY id",
        "SELECT CASE WHEN id > 2 THEN wide + 1 ELSE wide - 1 END FROM extremes ORDER BY id LIMIT 1 + 2",
        "WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT sum(n) FROM r",
    ):
        assert cluster.query(sql, "query-server") == cluster.query(sql), sql
    output = cluster.run_command("query", "--format=csv", "SELECT id + 1, sum(wide) FROM extremes GROUP BY 1")
    assert output.splitlines()[0] == "?column?,sum"


def test_sums_of_wide_decimals_are_exact(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE wei (id bigint PRIMARY KEY, amount numeric(38,18), price numeric(12,2))")
    cluster.query("INSERT INTO wei VALUES (1, 9e19, 0.25), (2, 9e19, 0.5)")
    for sql in (
        "SELECT sum(amount), sum(DISTINCT amount), sum(amount) - sum(price) FROM wei",
        "SELECT sum(amount) OVER (ORDER BY id) FROM wei ORDER BY id",
        "SELECT round(sum(id * price), 1), sum(id * price) / count(*), coalesce(sum(id * price), 0) FROM wei",
        "SELECT id FROM wei GROUP BY id HAVING sum(id * price) > 0.5 AND sum(id * price) <> max(price)",
    ):
        assert cluster.query(sql, "query-server") == cluster.query(sql), sql


def test_floats_are_not_converted_to_decimals(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE ratios (id int PRIMARY KEY, ratio float8, single real, price numeric(6,2))")
    cluster.query("INSERT INTO ratios VALUES (1, 1e-20, 2e7, 0.25), (2, 1e300, 0.5, 2), (3, NULL, NULL, 0)")
    for sql in (
        "SELECT id FROM ratios WHERE ratio > 0.0 AND single > 0.25 ORDER BY id",
        "SELECT ratio * 0.5, single * price, ratio BETWEEN 0.0 AND 0.5, ratio IN (0.0, 1.5) FROM ratios ORDER BY id",
        "SELECT coalesce(ratio, 0.5), CASE WHEN id = 1 THEN ratio ELSE price END FROM ratios ORDER BY id",
        "SELECT sum(half) + 0.5 FROM (SELECT ratio * 0.5 AS half FROM ratios) AS halves WHERE half > 0.0",
        "SELECT ratio * 0.5, sum(single * 0.5) FROM ratios GROUP BY ratio * 0.5 ORDER BY 1",
        "SELECT id FROM ratios WHERE (SELECT min(ratio * 0.5) FROM ratios) > price * 1.0",
        "SELECT a.id, b.id FROM ratios AS a JOIN ratios AS b ON a.ratio = b.price",
    ):
        assert cluster.query(sql, "query-server") == cluster.query(sql), sql


def test_optimizer_may_change_the_nullability_of_a_result(cluster: Cluster) -> None:
    sql = "SELECT DISTINCT ON (n % 3) n FROM generate_series(1, 10) AS numbers(n) ORDER BY n % 3, n DESC"
    assert cluster.query(sql, "query-server") == [(9,), (10,), (8,)]


def test_command_prints_csv_with_a_header(cluster: Cluster) -> None:
    output = cluster.run_command("query", "--format=csv", "SELECT 'a,;b' AS x, 1.50 AS y; SELECT 1 AS z WHERE false;")
    assert output == 'x,y\n"a,;b",1.50\nz\n'
    with pytest.raises(CommandError, match="missing_table"):
        cluster.run_command("query", "SELECT * FROM missing_table")


def test_writes_and_local_files_are_refused(cluster: Cluster, tmp_path) -> None:
    path = tmp_path / "rows.csv"
    for statement in (
        f"COPY (SELECT 1) TO '{path}'",
        "EXPLAIN ANALYZE CREATE TABLE copied AS SELECT 1",
        "WITH removed AS (DELETE FROM absent RETURNING *) TABLE removed",
        "SELECT 1 INTO copied",
        "SET datafusion.runtime.memory_limit = '100G'",
    ):
        with pytest.raises(adbc_driver_manager.Error, match="not supported"):
            cluster.query(statement, "query-server")
    assert not path.exists()


def test_wrong_token_is_refused(cluster: Cluster) -> None:
    address = cluster.get_node_config("query-0")["address"]
    with (
        pytest.raises(adbc_driver_manager.Error, match="token"),
        connect_flight_sql(address, "wrong", {}, None, 60) as connection,
    ):
        connection.cursor().execute("SELECT 1")
