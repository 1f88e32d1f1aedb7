"""A short stress test, and violations planted in its records."""

import pytest

from faults.injector import Schedule
from faults.runner import CLUSTER_OPTIONS
from stress.checker import check_records, find_violations, list_violation_names
from stress.local_run import STRESS_SETTINGS, record_under_faults
from stress.recorder import Load
from stress.workload import Kind

# Acknowledged writes from the middle of the run, by kind, and the snapshots with the fewest and the most commits.
PLANTING_MACROS = """
    CREATE TABLE chosen AS
    SELECT kind_name, arg_min(token, abs(sequence - 20)) AS token FROM requests
    WHERE outcome_name = 'acknowledged' AND (kind_name <> 'refund' OR order_version > 1) GROUP BY ALL;
    CREATE MACRO get_token(name) AS (SELECT token FROM chosen WHERE kind_name = name);
    CREATE MACRO get_key(name) AS (SELECT (session, sequence) FROM operations WHERE token = get_token(name));
    CREATE TABLE first_snapshot AS FROM ranked_snapshots WHERE commit_count > 0 ORDER BY rank LIMIT 1;
    CREATE TABLE last_snapshot AS FROM ranked_snapshots ORDER BY rank DESC LIMIT 1;
    CREATE MACRO copy_snapshot(source) AS TABLE SELECT * EXCLUDE (rank, commit_count) FROM query_table(source)"""
IS_REFUND = "(session, sequence) = get_key('refund')"
INSERT_SNAPSHOT = "INSERT INTO snapshots SELECT * REPLACE ({}) FROM copy_snapshot({})"
FINAL_TIME = "(SELECT end_time FROM last_snapshot)"
# A read of the chosen refund's rows, during the whole run.
INSERT_READ = f"""
    INSERT INTO operations SELECT * REPLACE (6 AS kind, -1 AS session, 0 AS token, {{}})
    FROM (SELECT * REPLACE (0 AS start_time, {FINAL_TIME} AS end_time) FROM operations WHERE {IS_REFUND})"""
# Two commits of the given kind with one amount.
COPY_RECEIPT = f"""
    UPDATE operations SET kind = {{}} WHERE {IS_REFUND};
    INSERT INTO final_receipts FROM final_receipts WHERE {IS_REFUND}"""
