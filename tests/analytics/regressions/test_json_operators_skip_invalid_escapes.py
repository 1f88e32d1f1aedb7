"""The query server's `json` operators returned a value where PostgreSQL fails on an escape in another string."""

import adbc_driver_manager
import psycopg
import pytest

from harness import Cluster


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(r"""
        CREATE TABLE events (id int, body json);
        INSERT INTO events VALUES (1, '{"a": 1, "b": "\u0000"}'), (2, '[1, "\udc00"]'), (3, '{"\ud800": 1}'),
                                  (4, '{"\"": "\\u0000", "b": 1e400, "a": "\ud83d\ude00"}')""")
    return shared_cluster


@pytest.mark.parametrize("expression", ["body ->> 'a'", "body ->> 0", "(body -> 'a')::text"])
@pytest.mark.parametrize("row_id", [1, 2, 3])
def test_invalid_escape_fails(cluster: Cluster, expression: str, row_id: int) -> None:
    sql = f"SELECT max({expression}) FROM events WHERE id = {row_id}"
    with pytest.raises(psycopg.DataError):
        cluster.query(sql)
    with pytest.raises(adbc_driver_manager.Error, match=r"type json|cannot be converted to text"):
        cluster.query(sql, "query-server")


def test_valid_escapes_are_decoded(cluster: Cluster) -> None:
    assert cluster.query("SELECT max(body ->> 'a') FROM events WHERE id = 4", "query-server") == [("\U0001f600",)]
