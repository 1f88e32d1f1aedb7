"""Compares incremental reports with a query server that has `aggregate_cache = false`, at equal positions.

`--full-size` compares 100,000 reports.
"""

import itertools
import random
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from analytics.incremental import ROWS, SCHEMA, generate_report, generate_write
from harness import Cluster, wait_until
from harness.engines import Row
from harness.fail_points import DIRECTORY_VARIABLE, FailPoints
from harness.ports import reserve_ports

FAIL_POINT = "delta_inverts_sign"
REPORT_COUNT = 15
POSITIONS_PER_ROUND = 2
REFUND = "UPDATE orders SET refunded = refunded + 1 WHERE id % 997 = 1"


@pytest.fixture(scope="module")
def fail_points() -> Iterator[FailPoints]:
    with tempfile.TemporaryDirectory(prefix="waterline-fail-points-") as directory:
        Path(directory).chmod(0o777)
        yield FailPoints(Path(directory))


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, fail_points: FailPoints) -> Iterator[Cluster]:
    """`query-1` has no entries."""
    with reserve_ports() as port:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv(DIRECTORY_VARIABLE, str(fail_points.directory))
            cluster: Cluster = start_shared_cluster(computes=1, page_servers=2, log_nodes=1)
        cluster.add_node("query-1", "query", port, "aggregate_cache = false")
        cluster.query(SCHEMA)
        cluster.query(ROWS)
        cluster.tier()
        wait_until(cluster.is_healthy, "query-1 to start")
        yield cluster
        cluster.stop()


def fetch_rows(cluster: Cluster, sql: str, lsn: int, query_index: int = 0) -> Counter[Row]:
    with cluster.connect_query_server(at_lsn=lsn, query_index=query_index) as connection, connection.cursor() as cursor:
        cursor.execute(sql)
        return Counter(cursor.fetchall())


def find_difference(cluster: Cluster, sql: str, lsn: int | None = None) -> str | None:
    lsn = lsn or cluster.get_current_lsn()
    rows, expected_rows = (fetch_rows(cluster, sql, lsn, query_index) for query_index in range(2))
    return None if rows == expected_rows else f"{sql} at LSN {lsn}: {rows - expected_rows}, not {expected_rows - rows}"


def get_counter(cluster: Cluster, name: str) -> float:
    return cluster.get_metrics("query-0").get(f"waterline_query_{name}_total", 0)


def count_computed_ranges(cluster: Cluster, sql: str) -> float:
    old_count = get_counter(cluster, "computed_ranges")
    assert find_difference(cluster, sql) is None
    return get_counter(cluster, "computed_ranges") - old_count


def create_entries(cluster: Cluster, sql: str) -> None:
    wait_until(lambda: count_computed_ranges(cluster, sql), "the report to get entries")


def test_comparison_finds_an_error_in_a_delta(cluster: Cluster, fail_points: FailPoints) -> None:
    sql = "SELECT count(*), sum(refunded) FROM orders"
    cluster.tier(evict=True)
    create_entries(cluster, sql)

    def plant_error() -> str | None:
        """A statement that splits a step computes its delta again, without the error."""
        fail_points.enable_point(FAIL_POINT)
        cluster.query("UPDATE orders SET refunded = refunded + 1 WHERE id = 100")
        return find_difference(cluster, sql)

    try:
        wait_until(plant_error, "the comparison to find the error")
    finally:
        (fail_points.directory / FAIL_POINT).unlink(missing_ok=True)
        cluster.tier(evict=True)


@pytest.mark.parametrize(
    ("sql", "computed_range_count"),
    [
        ("SELECT region, avg(total - refunded) FROM orders GROUP BY 1", 0),
        ("SELECT customer, sum(refunded) FROM orders GROUP BY 1", 0),
        ("SELECT extract(year FROM placed_at)::text, sum(refunded) FROM orders WHERE id > 99 GROUP BY 1", 0),
        (
            """SELECT category, sum(quantity * refunded) FROM lines JOIN orders AS o ON o.id = order_id
               JOIN products AS p ON p.id = product GROUP BY 1""",
            0,
        ),
        ("SELECT region, sum(amount + refunded) FROM refunds JOIN orders AS o ON o.id = order_id GROUP BY 1", 0),
        ("SELECT sum(refunded) FROM orders WHERE placed_at >= now()::timestamp - interval '100 years'", 0),
        ("SELECT sum(rate - refunded) FROM orders", 0),
        # The refunds change no total, and the last update removes the maximum of one range.
        ("SELECT max(total), sum(refunded) FROM orders", 1),
    ],
)
def test_repeated_report_computes_no_unchanged_range(cluster: Cluster, sql: str, computed_range_count: int) -> None:
    cluster.query("UPDATE orders SET total = 5000 WHERE id = 17")
    create_entries(cluster, sql)
    cluster.query(f"{REFUND}; INSERT INTO refunds (order_id, amount) VALUES (998, 1)")
    cluster.run_command("tier", "--compact")
    cluster.query("UPDATE orders SET total = 1 WHERE id = 17")
    assert count_computed_ranges(cluster, sql) == computed_range_count


def test_error_on_a_replaced_row_is_not_raised(cluster: Cluster) -> None:
    sql = "SELECT sum(100 / (quantity - region + 500)) FROM lines JOIN orders AS o ON o.id = order_id"
    create_entries(cluster, sql)
    # The new order with the old line, and the old order with the new line, each divide by zero.
    for region, quantity in [(501, 2), (502, 1)]:
        cluster.query(f"""UPDATE orders SET region = {region} WHERE id = 4000;
                          UPDATE lines SET quantity = {quantity} WHERE order_id = 4000""")
        assert find_difference(cluster, sql) is None