OLD_ORDER = "order_version - 1 AS order_version, order_checksum - token AS order_checksum"
OLD_CUSTOMER = "customer_version - 1 AS customer_version, customer_checksum - token AS customer_checksum"
PLANTED_VIOLATIONS = [
    ("lost_write", f"DELETE FROM final_receipts WHERE {IS_REFUND}"),
    ("duplicate_write", f"INSERT INTO final_receipts FROM final_receipts WHERE {IS_REFUND}"),
    ("refused_or_unsent_write", f"UPDATE operations SET outcome = 1 WHERE {IS_REFUND}"),
    ("refused_or_unsent_write", f"DELETE FROM operations WHERE {IS_REFUND}"),
    ("reply_differs_from_commit", f"UPDATE operations SET amount = amount + 1 WHERE {IS_REFUND}"),
    ("undocumented_error", "INSERT INTO errors VALUES ('session', '23505', 'duplicate key', 0, 0, 0)"),
    # Before any fault, without a full disk, and on a compute node that had no fault.
    ("error_without_cause", "INSERT INTO errors VALUES ('session', '40001', '', 0, 0, 1)"),
    ("error_without_cause", f"INSERT INTO errors VALUES ('session', '53100', '', 0, 0, {FINAL_TIME})"),
    (
        "error_without_cause",
        "DELETE FROM faults WHERE kind = 'machine stall';"
        f"INSERT INTO errors VALUES ('session', '08006', '', 9, 0, {FINAL_TIME})",
    ),
    ("compute_node_did_not_recover", f"UPDATE operations SET compute_index = 9, outcome = 2 WHERE {IS_REFUND}"),
    ("key_inserted_twice", COPY_RECEIPT.format(Kind.CLAIM_COUPON)),
    ("false_duplicate", INSERT_READ.format("-1 AS amount").replace("6 AS kind", "8 AS kind")),
    ("write_skew", COPY_RECEIPT.format(Kind.ADVANCE_COUNTER)),
    ("sequence_value_issued_twice", "UPDATE operations SET order_id = 1 WHERE kind = 0"),
    ("stale_definition", "INSERT INTO definitions VALUES (0, 2, 1)"),
    ("untouched_column_changed", "UPDATE final_orders SET address = '' WHERE order_id = 1"),
    ("lost_update", f"UPDATE final_receipts SET order_version = order_version - 1 WHERE {IS_REFUND}"),
    ("uncommitted_read", INSERT_READ.format("order_checksum + 1 AS order_checksum")),
    ("fractured_read", INSERT_READ.format(OLD_ORDER)),
    ("fractured_read", INSERT_READ.format(OLD_CUSTOMER)),
    ("stale_read", INSERT_READ.format(f"{OLD_ORDER}, {OLD_CUSTOMER}, end_time AS start_time")),
    ("stale_read", INSERT_READ.format(f"{OLD_ORDER}, {OLD_CUSTOMER}, end_time AS start_time, 1 AS machine")),
    ("index_differs_from_table", INSERT_READ.format("0 AS amount").replace("6 AS kind", "7 AS kind")),
    (
        "stale_read_after_lock",
        "UPDATE final_receipts SET amount = -amount WHERE (session, sequence) = get_key('toggle_cart')",
    ),
    (
        # An unknown outcome that committed its rows, but not its receipt.
        "final_row_differs_from_replay",
        f"UPDATE operations SET outcome = 2 WHERE {IS_REFUND}; DELETE FROM final_receipts WHERE {IS_REFUND}",
    ),
    (
        "snapshot_has_gap",
        INSERT_SNAPSHOT.format("[[r[1], r[2] - 1, r[3], r[4], r[5]] FOR r IN receipts] AS receipts", "last_snapshot"),
    ),
    (
        # One cent is refunded twice.
        "snapshot_totals_differ",
        INSERT_SNAPSHOT.format(
            "[{name: t.name, aggregates: t.aggregates[:3] || [t.aggregates[4] + (t.name = 'orders')::integer]}"
            " FOR t IN totals] AS totals",
            "last_snapshot",
        ),
    ),
    (
        "snapshots_diverge",
        INSERT_SNAPSHOT.format("list_sort(receipts)[2:] AS receipts", "last_snapshot")
        + ";"
        + INSERT_SNAPSHOT.format("list_sort(receipts)[:-2] AS receipts", "last_snapshot"),
    ),
    *(
        (
            name,
            "DELETE FROM snapshots WHERE reader <> 'final';"
            + INSERT_SNAPSHOT.format("[r FOR r IN receipts IF r[1] % 2 = 0] AS receipts", "last_snapshot"),
        )
        for name in ("snapshot_lacks_dependency", "commit_order_contradicts_time")
    ),
    ("stale_snapshot", INSERT_SNAPSHOT.format(f"'postgres' AS engine, {FINAL_TIME} AS start_time", "first_snapshot")),
    (
        "stale_catalog",
        INSERT_SNAPSHOT.format(f"'duckdb' AS engine, {FINAL_TIME} + 6e6 AS start_time", "first_snapshot"),
    ),
    (
        "snapshot_goes_back",
        ";".join(INSERT_SNAPSHOT.format("1 AS lsn", source) for source in ("first_snapshot", "last_snapshot")),
    ),
]


@pytest.mark.timeout(1800)
def test_order_workload_keeps_the_promises_and_planted_violations_are_found(start_cluster, is_full_size, tmp_path):
    """One test, because the records are too expensive to make once in each pytest process."""
    schedule = Schedule(1, ["log", "pageserver", "compute"], ["kill"], combination_count=30 if is_full_size else 0)
    load = Load(connection_count=32, process_count=1, rate=0 if is_full_size else 1000, snapshot_interval_seconds=1)
    records = record_under_faults(start_cluster(STRESS_SETTINGS, **CLUSTER_OPTIONS), schedule, load, 10_000, tmp_path)
    records.execute("SET threads = 1")
    check_records(records)

    assert {name for name, _ in PLANTED_VIOLATIONS} == set(list_violation_names(records))
    records.execute(PLANTING_MACROS)
    for name, sql in PLANTED_VIOLATIONS:
        records.execute(f"BEGIN; {sql}")
        assert name in find_violations(records, [name]), sql
        records.execute("ROLLBACK")


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("role", ["log", "pageserver"])
def test_order_workload_keeps_the_promises_at_a_disk_budget(start_cluster, tmp_path, role):
    cluster = start_cluster(STRESS_SETTINGS | {f"{role}.disk_budget": "4MiB"}, **CLUSTER_OPTIONS)
    load = Load(connection_count=32, process_count=1, rate=1000, snapshot_interval_seconds=1)
    records = record_under_faults(cluster, Schedule(1, roles=[]), load, 2000, tmp_path, has_small_budget=True)
    records.execute("SET threads = 1")
    check_records(records)
    assert records.execute(f"FROM errors WHERE code = '53100' AND message LIKE '%{role}-N%'").fetchall()
