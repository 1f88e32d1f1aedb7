"""The query server must not copy a column's default for each untiered row that predates the column."""

from pageserver.regressions.test_reads_exceed_memory_budget import get_peak_mib


def test_rows_share_the_default(start_cluster) -> None:
    cluster = start_cluster({"query.memory_budget": "512MiB"}, computes=1)
    cluster.tier()
    transcoder_names = cluster.get_node_names("transcoder")
    cluster.pause_node(*transcoder_names)
    cluster.query("CREATE TABLE orders AS SELECT generate_series(1, 9000) AS id")
    cluster.query(f"ALTER TABLE orders ADD body text DEFAULT '{'x' * 100_000}'")
    cluster.query("UPDATE orders SET body = nullif(id, 2000) WHERE id % 1000 = 0")
    cluster.query("ALTER TABLE orders ADD due_on date DEFAULT 'infinity', ADD note text")
    cluster.query("INSERT INTO orders VALUES (9001, 'new', '2024-01-01', 'urgent')")
    sql = "SELECT id, length(body), due_on::text, note FROM orders ORDER BY id"
    assert cluster.query(sql, "query-server") == cluster.query(sql)
    cluster.resume_node(*transcoder_names)
    assert get_peak_mib(cluster, "query-0") <= 512
