"""A table should accept orders while no fold runs, also if a large append has just committed."""

import psutil
import pytest

XFAIL_REASON = (
    "other: If the transcoders or the object store stop between the commit of a large append and the end of its fold, "
    "all reads and writes of that table fail until that fold completes."
)


@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_table_accepts_orders_if_the_transcoder_stops_after_an_append(start_cluster) -> None:
    settings = {"settings.retry_timeout_ms": 3000}
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1, object_store_latency_ms=200)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, note text); INSERT INTO orders VALUES (0)")
    transcoder = psutil.Process(cluster.get_node_status("transcoder-0")["pid"])
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.bulk_load_threshold = '64kB'")
        connection.execute("INSERT INTO orders SELECT generate_series(1, 1000), repeat('x', 100)")
        # The command of `pause_node` may take longer than the fold.
        transcoder.suspend()
        try:
            assert connection.execute("UPDATE orders SET note = 'refunded' WHERE id = 0").rowcount == 1
        finally:
            transcoder.resume()
