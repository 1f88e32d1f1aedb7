"""While a fold is late, the log slows writes down instead of refusing them."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

ROW_BYTES = 30_000
# Without pacing, the writer would fill the log in half of this time.
LAG_SECONDS = 15
SETTINGS = {"log.disk_budget": "16MiB", "settings.fold_interval_ms": 200, "settings.retry_timeout_ms": 600_000}


def insert_rows(cluster, stop_event):
    row_count = 0
    with cluster.connect_postgres() as connection:
        while not stop_event.is_set():
            row_count += connection.execute(
                "INSERT INTO events (payload) VALUES (%b)", [os.urandom(ROW_BYTES)]
            ).rowcount
    return row_count


def test_writes_are_slowed_while_a_fold_is_late(fail_points, start_cluster):
    cluster = start_cluster(SETTINGS, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE events (id bigserial PRIMARY KEY, payload bytea)")
    cluster.tier()
    fail_points.enable_point("fold_publication")
    stop_event = threading.Event()

    def is_slowed_by_late_fold():
        status = cluster.get_status()
        is_reported = any("are slowed" in text and "transcoder is slower" in text for text in status["problems"])
        return is_reported and (status["analytics_lag_seconds"] or 0) >= LAG_SECONDS

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(insert_rows, cluster, stop_event)
        try:
            fail_points.wait_for_pause("fold_publication")
            wait_until(lambda: writer.done() or is_slowed_by_late_fold(), "a report of slowed writes")
        finally:
            stop_event.set()
            fail_points.resume_thread("fold_publication")
    assert cluster.query("SELECT count(*) FROM events") == [(writer.result(),)]
