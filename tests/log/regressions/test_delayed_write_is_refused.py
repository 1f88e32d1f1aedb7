"""While a slow fold is in progress, a delayed commit or intent waits beyond `retry_timeout_ms` and gets no error."""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

SETTINGS = {"settings.fold_interval_ms": 200, "settings.retry_timeout_ms": 6000}
# After such a fold, the next one may take eight times as long before it counts as late.
SLOW_FOLD_SECONDS = 12
ROW_BYTES = 100_000
# A log of 32 MiB has room for the intents of one such transaction, but not of two.
LARGE_ROW_COUNT = 125


def insert_rows(cluster, row_count):
    with cluster.connect_postgres() as connection, connection.transaction():
        for _ in range(row_count):
            connection.execute("INSERT INTO events (payload) VALUES (%b)", [os.urandom(ROW_BYTES)])


def start_paused_fold(fail_points, start_cluster, settings, row_count):
    cluster = start_cluster({**SETTINGS, **settings}, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE events (id bigserial PRIMARY KEY, payload bytea)")
    cluster.tier()
    fail_points.enable_point("fold_publication")
    # A large transaction on an empty table would send column files instead of intents.
    insert_rows(cluster, 1)
    fail_points.wait_for_pause("fold_publication")
    wait_until(lambda: (cluster.get_status()["analytics_lag_seconds"] or 0) >= SLOW_FOLD_SECONDS, "a slow fold")
    fail_points.resume_thread("fold_publication")
    cluster.tier()
    fail_points.enable_point("fold_publication")
    insert_rows(cluster, row_count)
    fail_points.wait_for_pause("fold_publication")
    return cluster


def check_delayed_insert(fail_points, cluster, row_count):
    def has_outlasted_timeout():
        return cluster.get_metrics("log-0").get("waterline_log_extended_delays_total", 0) >= 4

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(insert_rows, cluster, row_count)
        try:
            wait_until(lambda: writer.done() or has_outlasted_timeout(), "four delays of the write")
        finally:
            fail_points.resume_thread("fold_publication")
        writer.result()
    assert has_outlasted_timeout()
    assert cluster.query("SELECT count(*) FROM events") == [(1 + 2 * row_count,)]


def test_commit_waits_at_the_maximum_lag(fail_points, start_cluster):
    cluster = start_paused_fold(fail_points, start_cluster, {"settings.max_tiering_lag_seconds": 2}, 1)
    wait_until(lambda: "tiering lags by" in str(cluster.get_status()["problems"]), "the maximum lag")
    check_delayed_insert(fail_points, cluster, 1)


def test_intents_wait_for_space_in_the_log(fail_points, start_cluster):
    cluster = start_paused_fold(fail_points, start_cluster, {"log.disk_budget": "32MiB"}, LARGE_ROW_COUNT)
    check_delayed_insert(fail_points, cluster, LARGE_ROW_COUNT)
