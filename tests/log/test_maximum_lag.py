"""`max_tiering_lag_seconds` bounds the commits that only the log has, also on an empty disk."""

import psycopg

from harness import wait_until


def test_writes_stop_at_the_maximum_lag(start_cluster):
    settings = {"settings.max_tiering_lag_seconds": 2, "settings.fold_interval_ms": 200}
    cluster = start_cluster({**settings, "settings.retry_timeout_ms": 600_000}, log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE events (id bigserial PRIMARY KEY)")
    cluster.tier()
    cluster.kill_node("transcoder-0")
    row_count = 0

    def find_refusal():
        nonlocal row_count
        try:
            cluster.query("INSERT INTO events DEFAULT VALUES")
        except psycopg.errors.DiskFull as error:
            return str(error)
        row_count += 1
        return None

    wait_until(lambda: "max_tiering_lag_seconds is 2: no transcoder" in (find_refusal() or ""), "a refusal")
    assert "max_tiering_lag_seconds" in str(cluster.get_status()["problems"])
    cluster.restart_node("transcoder-0")
    wait_until(lambda: find_refusal() is None, "an admitted write")
    assert cluster.query("SELECT count(*) FROM events") == [(row_count,)]
