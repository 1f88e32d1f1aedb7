"""A scan of a sequence must see the calls of `nextval` and `setval` that have run since its query started."""

import pytest

from harness import Cluster
from harness.oracle import Oracle


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT nextval('items_id_seq'), (SELECT last_value FROM items_id_seq)",
        "SELECT setval('items_id_seq', 50), (SELECT last_value FROM items_id_seq)",
        "SELECT last_value, nextval('items_id_seq') FROM items_id_seq",
        """INSERT INTO items (code)
            SELECT (SELECT last_value + n FROM items_id_seq) FROM generate_series(1, 9) n RETURNING *""",
        "DO $$DECLARE states CURSOR FOR SELECT last_value FROM items_id_seq; expected int; actual int; BEGIN"
        " OPEN states; expected = nextval('items_id_seq'); FETCH states INTO actual; ASSERT actual = expected; END$$",
    ],
    ids=["nextval", "setval", "scan_first", "insert", "cursor"],
)
def test_scan_sees_earlier_calls(shared_cluster: Cluster, sql: str) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE items (id serial, code int UNIQUE)", "SELECT setval('items_id_seq', 5)", sql
        )
