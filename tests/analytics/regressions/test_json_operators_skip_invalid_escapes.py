"""The query server's `json` operators returned a value where PostgreSQL fails on an escape in another string."""

import pytest

from analytics.offload_comparison import fetch_outcome
from harness import Cluster
from harness.offload import fetch_offloaded


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(r"""
        CREATE TABLE events (id int, body json);
        INSERT INTO events VALUES (1, '{"a": 1, "b": "\u0000"}'), (2, '[1, "\udc00"]'), (3, '{"\ud800": 1}'),
                                  (4, '{"\"": "\\u0000", "b": 1e400, "a": "\ud83d\ude00"}')""")
    return shared_cluster


@pytest.mark.parametrize("expression", ["body ->> 'a'", "body ->> 0"])
def test_invalid_escape_fails(cluster: Cluster, expression: str) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 0")
        for row_id, sqlstate in [(1, "22P05"), (2, "22P02"), (3, "22P02")]:
            assert fetch_outcome(connection, f"SELECT max({expression}) FROM events WHERE id = {row_id}") == sqlstate


def test_valid_escapes_are_offloaded(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("SET waterline.offload_min_rows = 0")
        sql = "SELECT max(body ->> 'a') FROM events WHERE id = 4"
        assert fetch_offloaded(cluster, connection, sql) == [("\U0001f600",)]
