"""With CACHE 1, the successive holders of a self-conflicting table lock must get ascending sequence values."""

import pytest

from harness import Cluster


def list_values(cluster: Cluster, lock_mode: str) -> list[int]:
    cluster.query("CREATE TABLE mutex (id int); CREATE SEQUENCE event_ids")
    values = []
    with cluster.connect_postgres(0) as first, cluster.connect_postgres(1) as second:
        for connection in [first, second] * 10:
            # A busy sequence has ranges of many values.
            connection.execute("SELECT nextval('event_ids') FROM generate_series(1, 100)")
        for connection in [first, second] * 5:
            with connection.transaction():
                connection.execute(f"LOCK TABLE mutex IN {lock_mode} MODE")
                values += connection.execute("SELECT nextval('event_ids')").fetchall()[0]
    return values


def test_values_ascend_under_share_update_exclusive(cluster: Cluster):
    values = list_values(cluster, "SHARE UPDATE EXCLUSIVE")
    assert values == sorted(values)


def test_values_ascend_under_share_update_exclusive_control(cluster: Cluster):
    values = list_values(cluster, "EXCLUSIVE")
    assert values == sorted(values)