def disturb_cluster(cluster: Cluster, round_index: int, directory: Path) -> None:
    """Takes each disturbance in turn."""
    match round_index % 8:
        case 0:
            cluster.run_command("tier", "--compact")
        case 1:
            cluster.query("""ALTER TABLE orders RENAME total TO swapped; ALTER TABLE orders RENAME refunded TO total;
                             ALTER TABLE orders RENAME swapped TO refunded;
                             ALTER TABLE events DETACH PARTITION new_events;
                             UPDATE new_events SET kind = kind + 1 WHERE id % 10 = 0;
                             ALTER TABLE events ATTACH PARTITION new_events FOR VALUES FROM (34000) TO (MAXVALUE)""")
        case 2:
            cluster.run_command("purge", "orders")
        case 3:
            cluster.query("TRUNCATE refunds")
        case 4:
            cluster.query("DELETE FROM refunds")
            path = directory / "refunds.csv"
            path.write_text("".join(f"{-index},{index * 31},{index % 50}\n" for index in range(1, 1000)))
            cluster.run_command("load", "refunds", path)
        case 5:
            cluster.query(f"ALTER TABLE lines DROP quantity, ADD quantity smallint DEFAULT {round_index % 100}")
            cluster.query("UPDATE orders SET refunded = refunded + 1 WHERE id % 5 = 0")
        case 6:
            cluster.restart_node("pageserver-0")
        case 7:
            cluster.restart_node("query-0")


@pytest.mark.timeout(0)
def test_generated_reports_equal_the_general_path(cluster: Cluster, is_full_size: bool, tmp_path: Path) -> None:
    round_count = 100_000 // (REPORT_COUNT * POSITIONS_PER_ROUND) + 1 if is_full_size else 9
    generator = random.Random(1)

    def write_rows(write_count: int) -> int:
        for _ in range(write_count):
            connection.execute(generate_write(generator))
        return cluster.get_current_lsn()

    with cluster.connect_postgres() as connection, ThreadPoolExecutor(4) as executor:
        lsns = [write_rows(0)]
        for round_index in range(round_count):
            if round_index % 40 == 0:
                reports = [generate_report(generator, index) for index in range(REPORT_COUNT)]
            lsns += [write_rows(25) for _ in range(3)]
            # An earlier position needs negated deltas, or a part of a step.
            positions = [lsns[-1], generator.choice(lsns[-6:-1])]
            comparisons = [(report(generator), lsn) for lsn in positions for report in reports]
            differences = executor.map(lambda comparison: find_difference(cluster, *comparison), comparisons)
            write_rows(25)
            assert [difference for difference in differences if difference] == []
            if round_index == 6:
                assert get_counter(cluster, "corrected_ranges") > 0 and get_counter(cluster, "rejected_plans") == 0
            # In a long run, entries also get the time to advance.
            if round_index < 8 or round_index % 5 == 0:
                disturb_cluster(cluster, round_index, tmp_path)


def test_report_on_tiered_rows_needs_no_page_server(cluster: Cluster) -> None:
    """The entries are newer than the statement, so the background advance has not computed its delta."""
    sql = "SELECT count(*), sum(refunded * 2) FROM orders"
    lsn = cluster.get_current_lsn()
    expected_rows = fetch_rows(cluster, sql, lsn, query_index=1)
    cluster.query(REFUND)
    cluster.tier()
    wait_until(lambda: "recent_rows=0" in str(cluster.query("EXPLAIN TABLE orders", "query-server")), "the manifest")
    create_entries(cluster, sql)
    page_servers = cluster.get_node_names("pageserver")
    cluster.kill_node(*page_servers)
    try:
        assert fetch_rows(cluster, sql, lsn) == expected_rows
    finally:
        cluster.restart_node(*page_servers)


def test_roles_with_different_row_security_share_no_entries(cluster: Cluster) -> None:
    """Comes last, since `query-1` can lose its session while it is paused."""
    # The rows that the policy leaves must be enough for entries.
    cluster.query("INSERT INTO orders (id, region) SELECT id, id % 7 FROM generate_series(100001, 130000) AS id")
    cluster.tier()
    cluster.query("""CREATE ROLE analyst; GRANT SELECT ON orders TO analyst;
                     ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
                     CREATE POLICY own_regions ON orders USING (region <> current_setting('app.region')::int)""")
    sql = "SELECT count(*), sum(refunded) FROM orders"

    def count_cached_ranges() -> float:
        return get_counter(cluster, "reused_ranges") + get_counter(cluster, "corrected_ranges")

    def compare_cached_report() -> bool:
        """Returns whether the report has used entries. It runs locally if a slow query server counts as down."""
        old_count = count_cached_ranges()
        connection.execute("SET waterline.enable_offload = on")
        rows = connection.execute(sql).fetchall()
        connection.execute("SET waterline.enable_offload = off")
        assert rows == connection.execute(sql).fetchall()
        return count_cached_ranges() > old_count

    cluster.pause_node("query-1")
    try:
        with cluster.connect_postgres() as connection:
            connection.execute("SET waterline.offload_min_rows = 0")
            for _, (role, region) in itertools.product(range(2), [("postgres", 1), ("analyst", 1), ("analyst", 2)]):
                cluster.query(REFUND)
                connection.execute(f"SET ROLE {role}; SET app.region = {region}")
                wait_until(compare_cached_report, f"the report of {role} without region {region} to use entries")
    finally:
        cluster.resume_node("query-1")
