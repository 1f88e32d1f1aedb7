"""The reference workload through stock clients, checked in all three engines."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest

from harness import ENGINES, wait_until, workload
from harness.workload import LoadOptions, PgbenchRun

# A fold happens only when a test asks for one.
MANUAL_FOLDS = {"settings.fold_interval_ms": 3_600_000}


def check_invariants_during_run(cluster, run, engine):
    """Returns the order counts that `engine` reported between its checks."""
    order_counts = []
    while run.is_running():
        workload.check_invariants(cluster, engine, compute_index=len(order_counts) % 2)
        order_counts.append(workload.count_rows(cluster, engine)["orders"])
    return order_counts


def test_workload_keeps_invariants_in_every_engine(start_cluster, is_full_size):
    order_count, duration_seconds, client_count = (5_000_000, 30, 64) if is_full_size else (20_000, 5, 8)
    cluster = start_cluster(object_store_latency_ms=30)
    workload.load_history(cluster, order_count)

    for form, mix in itertools.product(workload.FORMS, workload.MIXES):
        cluster.tier(evict=True)
        old_counts = workload.count_rows(cluster)
        options = LoadOptions(order_count, duration_seconds, mix, form, client_count)
        with ThreadPoolExecutor() as executor, PgbenchRun.start(cluster, options) as run:
            checks = [executor.submit(check_invariants_during_run, cluster, run, engine) for engine in ENGINES]
            transactions = run.wait_for_transactions()
            for check in checks:
                order_counts = check.result()
                assert order_counts
                assert order_counts == sorted(order_counts)
        workload.check_acknowledged_rows(cluster, old_counts, mix, transactions)
        print(f"{time.strftime('%X')} {mix} mix, {form} form: {len(transactions)} transactions in {duration_seconds} s")

    cluster.tier()
    for engine in ENGINES:
        workload.check_invariants(cluster, engine)
    assert len(workload.compare_reports(cluster)) == 5


def test_invariants_detect_a_lost_refund_in_every_engine(cluster):
    workload.load_history(cluster, 1000)
    cluster.query("DELETE FROM refunds WHERE refund_id = 1")
    cluster.tier()
    for engine in ENGINES:
        with pytest.raises(AssertionError, match="order_refund_violations"):
            workload.check_invariants(cluster, engine)


def test_refund_of_evicted_order_appears_exactly_once(start_cluster):
    cluster = start_cluster(MANUAL_FOLDS, object_store_latency_ms=30)
    workload.load_history(cluster, 10_000)
    [(order_id, total_amount)] = cluster.query(
        "SELECT order_id, total_amount FROM orders WHERE placed_at < '2024-01-01' AND refunded_amount = 0 "
        "ORDER BY order_id DESC LIMIT 1"
    )
    state_query = f"""
        SELECT (SELECT count(*) FROM orders), (SELECT sum(total_amount - refunded_amount) FROM orders),
               (SELECT count(*) FROM orders WHERE order_id = {order_id}) AS version_count,
               (SELECT sum(refunded_amount) FROM orders WHERE order_id = {order_id}) AS refunded_amount,
               (SELECT count(*) FROM refunds WHERE order_id = {order_id}) AS refund_count"""
    [old_state] = cluster.query(state_query)
    cluster.tier(evict=True)

    [(amount,)] = cluster.query(f"SELECT refund_order({order_id}, 40, 1)")
    assert abs(amount - total_amount * Decimal("0.4")) <= Decimal("0.005")
    new_state = (10_000, old_state[1] - amount, 1, amount, 1)

    def check_states(expected_catalog_state):
        assert cluster.query(state_query, compute_index=0) == [new_state]
        assert cluster.query(state_query, compute_index=1) == [new_state]
        assert cluster.query(state_query, "query-server") == [new_state]
        assert cluster.query(state_query, "duckdb") == [expected_catalog_state]
        for engine in ENGINES:
            workload.check_invariants(cluster, engine)

    # The catalog serves published watermarks only, so before the fold it shows no part of the refund.
    status = cluster.get_status()
    assert status["watermark_lsn"] < status["commit_lsn"]
    check_states(old_state)
    cluster.tier()
    check_states(new_state)
    cluster.tier(evict=True)
    check_states(new_state)


@pytest.mark.parametrize("is_tiered", [False, True], ids=["in-log", "in-bucket"])
def test_log_and_bucket_hold_the_only_copy(start_cluster, is_full_size, is_tiered):
    order_count = 1_000_000 if is_full_size else 10_000
    cluster = start_cluster(MANUAL_FOLDS)
    workload.load_history(cluster, order_count)
    cluster.tier()

    def run_and_check_load():
        old_counts = workload.count_rows(cluster)
        with PgbenchRun.start(cluster, LoadOptions(order_count, 3, client_count=8)) as run:
            workload.check_acknowledged_rows(cluster, old_counts, "standard", run.wait_for_transactions())

    def compute_table_digests(compute_index):
        tables = ("customers", "products", "orders", "order_lines", "refunds")
        query = "SELECT count(*), sum(hashtextextended(t::text, 0)) FROM {} AS t"
        return [cluster.query(query.format(table), compute_index=compute_index) for table in tables]

    run_and_check_load()
    expected_digests = compute_table_digests(0)
    if is_tiered:
        cluster.tier()
    status = cluster.get_status()
    assert is_tiered or status["watermark_lsn"] < status["commit_lsn"]

    cluster.stop()
    for node_name in cluster.get_node_names("pageserver", "compute", "transcoder", "compactor", "metadata", "query"):
        cluster.delete_node_data(node_name)
    cluster.start()

    assert compute_table_digests(0) == expected_digests
    assert compute_table_digests(1) == expected_digests
    # Functions, indexes and sequences were restored too.
    run_and_check_load()
    cluster.tier()
    workload.compare_reports(cluster)


def test_folds_happen_without_a_command(cluster):
    cluster.query("CREATE TABLE events (id integer PRIMARY KEY); INSERT INTO events VALUES (1), (2)")
    commit_lsn = cluster.get_commit_lsn()
    wait_until(lambda: cluster.get_status()["watermark_lsn"] >= commit_lsn, "a fold")
    wait_until(lambda: cluster.get_status()["analytics_lag_seconds"] == 0, "no lag")
    assert cluster.query("SELECT sum(id) FROM events", "duckdb") == [(3,)]
