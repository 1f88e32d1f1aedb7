"""Statements share the changes above the watermark, and still read exactly their own position."""

import random

from harness import Cluster

SELECT_ROWS = "SELECT id, amount FROM payments ORDER BY id"


def get_fetched_bytes(cluster: Cluster) -> float:
    return cluster.get_metrics("query-0").get("waterline_query_change_cache_fetched_bytes_total", 0)


def change_random_rows(cluster: Cluster, generator: random.Random) -> None:
    first_id, amount = generator.randrange(2000), generator.randrange(1000)
    statements = (
        f"UPDATE payments SET amount = {amount} WHERE id BETWEEN {first_id} AND {first_id + 300}",
        f"DELETE FROM payments WHERE id BETWEEN {first_id} AND {first_id + 100}",
        f"INSERT INTO payments SELECT id, {amount} FROM generate_series({first_id}, {first_id + 200}) AS id "
        "ON CONFLICT DO NOTHING",
    )
    cluster.query(generator.choice(statements))


def test_statements_fetch_each_change_once_and_stay_exact(start_cluster) -> None:
    cluster = start_cluster({"settings.fold_interval_ms": 600_000})
    cluster.query("CREATE TABLE payments (id int PRIMARY KEY, amount int)")
    cluster.query("INSERT INTO payments SELECT id, 0 FROM generate_series(1, 2000) AS id")
    assert len(cluster.query(SELECT_ROWS, "query-server")) == 2000
    first_bytes = get_fetched_bytes(cluster)
    cluster.query("UPDATE payments SET amount = 5 WHERE id = 7")
    assert cluster.query("SELECT sum(amount) FROM payments", "query-server") == [(5,)]
    assert 0 < get_fetched_bytes(cluster) - first_bytes < first_bytes / 100

    generator, rows_by_lsn = random.Random(1), {}
    for step in range(40):
        change_random_rows(cluster, generator)
        rows_by_lsn[cluster.get_current_lsn()] = cluster.query(SELECT_ROWS)
        change_random_rows(cluster, generator)
        assert cluster.query(SELECT_ROWS, "query-server") == cluster.query(SELECT_ROWS)
        # Each recorded position lies inside a cached interval or below the watermark.
        lsn, expected_rows = generator.choice(list(rows_by_lsn.items()))
        assert cluster.query(SELECT_ROWS, "query-server", at_lsn=lsn) == expected_rows
        if step % 10 == 9:
            cluster.tier(evict=step == 19)
