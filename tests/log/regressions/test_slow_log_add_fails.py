"""`waterline log add` waits for a copy of the log that takes longer than `retry_timeout_ms`."""

from harness import Cluster, reserve_ports
from tiering.regressions.test_purge_fails_beside_bulk_inserts import INSERT


def test_log_add_outlasts_the_retry_timeout(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.retry_timeout_ms": 30_000}, computes=1, page_servers=1)
    cluster.kill_node("transcoder-0")
    cluster.query("CREATE TABLE events (id bigserial PRIMARY KEY, body text)")
    cluster.query(INSERT.format(table="events", row_count=20_000))
    for _ in range(4):
        cluster.query("INSERT INTO events (body) SELECT body FROM events")
    with reserve_ports() as port:
        cluster.add_node("log-3", "log", port)
        # Only the command reads the shorter timeout.
        config_text = cluster.config_path.read_text()
        assert "retry_timeout_ms = 30000" in config_text
        cluster.replace_config(config_text.replace("retry_timeout_ms = 30000", "retry_timeout_ms = 100"))
        assert "log-0,log-1,log-2,log-3" in cluster.run_command("log add", "log-3")
