"""PostgreSQL renames an enum's label while a cursor is open on a table that stores it. Here that moves the rows."""

import pytest

from harness import Cluster

XFAIL_REASON = (
    "other: ALTER TYPE RENAME VALUE fails with 55006 while its session has a cursor on a table that stores the enum."
)


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True)
def test_label_is_renamed_under_a_cursor(cluster: Cluster):
    cluster.query("CREATE TYPE state AS ENUM ('new'); CREATE TABLE orders AS SELECT 'new'::state")
    with cluster.connect_postgres() as connection, connection.transaction():
        connection.execute("DECLARE results CURSOR FOR TABLE orders")
        connection.execute("ALTER TYPE state RENAME VALUE 'new' TO 'open'")
        assert connection.execute("FETCH results").fetchall() == [("open",)]
