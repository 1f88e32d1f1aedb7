"""A statement that a pipeline sends after a Flush must see every commit that was acknowledged before it was sent."""

import time

import pytest

from harness import Cluster

SELECT = "SELECT stock FROM products WHERE id = %s"


def count_stale_reads(cluster: Cluster, first_id: int | None, delay_seconds: float, round_count: int) -> int:
    cluster.query("CREATE TABLE products (id int PRIMARY KEY, stock int); INSERT INTO products VALUES (1, 0)")
    stale_count = 0
    with cluster.connect_postgres(0, autocommit=False) as reader, cluster.connect_postgres(1) as writer:
        sql = SELECT + "::int"
        for stock in range(1, round_count + 1):
            # The gateway learns from this call that the statement needs a read position.
            reader.execute(sql, [1])
            with reader.pipeline():
                reader.execute(sql, [first_id]).fetchall()
                writer.execute("UPDATE products SET stock = %s WHERE id = 1", [stock])
                time.sleep(delay_seconds)
                stale_count += reader.execute(sql, [1]).fetchall() != [(stock,)]
            reader.commit()
    return stale_count


# With a NULL key the first statement reads nothing, so the position is still unused after any delay.
CASES = pytest.mark.parametrize(("first_id", "delay_seconds", "round_count"), [(1, 0, 100), (None, 3, 3)])


@CASES
@pytest.mark.xfail(reason="known issue", strict=True)
def test_pipeline_reads_acknowledged_commits(start_cluster, first_id, delay_seconds, round_count):
    assert count_stale_reads(start_cluster(), first_id, delay_seconds, round_count) == 0


@CASES
def test_pipeline_reads_acknowledged_commits_control(start_cluster, first_id, delay_seconds, round_count):
    cluster = start_cluster({"settings.enable_prefetch": False})
    assert count_stale_reads(cluster, first_id, delay_seconds, round_count) == 0
